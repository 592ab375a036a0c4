package decision

import (
	"encoding/binary"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
)

// MaxExtensionBytes limits Spec.Extensions.
const MaxExtensionBytes = 1024

// MaxSkewLimit is the highest max_skew. It keeps the unconfirmed alarm within 15 s of the first switch.
const MaxSkewLimit = 2 * time.Second

// The tags of Spec.Extensions whose meaning this build implements. Add a tag only together with that meaning, and leave
// a field out of a spec while it has its default, since a member without the tag votes NO.
const (
	// tagMaxSkew has a varint of milliseconds.
	tagMaxSkew codec.FieldTag = 1
)

// HasUnknownExtension reports whether the spec may mean something that this build would not do.
func (s *Spec) HasUnknownExtension() bool {
	for tag := range s.Extensions.All() {
		if tag != tagMaxSkew || s.GetMaxSkew() == 0 {
			return true
		}
	}
	return false
}

// GetMaxSkew returns how long before the others a member that knows all to have GO may execute. It is zero for a
// field that SetMaxSkew would not have written.
func (s *Spec) GetMaxSkew() time.Duration {
	if s.Extensions == "" || s.CutoffSpan == 0 {
		return 0
	}
	value, _ := s.Extensions.Get(tagMaxSkew)
	milliseconds, length := binary.Uvarint(value)
	if length != len(value) || milliseconds > uint64(MaxSkewLimit.Milliseconds()) {
		return 0
	}
	return time.Duration(milliseconds) * time.Millisecond
}

// SetMaxSkew adds maxSkew, of at most MaxSkewLimit, in whole milliseconds. A spec with a fixed execution time takes none.
func (s *Spec) SetMaxSkew(maxSkew time.Duration) {
	if maxSkew >= time.Millisecond && s.CutoffSpan > 0 {
		s.Extensions = s.Extensions.With(tagMaxSkew, binary.AppendUvarint(nil, uint64(maxSkew.Milliseconds())))
	}
}
