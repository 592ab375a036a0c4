package engine

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// GetStatus returns a snapshot.
func (e *Engine) GetStatus(now clock.Now) Status {
	n := &e.node
	status := Status{
		NotReadyReason: n.FindNotReadyReason(now), Draining: n.IsDraining,
		ClockOffset: n.Clocks.GetOffset(now).Proven, ClonedStations: n.Sessions.ListClones(now.Mono),
		LiveDecisions: e.live.Len(), UnresolvedDecisions: n.Reconciler.CountUnresolved(), Counters: n.Counters,
		OpenAlarms: n.Reconciler.CountAlarms(n.CorrectClock(now)), HasBackup: n.Self.HasBackup(),
	}
	status.Ready = status.NotReadyReason == ""
	for m := range e.live.All() {
		status.OpenAlarms.Add(lifecycle.GetAlarms(&m.Latest, n.Self.ID) | alarm.Unsaved.If(n.Records.IsUnsaved(now, &m.Entry)))
	}
	lower := n.Network.GetStatus(now)
	if n.Cells != nil {
		status.Cells = n.Cells.AddStatus(now, &lower)
	}
	status.IsRelay, status.BusyShare, status.RelayedDecisions = lower.IsRelay, lower.BusyShare, lower.RelayedDecisions
	status.Peers, status.Counters.TrafficCounters, status.Uplinks = lower.Peers, lower.Counters, n.Network.GetUplinkStatuses(now.Mono)
	return status
}
