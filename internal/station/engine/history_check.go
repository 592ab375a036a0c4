package engine

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// CheckHistory is recovery.Reconciler.CheckHistory.
func (e *Engine) CheckHistory(now clock.Now, from, before decision.ID, canWait bool) error {
	return e.reconciler.CheckHistory(e.correctClock(now), from, before, canWait)
}

func (h *host) ListRelayOnlyStations() (ids []fleet.StationID) {
	stations := h.fleet.Stations()
	for index := range stations {
		if station := &stations[index]; station.RelayOnly && station.ID != h.self.ID {
			ids = append(ids, station.ID)
		}
	}
	return ids
}
