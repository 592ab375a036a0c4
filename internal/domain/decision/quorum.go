package decision

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// A retry is on the disks of a quorum of its action's first attempt before it can switch. A node that denies such a
// retry has therefore asked a quorum of the same attempt. Both sides use this file, so their quorums intersect.

// HasQuorum reports whether isCounted holds for more than half of the members, or for half of them with the lowest ID.
// Any two quorums of one group then share a member, even if one key has opened two first attempts. In a group of two
// only the initiator breaks the tie, as in every build of this wire version. It needs the lowest ID only if there is a key.
func (a *Attempt) HasQuorum(isCounted func(fleet.StationID) bool) bool {
	count := len(a.Members) - len(slices.DeleteFunc(slices.Clone(a.Members), isCounted))
	switch initiator := a.ID.Initiator(); {
	case count == 0 || 2*count != len(a.Members):
		return 2*count > len(a.Members)
	case len(a.Members) > 2:
		return isCounted(a.Members[0])
	default:
		return isCounted(initiator) && (!a.ID.HasKey() || initiator == a.Members[0])
	}
}

// HasKeyQuorum is HasQuorum for a decision that any member may have opened with a key. Its group has unknownCount members
// beside the known ones, which are in order of ID.
func HasKeyQuorum(known []fleet.StationID, unknownCount int, isCounted func(fleet.StationID) bool) bool {
	if unknownCount == 0 {
		return (&Attempt{Members: known}).HasQuorum(isCounted)
	}
	missingCount := len(slices.DeleteFunc(slices.Clone(known), isCounted))
	return 2*(len(known)-missingCount) > len(known)+unknownCount
}

// ListEarliestAttempts returns the first attempts among attempts, or without one those whose previous attempt is missing.
func ListEarliestAttempts(attempts []Attempt) []Attempt {
	if first := slices.DeleteFunc(slices.Clone(attempts), func(attempt Attempt) bool { return !attempt.RetryOf.IsZero() }); len(first) > 0 {
		return first
	}
	isListed := map[ID]bool{}
	for _, attempt := range attempts {
		isListed[attempt.ID] = true
	}
	return slices.DeleteFunc(slices.Clone(attempts), func(attempt Attempt) bool { return isListed[attempt.RetryOf] })
}

// CheckQuorum returns CodeTimeout unless the stations that have answered would know of every retry that can switch.
// attempts is all that is known of the action. isIntact means an answer from a disk without a loss.
func CheckQuorum(attempts []Attempt, isSilent, isIntact func(fleet.StationID) bool) error {
	for _, earliest := range ListEarliestAttempts(attempts) {
		// Any silent member of a retry may hold the attempt before it.
		if slices.ContainsFunc(earliest.Members, isSilent) && (!earliest.RetryOf.IsZero() || !earliest.HasQuorum(isIntact)) {
			return NewError(CodeTimeout, "", "too few members of decision %s answer to rule out a retry among the others", earliest.ID)
		}
	}
	return nil
}

// One cancellation needs no quorum, so that it succeeds in an outage: the lone cancellation. That is one before commit_at,
// at a member which knows that all have voted YES, of an attempt for which KeepsFirstGroup holds. In exchange, a retry
// that is requested while that is possible must be on the disk of each such member.

// KeepsFirstGroup reports whether attempts has the first attempt of the action of spec, and spec has exactly the members of that.
// A retry need not ask any other station.
func (s *Spec) KeepsFirstGroup(attempts []Attempt) bool {
	return s.RetryOf.IsZero() || len(attempts) > 0 && !slices.ContainsFunc(ListEarliestAttempts(attempts), func(earliest Attempt) bool {
		return !earliest.RetryOf.IsZero() || !slices.Equal(earliest.Members, s.Members)
	})
}
