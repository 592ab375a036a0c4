package engine

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// GetStatus returns a snapshot.
func (e *Engine) GetStatus(now clock.Now) Status {
	status := Status{
		NotReadyReason: e.node.FindNotReadyReason(now), Draining: e.node.IsDraining, ControllerConnected: e.live.IsControllerConnected(),
		ClockOffset: e.node.Clocks.GetOffset(now).Proven, ClonedStations: e.node.Sessions.ListClones(now.Mono),
		LiveDecisions: e.live.Len(), UnresolvedDecisions: e.node.Reconciler.CountUnresolved(), Counters: e.node.Counters,
		OpenAlarms: e.node.Reconciler.CountAlarms(e.node.CorrectClock(now)),
	}
	status.Ready = status.NotReadyReason == ""
	for m := range e.live.All() {
		status.OpenAlarms.Add(lifecycle.GetAlarms(&m.Latest, e.node.Self.ID) | alarm.Unsaved.If(e.node.Records.IsUnsaved(now, m.Entry)))
	}
	e.addNetworkStatus(now, &status)
	return status
}
