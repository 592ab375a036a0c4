package decision

import (
	"cmp"
	"crypto/sha256"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// An action is a request with its repeats and retries, and each of its decisions is an attempt. A member
// recognizes the attempts of one action by their tags: repeats share the tag of their idempotency key,
// and a retry also has the tag of the action's first attempt.

// keyFlag marks an ID whose last IDRandomBytes are a digest of its idempotency key. Every member then
// knows the key well enough to recognize a repeat, at no cost in bytes.
const keyFlag = 0x80

// Tag is a station ID and the last IDRandomBytes of a decision ID. The station is the initiator, or zero
// for a key that was used at a control centre. A request tag is instead a digest: see buildRequestTag.
type Tag [3 + IDRandomBytes]byte

// String starts with a letter, so that a spreadsheet never reads it as a number.
func (t Tag) String() string { return "a" + idEncoding.EncodeToString(t[:]) }

// KeyScope says where the same idempotency key means the same action. The values are part of the disk formats.
type KeyScope uint8

// Key scopes.
const (
	KeyScopeInitiator KeyScope = iota
	// KeyScopeCentres means every control centre, whichever member it asks to open.
	KeyScopeCentres
	// KeyScopeBoth marks a decision of disk format 2 that a centre may have requested.
	KeyScopeBoth
)

// DeriveIDSuffix returns the last bytes of the ID of a decision opened with key. They come from
// random if key is empty.
func DeriveIDSuffix(key string, random [IDRandomBytes]byte) [IDRandomBytes]byte {
	if key == "" {
		random[0] &^= keyFlag
		return random
	}
	digest := sha256.Sum256([]byte(key))
	digest[0] |= keyFlag
	return [IDRandomBytes]byte(digest[:])
}

// HasKey reports whether the decision was opened with an idempotency key. For the random ID of an
// earlier version the result is arbitrary.
func (id ID) HasKey() bool { return id[len(id)-IDRandomBytes]&keyFlag != 0 }

func (id ID) buildTag(station fleet.StationID) Tag {
	id = NewID(time.Time{}, station, [IDRandomBytes]byte(id[len(id)-IDRandomBytes:]))
	return Tag(id[len(id)-len(Tag{}):])
}

// GetOwnTag returns the tag that the decision shares with its repeats in the same KeyScope.
func (s *Spec) GetOwnTag() Tag {
	if s.KeyScope == KeyScopeCentres {
		return s.ID.buildTag(0)
	}
	return s.ID.buildTag(s.ID.Initiator())
}

// ListOwnTags is GetOwnTag, with a second tag for KeyScopeBoth, and the tag that a decision with a key
// shares with its repeats at any node.
func (s *Spec) ListOwnTags() []Tag {
	tags := []Tag{s.GetOwnTag()}
	if s.KeyScope == KeyScopeBoth {
		tags = append(tags, s.ID.buildTag(0))
	}
	if s.ID.HasKey() {
		tags = append(tags, s.buildRequestTag(tags[0]))
	}
	return tags
}

// GetActionTag returns the own tag of the action's first attempt. A retry of disk format 2 has that of
// the previous attempt instead.
func (s *Spec) GetActionTag() Tag {
	if s.RetryOf.IsZero() {
		return s.GetOwnTag()
	}
	return cmp.Or(s.InheritedTag, s.RetryOf.buildTag(s.RetryOf.Initiator()))
}

// ListTags returns the tags under which a member must find the decision.
func (s *Spec) ListTags() []Tag {
	switch tags, actionTag := s.ListOwnTags(), s.GetActionTag(); {
	case s.RetryOf.IsZero():
		return tags
	case actionTag.hasKey():
		// The last tag links the retries of two first attempts that one key opened at different nodes.
		return append(tags, actionTag, s.buildRequestTag(actionTag))
	default:
		return append(tags, actionTag)
	}
}

// SetRetryOf makes s the attempt that follows previous.
func (s *Spec) SetRetryOf(previous *Spec) {
	s.RetryOf, s.InheritedTag = previous.ID, Tag{}
	if tag := previous.GetActionTag(); tag != s.GetActionTag() {
		s.InheritedTag = tag
	}
	// The subtraction keeps a rounding error in the sum from adding a whole step.
	s.PriorBound = math.Ceil(previous.TotalSplitBound()*BoundSteps-1e-6) / BoundSteps
}

// HasTagFields reports whether CodeTagFields has more than zeros to code.
func (s *Spec) HasTagFields() bool { return s.KeyScope != KeyScopeInitiator || s.InheritedTag != Tag{} }

// CodeTagFields codes KeyScope and InheritedTag, as stations and centres store them.
func (s *Spec) CodeTagFields(c *codec.Coder) {
	hasScope, hasTag := s.KeyScope != KeyScopeInitiator, s.InheritedTag != Tag{}
	c.Flags(&hasScope, &hasTag)
	if hasScope {
		codec.Unsigned(c, &s.KeyScope, uint64(KeyScopeBoth))
	}
	if hasTag {
		c.Fixed(s.InheritedTag[:])
	}
}

// MaySwitch reports whether the decision has switched equipment or still may, for all that v proves.
func (v *View) MaySwitch() bool {
	return (v.Group != protocol.GroupAllNoGo && !v.hasEveryMemberFailed || v.Resolution.HasSwitched()) && !v.Spec.Test
}
