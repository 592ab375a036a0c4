package mux

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// ListHeardPeers returns, in any order, each station for which HasHeardSince is true.
func (m *Mux) ListHeardPeers(since time.Duration) (stations []fleet.StationID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for id, p := range m.peers {
		if p.heardAt > max(since, 0) {
			stations = append(stations, id)
		}
	}
	return stations
}
