package decision

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/codec"
)

// MaxExtensionBytes limits Spec.Extensions.
const MaxExtensionBytes = 1024

// knownExtensionTags has the tags of Spec.Extensions whose meaning this build implements. Add a tag only together
// with that meaning, and leave a field out of a spec while it has its default, since a member without the tag votes NO.
var knownExtensionTags []codec.FieldTag

// HasUnknownExtension reports whether the spec may mean something that this build would not do.
func (s *Spec) HasUnknownExtension() bool {
	for tag := range s.Extensions.All() {
		if !slices.Contains(knownExtensionTags, tag) {
			return true
		}
	}
	return false
}
