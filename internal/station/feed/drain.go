package feed

import (
	"maps"
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// Drain ends the batching of entries, since the station may never start again.
func (s *Station) Drain(now clock.Now) {
	s.isDraining = true
	for _, id := range slices.SortedFunc(maps.Keys(s.unfinished), decision.CompareIDs) {
		if state := s.unfinished[id]; !state.hasAlarmed && state.entry.Own.Status != decision.StatusPending {
			s.timers.Set(&state.holdTimer, now.Mono)
		}
	}
	for _, sender := range s.senders {
		sender.wake(now)
	}
}

// IsDelivering reports whether a centre that takes entries has still to acknowledge some, other than a backlog.
func (s *Station) IsDelivering() bool {
	return slices.ContainsFunc(s.senders, func(sender *sender) bool {
		for _, held := range sender.items {
			if held.priority < priorityBacklog {
				return !sender.isUnreachable && !sender.isThrottled
			}
		}
		return false
	})
}
