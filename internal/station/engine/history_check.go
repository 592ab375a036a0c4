package engine

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/network"
)

// CheckHistory is recovery.Reconciler.CheckHistory.
func (e *Engine) CheckHistory(now clock.Now, from, before decision.ID, canWait bool) error {
	return e.node.Reconciler.CheckHistory(e.node.CorrectClock(now), from, before, canWait)
}

// directory implements recovery.Directory.
type directory struct {
	self    fleet.StationID
	fleet   *fleet.Fleet
	network *network.Network
}

func (d *directory) HasStation(station fleet.StationID) bool { return d.fleet.FindByID(station) != nil }

func (d *directory) ListStations() []fleet.StationID {
	return d.network.ListNeighbors(len(d.fleet.Stations()))
}

func (d *directory) ListRelayOnlyStations() (ids []fleet.StationID) {
	stations := d.fleet.Stations()
	for index := range stations {
		if station := &stations[index]; station.RelayOnly && station.ID != d.self {
			ids = append(ids, station.ID)
		}
	}
	return ids
}
