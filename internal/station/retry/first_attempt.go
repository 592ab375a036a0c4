package retry

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// One key can have opened two first attempts, which share their request tag. A retry with another group or action text lacks
// that tag, so a member links it to the other first attempt only through the record of its own. Such a retry therefore
// opens only once each of its members that belongs to its first attempt holds that record.

// heldAttempt says that a station has the record of a first attempt with that own tag.
type heldAttempt struct {
	station fleet.StationID
	tag     decision.Tag
}

func (c *Check) addHeldAttempts(from fleet.StationID, states []State) {
	for _, state := range states {
		if state.RetryOf.IsZero() && len(state.Tags) > 0 {
			c.heldAttempts[heldAttempt{from, state.Tags[0]}] = true
		}
	}
}

// findUnlinkedMembers returns the conflict of a draft with the members that have yet to show that they hold its first attempt, or nil.
func (c *Check) findUnlinkedMembers() *Conflict {
	for _, state := range c.states {
		if c.draftKey == "" || c.isOpen || !state.RetryOf.IsZero() || !state.ID.HasKey() || len(state.Tags) == 0 ||
			!slices.Contains(c.retry.Tags, state.Tags[0]) || slices.Contains(c.retry.Tags, state.Tags[len(state.Tags)-1]) {
			continue
		}
		if members := slices.DeleteFunc(slices.Clone(state.Members), func(member fleet.StationID) bool {
			return member == c.checker.self || c.isLeftOut(member) || c.heldAttempts[heldAttempt{member, state.Tags[0]}]
		}); len(members) > 0 {
			return &Conflict{Attempt: state.ID, Cause: CauseUnlinkedMembers, Silent: members}
		}
	}
	return nil
}

func (c *Check) isUnlinked(station fleet.StationID) bool {
	conflict := c.findUnlinkedMembers()
	return conflict != nil && slices.Contains(conflict.Silent, station)
}

// fetchMissingAttempts asks the sender of a draft's query for the attempts with a key that it names and states lacks.
func (k *Checker) fetchMissingAttempts(w *watch, states []State) {
	for _, id := range w.query.IDs {
		if !w.query.isOpen && id.HasKey() && !slices.ContainsFunc(states, func(state State) bool { return state.ID == id }) {
			k.host.FetchAttempt(w.from, id)
		}
	}
}
