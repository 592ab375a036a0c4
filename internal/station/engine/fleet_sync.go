package engine

import (
	"math/rand/v2"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/overlay/fleetsync"
)

func (e *Engine) startFleetSync(now clock.Now, snapshot *fleetsync.Snapshot) {
	if snapshot != nil {
		// A source of its own keeps the polls from changing any other random draw.
		random := rand.New(rand.NewPCG(uint64(now.Wall.UnixNano()), uint64(e.self.ID)))
		e.fleetSync = fleetsync.New(now, fleetsync.Config{Self: e.self.ID, Snapshot: snapshot, RPC: e.RPC(), Random: random})
	}
}

// FleetSync returns nil without Config.Snapshot. Pass it the snapshot of each fleet that SetFleet has taken. Advance must follow each use.
func (e *Engine) FleetSync() *fleetsync.Node { return e.fleetSync }

// mayHaveOldFleet reports whether the station must stay out of new decisions, since its fleet may list a key that has been removed.
func (e *Engine) mayHaveOldFleet() bool { return e.fleetSync != nil && !e.fleetSync.HasCaughtUp() }

func (e *Engine) advanceFleetSync(now clock.Now) fleetsync.Output {
	if e.fleetSync == nil {
		return fleetsync.Output{WakeAt: clock.Never}
	}
	output := e.fleetSync.Advance(now)
	for _, contact := range output.Contacts {
		e.network.TryAddress(contact.Station, contact.Address)
	}
	return output
}
