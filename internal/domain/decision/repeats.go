package decision

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strconv"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// buildRequestTag returns the tag of the key in keyTag together with the action text and the group of s.
// It is the same at every node.
func (s *Spec) buildRequestTag(keyTag Tag) Tag {
	encoded := append(make([]byte, 0, 2*MaxActionBytes), keyTag[len(keyTag)-IDRandomBytes:]...)
	encoded = strconv.AppendBool(codec.AppendBytes(encoded, []byte(s.Action)), s.Test)
	for _, member := range s.Members {
		encoded = binary.AppendUvarint(encoded, uint64(member))
	}
	digest := sha256.Sum256(encoded)
	return Tag(digest[:])
}

func (t Tag) hasKey() bool { return t[len(t)-IDRandomBytes]&keyFlag != 0 }

// HasSuffixOf reports whether the two IDs end in the same digest of a key, or the same random bytes.
func (id ID) HasSuffixOf(other ID) bool { return id.buildTag(0) == other.buildTag(0) }

// SharesKey reports whether s and other were opened with one idempotency key: at one station, at the
// centres, or at any nodes with the same action text and group.
func (s *Spec) SharesKey(other *Spec) bool {
	if !s.ID.HasSuffixOf(other.ID) {
		return false
	}
	otherTags := other.ListOwnTags()
	return slices.ContainsFunc(s.ListOwnTags(), func(tag Tag) bool { return slices.Contains(otherTags, tag) })
}

// MayHaveMembers reports whether names can be the group of s. A name that stations lacks matches any one
// member, since that member may have been renamed or removed.
func (s *Spec) MayHaveMembers(stations *fleet.Fleet, names []string) bool {
	unmatched := slices.Clone(s.Members)
	for _, name := range names {
		if station := stations.FindByName(name); station != nil {
			index := slices.Index(unmatched, station.ID)
			if index < 0 {
				return false
			}
			unmatched = slices.Delete(unmatched, index, index+1)
		}
	}
	return len(names) == len(s.Members)
}

// MayHaveHadNames reports whether names can be the group of s, if its members that have left stations have returned with new IDs.
func (s *Spec) MayHaveHadNames(stations *fleet.Fleet, names []string) bool {
	return len(names) == len(s.Members) && !slices.ContainsFunc(s.Members, func(id fleet.StationID) bool {
		return stations.FindByID(id) != nil && !slices.Contains(names, stations.FindByID(id).Name)
	})
}

// IsFirstAtCentre reports whether s is a first attempt that a centre has requested, and no test.
func (s *Spec) IsFirstAtCentre() bool {
	return s.KeyScope == KeyScopeCentres && s.RetryOf.IsZero() && !s.Test
}

// FormatAutomaticRetryKey returns the idempotency key that marks a retry of previousID as automatic.
func FormatAutomaticRetryKey(previousID string) string { return "retry-of-" + previousID }

// IsAutomaticRetry reports whether the decision has the key of FormatAutomaticRetryKey.
func (s *Spec) IsAutomaticRetry() bool {
	suffix := [IDRandomBytes]byte(s.ID[len(s.ID)-IDRandomBytes:])
	return !s.RetryOf.IsZero() && suffix == DeriveIDSuffix(FormatAutomaticRetryKey(s.RetryOf.String()), suffix)
}

// IsOpenedBy reports whether s has the fields, other than the members, that request fixes.
func (s *Spec) IsOpenedBy(request *Request) bool {
	return s.Action == request.Action && s.Test == request.Test && s.RetryOf == request.RetryOf
}

// MeetsTerms reports whether s can be the plan for the times and the risk that request gives.
func (s *Spec) MeetsTerms(request *Request) bool {
	deadline := request.Deadline.Truncate(time.Millisecond)
	if !request.ExecuteAt.IsZero() {
		deadline = TruncateTime(request.ExecuteAt).Sub(s.ID.CreatedAt())
	}
	return (deadline == 0 || deadline == s.Deadline) && (s.CutoffSpan == 0 || request.Timing == TimingEarliest) &&
		(request.Rounds == 0 || request.Rounds == s.Rounds) && (request.MaxRisk == 0 || s.SplitBound() <= request.MaxRisk*(1+1e-9)) &&
		(request.CancelTime == nil || *request.CancelTime < s.CommitAt+time.Millisecond)
}
