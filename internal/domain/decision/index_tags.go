package decision

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// GetFormat1Tag finds the GO decisions of disk format 1 with the action text and group of s, at the members that lack their keys.
func (s *Spec) GetFormat1Tag() Tag { return s.buildRequestTag(Tag{}) }

// HasKeyOf is Spec.SharesKey, and also holds at the initiator of a decision of disk format 1.
func (r *Record) HasKeyOf(spec *Spec) bool {
	if r.Spec.SharesKey(spec) {
		return true
	}
	tags, indexTags := spec.ListOwnTags(), r.ListIndexTags()
	return r.IdempotencyKey != "" && spec.ID.HasKey() && slices.Contains(indexTags[len(r.Spec.ListTags()):], tags[len(tags)-1])
}

// ListIndexTags returns the tags under which a station stores the record: Spec.ListTags, and for a decision of disk
// format 1 the request tag of its key. The ID of that format has no digest of the key, so only the initiator can
// recognize a repeat at another node. A repeat has the same group, and therefore needs the initiator's YES.
func (r *Record) ListIndexTags() []Tag {
	tags, id := r.Spec.ListTags(), r.Spec.ID
	if r.IdempotencyKey == "" {
		if r.Outcome == protocol.OutcomeGo && !r.Spec.Test && !r.Spec.GathersResults() {
			return append(tags, r.Spec.GetFormat1Tag())
		}
		return tags
	}
	keyID := NewID(id.CreatedAt(), id.Initiator(), DeriveIDSuffix(r.IdempotencyKey, [IDRandomBytes]byte{}))
	if keyID.HasSuffixOf(id) {
		return tags
	}
	return append(tags, r.Spec.buildRequestTag(keyID.buildTag(0)))
}
