package retry

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// Cause says why an attempt stops a retry.
type Cause uint8

// Causes.
const (
	// CauseSwitched means evidence that the attempt has switched equipment.
	CauseSwitched Cause = iota
	// CauseUnproven means that the attempt may still switch, or may have switched.
	CauseUnproven
	// CauseSilentMembers means that members which may have had GO are left out, and have not answered.
	CauseSilentMembers
	// CauseNoQuorum means that the silent members could have run another retry among themselves.
	CauseNoQuorum
	// CauseTooManyAttempts means that the action has more attempts than a check compares.
	CauseTooManyAttempts
	// CauseCancelled means that a left-out member holds a cancellation that covers the open retry.
	CauseCancelled
	// CauseLoneCancellers means that members which may confirm a cancellation without a quorum are left out, and have not answered.
	CauseLoneCancellers
	// CauseUnlinkedMembers means that members of a draft may lack the record of its first attempt.
	CauseUnlinkedMembers
)

// Conflict is an attempt that stops a retry.
type Conflict struct {
	Attempt decision.ID
	Cause   Cause
	// Silent is set for CauseSilentMembers, CauseNoQuorum, CauseLoneCancellers and CauseUnlinkedMembers.
	Silent []fleet.StationID
	// EndsAt is set for CauseLoneCancellers. A retry that a caller requests later does not have this conflict.
	EndsAt time.Time
}

// findConflict returns what keeps the retry from switching, given the answers so far, or nil. It leaves an attempt whose
// members are all in the retry's group to their votes, unless there is evidence that it has switched.
func (c *Check) findConflict() *Conflict {
	if evidence := findEvidence(c.states); evidence != nil {
		return &Conflict{Attempt: evidence.ID, Cause: CauseSwitched}
	}
	if c.isTruncated {
		return &Conflict{Attempt: c.retry.RetryOf, Cause: CauseTooManyAttempts}
	}
	// The latest comes first, because an open retry yields at once to a later attempt.
	for _, state := range slices.Backward(c.states) {
		if c.isUnproven(&state) {
			return cmp.Or(c.findUnlinkedMembers(), &Conflict{Attempt: state.ID, Cause: CauseUnproven})
		}
	}
	for index := range c.states {
		state := &c.states[index]
		if silent := c.listSilentWithGo(state); len(silent) > 0 {
			return &Conflict{Attempt: state.ID, Cause: CauseSilentMembers, Silent: silent}
		}
		if c.isFirst(state) && !c.hasQuorum(state) {
			return &Conflict{Attempt: state.ID, Cause: CauseNoQuorum, Silent: slices.DeleteFunc(slices.Clone(state.Members), c.hasAnswered)}
		}
	}
	for index := range c.states {
		state := &c.states[index]
		if silent := slices.DeleteFunc(c.listLoneCancellers(state), c.hasSeenRetry); len(silent) > 0 {
			if state.NeedsCentre {
				silentCentres := slices.DeleteFunc(c.checker.host.ListCentres(), c.hasSeenRetry)
				hasLostCentre := slices.ContainsFunc(c.checker.host.ListCentres(), func(centre fleet.StationID) bool { return c.peers[centre].isLost })
				if len(silentCentres) == 0 && !hasLostCentre {
					continue
				}
				silent = append(silent, silentCentres...)
			}
			return &Conflict{Attempt: state.ID, Cause: CauseLoneCancellers, Silent: silent, EndsAt: state.LoneCancellationEnd}
		}
	}
	if !c.hasAnswered(c.checker.self) {
		return &Conflict{Attempt: c.retry.RetryOf, Cause: CauseUnproven}
	}
	return c.findUnlinkedMembers()
}

func (c *Check) isUnproven(state *State) bool { return c.hasLeftOutMember(*state) && !c.isVoid(state) }

func (c *Check) hasAnswered(station fleet.StationID) bool {
	return c.peers[station].version == c.getVersion()
}

func (c *Check) listSilentWithGo(state *State) (silent []fleet.StationID) {
	for index, member := range state.Members {
		if !state.IsResolved && !state.WithoutGo.Has(index) && c.isLeftOut(member) && !c.hasAnswered(member) {
			silent = append(silent, member)
		}
	}
	return silent
}

// listLoneCancellers returns the left-out members that may confirm, without a quorum, a cancellation of state that covers the retry.
func (c *Check) listLoneCancellers(state *State) (members []fleet.StationID) {
	cancellers := state.LoneCancellers
	if c.isAncestor(state.ID) {
		cancellers &^= state.EndedBy // That NO precedes the retry.
	}
	for index, member := range state.Members {
		if cancellers.Has(index) && c.isLeftOut(member) && !c.requestedAt.After(state.LoneCancellationEnd) {
			members = append(members, member)
		}
	}
	return members
}

// hasSeenRetry reports whether station has answered the draft, or after Start the open retry. It has then told of an
// earlier cancellation, and names the retry in its answer to a later one.
func (c *Check) hasSeenRetry(station fleet.StationID) bool {
	return c.hasAnswered(station) && (!c.isOpen || c.peers[station].isOpen)
}

// hasQuorum reports whether this retry and any other of the action have met at a member of first, its first attempt.
// Each retry is on the disks of a quorum before it can claim a level: as a vote, or as an entry of
// decision.Record.Retries. Each such member then reports what else it holds, so the later retry learns of the earlier.
func (c *Check) hasQuorum(first *State) bool {
	isSilent := func(station fleet.StationID) bool { return !c.hasAnswered(station) }
	if !first.RetryOf.IsZero() && slices.ContainsFunc(first.Members, isSilent) {
		return false // A silent member may hold the attempt before this one.
	}
	if !slices.ContainsFunc(first.Members, func(station fleet.StationID) bool { return !c.isLeftOut(station) }) &&
		slices.ContainsFunc(first.Members, func(station fleet.StationID) bool { return !c.hasSeenRetry(station) }) {
		return false // No member of the retry need hold an attempt that allows a lone cancellation.
	}
	holdsRetry := func(station fleet.StationID) bool {
		return !c.isLeftOut(station) || c.hasAnswered(station) && (!c.isOpen || c.peers[station].isRegistered)
	}
	if !slices.ContainsFunc(first.Members, func(station fleet.StationID) bool { return c.isLeftOut(station) && isSilent(station) }) {
		return first.HasQuorum(holdsRetry)
	}
	// A member that has lost its disk cannot vouch for the silent ones.
	return first.HasQuorum(func(station fleet.StationID) bool {
		return holdsRetry(station) && c.hasAnswered(station) && !c.peers[station].isLost
	})
}

// listMembersToAsk returns every member of every known attempt, or none if the retry's votes cover them all.
func (c *Check) listMembersToAsk() (members []fleet.StationID) {
	_, isCovered := c.findState(c.retry.RetryOf)
	if !isCovered {
		members = slices.Clone(c.retry.Members)
	}
	for _, state := range c.states {
		isCovered = isCovered && !c.hasLeftOutMember(state) && (state.RetryOf.IsZero() || !c.isFirst(&state))
		members = append(members, state.Members...)
	}
	if isCovered && c.findUnlinkedMembers() == nil {
		return nil
	}
	slices.Sort(members)
	return slices.DeleteFunc(slices.Compact(members), func(member fleet.StationID) bool { return member == c.checker.self })
}

// isCoveredByInitiator reports whether this member holds nothing that the check of the retry's initiator could lack.
func (c *Check) isCoveredByInitiator() bool {
	self := c.checker.self
	return c.retry.ID.Initiator() != self && c.hasAnswered(self) && !c.peers[self].isLost &&
		!slices.ContainsFunc(c.states, func(state State) bool {
			return c.hasLeftOutMember(state) && !c.isAncestor(state.ID) ||
				len(c.listLoneCancellers(&state)) > 0 && !slices.Contains(state.Members, c.retry.ID.Initiator())
		})
}

// lacksOptionalAnswer reports whether a silent node could still bring evidence. A centre holds more than the members
// only if one of them is silent or has lost its disk, so no other retry waits for it.
func (c *Check) lacksOptionalAnswer() bool {
	isSilent := func(station fleet.StationID) bool { return !c.hasAnswered(station) }
	for _, peer := range c.peers {
		if peer.isLost && slices.ContainsFunc(c.checker.host.ListCentres(), isSilent) {
			return true
		}
	}
	return slices.ContainsFunc(c.listMembersToAsk(), isSilent) || c.findUnlinkedMembers() != nil
}
