package decision

// ListIndexTags returns the tags under which a station stores the record: Spec.ListTags, and for a decision of disk
// format 1 the request tag of its key. The ID of that format has no digest of the key, so only the initiator can
// recognize a repeat at another node. A repeat has the same group, and therefore needs the initiator's YES.
func (r *Record) ListIndexTags() []Tag {
	tags, id := r.Spec.ListTags(), r.Spec.ID
	if r.IdempotencyKey == "" {
		return tags
	}
	keyID := NewID(id.CreatedAt(), id.Initiator(), DeriveIDSuffix(r.IdempotencyKey, [IDRandomBytes]byte{}))
	if keyID.HasSuffixOf(id) {
		return tags
	}
	return append(tags, r.Spec.buildRequestTag(keyID.buildTag(0)))
}
