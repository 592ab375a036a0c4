package engine

import (
	"math/rand/v2"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/overlay/fleetsync"
)

func (e *Engine) startFleetSync(now clock.Now, snapshot *fleetsync.Snapshot) {
	if snapshot != nil {
		// A source of its own keeps the polls from changing any other random draw.
		random := rand.New(rand.NewPCG(uint64(now.Wall.UnixNano()), uint64(e.node.Self.ID)))
		e.node.FleetSync = fleetsync.New(now, fleetsync.Config{Self: e.node.Self.ID, Snapshot: snapshot, RPC: e.RPC(), Random: random})
	}
}

// FleetSync returns nil without Config.Snapshot. Pass it the snapshot of each fleet that SetFleet has taken. Advance must follow each use.
func (e *Engine) FleetSync() *fleetsync.Node { return e.node.FleetSync }

func (e *Engine) advanceFleetSync(now clock.Now) fleetsync.Output {
	if e.node.FleetSync == nil {
		return fleetsync.Output{WakeAt: clock.Never}
	}
	output := e.node.FleetSync.Advance(now)
	for _, contact := range output.Contacts {
		e.node.Network.TryAddress(contact.Station, contact.Address)
	}
	return output
}
