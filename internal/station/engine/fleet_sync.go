package engine

import (
	"math/rand/v2"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/overlay/fleetsync"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func (e *Engine) startFleetSync(now clock.Now, snapshot *fleetsync.Snapshot) {
	if snapshot != nil {
		// A source of its own keeps the polls from changing any other random draw.
		random := rand.New(rand.NewPCG(uint64(now.Wall.UnixNano()), uint64(e.node.Self.ID)))
		e.node.FleetSync = fleetsync.New(now, fleetsync.Config{
			Self: e.node.Self.ID, Snapshot: snapshot, RPC: e.RPC(), Random: random, ListHeardPeers: e.node.Sessions.ListHeardPeers,
		})
	}
}

// FleetSync returns nil without Config.Snapshot. Pass it the snapshot of each fleet that SetFleet has taken. Advance must follow each use.
func (e *Engine) FleetSync() *fleetsync.Node { return e.node.FleetSync }

// observeReportedRevision takes any event that a centre's engine passes on.
func (e *Engine) observeReportedRevision(event *rpc.Event) {
	if e.node.FleetSync != nil && event.Kind == rpc.KindReport && event.Type == rpc.EventRequest {
		if revision, err := feed.DecodeReportedRevision(event.Body); err == nil {
			e.node.FleetSync.ObserveReport(event.Peer, revision)
		}
	}
}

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
