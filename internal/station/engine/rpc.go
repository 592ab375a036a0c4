package engine

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/recovery"
)

// RPC returns the node's endpoint, for the calls and replies of a centre. Advance must follow each use.
func (e *Engine) RPC() *rpc.Endpoint { return e.node.Network.RPC() }

// pollRPC passes each event of the endpoint to the component that owns its kind.
func (e *Engine) pollRPC(now clock.Now) {
	for event, found := e.RPC().TakeEvent(); found; event, found = e.RPC().TakeEvent() {
		switch {
		case event.Kind == rpc.KindActionState:
			e.node.Actions.HandleEvent(now, &event)
		case event.Kind == rpc.KindContact:
			e.node.Network.HandleContactEvent(now, &event)
		case event.Kind == rpc.KindSpec:
			e.operations.HandleSpecEvent(now, event)
		case event.Kind == rpc.KindFleet && e.node.FleetSync != nil:
			e.node.FleetSync.HandleEvent(now, &event)
		case event.Kind == rpc.KindVetoNotice:
			e.operations.HandleVetoNotice(now, event)
		case event.Kind == rpc.KindCentreCall && e.centre.station != nil:
			e.centre.station.HandleCall(event)
		case event.Kind == rpc.KindTime:
			e.node.Timing.HandleEvent(now, &event)
			e.live.ApplyTimingOutput(now)
		case (event.Kind == rpc.KindReport || event.Kind == rpc.KindCentreStart) && e.centre.station != nil:
			e.centre.station.HandleEvent(now, &event)
		case recovery.IsKind(event.Kind) && (!e.node.Self.IsCentre || event.Type != rpc.EventRequest):
			e.node.Reconciler.HandleEvent(e.node.CorrectClock(now), &event)
			e.live.ApplyChanges(now)
		case e.node.Self.IsCentre:
			e.observeReportedRevision(&event)
			e.centre.events = append(e.centre.events, event)
		case event.Type == rpc.EventRequest:
			e.RPC().Reject(now, event.Request)
		}
	}
}

// pollNetwork handles what the network has for the engine, and what follows from that on this station.
func (e *Engine) pollNetwork(now clock.Now) {
	for notices, found := e.node.Network.Poll(now); found; notices, found = e.node.Network.Poll(now) {
		for index := range notices {
			e.live.HandleNotice(now, &notices[index])
		}
	}
	e.pollRPC(now)
}
