package decision

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/fleet"
)

// A retry is on the disks of a quorum of its action's first attempt before it can switch. A node that denies such a
// retry has therefore asked a quorum of the same attempt. Both sides use this file, so their quorums intersect.

// HasQuorum reports whether isCounted holds for more than half of the members, or for half of them with the lowest ID.
// Any two quorums of one group then share a member, even if one key has opened two first attempts. In a group of two the
// initiator breaks the tie, so that it can always replace a dead member.
func (a *Attempt) HasQuorum(isCounted func(fleet.StationID) bool) bool {
	count := len(a.Members) - len(slices.DeleteFunc(slices.Clone(a.Members), isCounted))
	tieBreaker := a.ID.Initiator()
	if len(a.Members) > 2 {
		tieBreaker = a.Members[0]
	}
	return 2*count > len(a.Members) || 2*count == len(a.Members) && isCounted(tieBreaker)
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
