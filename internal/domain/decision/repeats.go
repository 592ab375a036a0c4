package decision

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// HasSuffixOf reports whether the two IDs end in the same digest of a key, or the same random bytes.
func (id ID) HasSuffixOf(other ID) bool { return id.buildTag(0) == other.buildTag(0) }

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

// MayHaveRequestedMembers is MayHaveMembers for the names in a request, which can omit the station that has opened s for its own client.
func (s *Spec) MayHaveRequestedMembers(stations *fleet.Fleet, names []string) bool {
	var initiatorName string
	if initiator := stations.FindByID(s.ID.Initiator()); initiator != nil {
		initiatorName = initiator.Name
	}
	return s.MayHaveMembers(stations, names) || s.KeyScope != KeyScopeCentres && s.MayHaveMembers(stations, append(slices.Clip(names), initiatorName))
}

// FormatAutomaticRetryKey returns the idempotency key that marks a retry of previousID as automatic.
func FormatAutomaticRetryKey(previousID string) string { return "retry-of-" + previousID }

// IsOpenedBy reports whether s has the fields, other than the members, that request fixes.
func (s *Spec) IsOpenedBy(request *Request) bool {
	return s.Action == request.Action && s.Test == request.Test && s.RetryOf == request.RetryOf &&
		!slices.ContainsFunc(request.AfterCancellations, func(id CancellationID) bool { return !slices.Contains(s.Lineage.Listed, id) })
}

// MeetsTerms reports whether s can be the plan for the times and the risk that request gives.
func (s *Spec) MeetsTerms(request *Request) bool {
	deadline := request.Deadline.Truncate(time.Millisecond)
	if !request.ExecuteAt.IsZero() {
		deadline = TruncateTime(request.ExecuteAt).Sub(s.ID.CreatedAt())
	}
	// The deadline of a retry can count from the end of its round.
	isExtended := !s.RetryOf.IsZero() && request.Deadline != 0 && deadline < s.Deadline && s.Deadline-deadline < s.VoteBy
	return (deadline == 0 || deadline == s.Deadline || isExtended) && (s.CutoffSpan == 0 || request.Timing == TimingEarliest) &&
		(request.Rounds == 0 || request.Rounds == s.Rounds) && (request.MaxRisk == 0 || s.SplitBound() <= request.MaxRisk*(1+1e-9)) &&
		(s.CutoffSpan == 0 || s.GetMaxSkew() == request.MaxSkew.Truncate(time.Millisecond)) &&
		(request.CancelTime == nil || *request.CancelTime < s.CommitAt+time.Millisecond)
}
