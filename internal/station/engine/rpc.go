package engine

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/recovery"
)

// RPC returns the node's endpoint, for the calls and replies of a centre. Advance must follow each use.
func (e *Engine) RPC() *rpc.Endpoint { return e.network.RPC() }

// pollRPC passes each event of the endpoint to the component that owns its kind.
func (e *Engine) pollRPC(now clock.Now) {
	for event, found := e.RPC().TakeEvent(); found; event, found = e.RPC().TakeEvent() {
		switch {
		case event.Kind == rpc.KindActionState:
			e.actions.HandleEvent(now, &event)
		case event.Kind == rpc.KindSpec:
			e.handleSpecEvent(now, event)
		case event.Kind == rpc.KindFleet && e.fleetSync != nil:
			e.fleetSync.HandleEvent(now, &event)
		case event.Kind == rpc.KindVetoNotice:
			e.handleVetoNotice(now, event)
		case event.Kind == rpc.KindCentreCall && e.centre.station != nil:
			e.centre.station.HandleCall(event)
		case event.Kind == rpc.KindTime:
			e.timing.HandleEvent(now, &event)
			e.applyTimingOutput(now)
		case (event.Kind == rpc.KindReport || event.Kind == rpc.KindCentreStart) && e.centre.station != nil:
			e.centre.station.HandleEvent(now, &event)
		case recovery.IsKind(event.Kind) && (!e.self.IsCentre || event.Type != rpc.EventRequest):
			e.reconciler.HandleEvent(e.correctClock(now), &event)
			e.applyLiveChanges(now)
		case e.self.IsCentre:
			e.centre.events = append(e.centre.events, event)
		case event.Type == rpc.EventRequest:
			e.RPC().Reject(now, event.Request)
		}
	}
}
