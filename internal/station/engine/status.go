package engine

import (
	"fmt"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

func (e *Engine) isCloned(now clock.Now) bool { return e.sessions.IsCloned(now.Mono, e.self.ID) }

// findNotReadyReason returns why the station opens no decision, or the empty string.
func (e *Engine) findNotReadyReason(now clock.Now) string {
	switch clockError := e.timing.GetClockError(now); {
	case clockError != 0:
		return fmt.Sprintf("its clock is %v from its peers' clocks, beyond max_clock_error of %v", clockError.Round(time.Millisecond), e.settings.MaxClockError)
	case e.isCloned(now):
		return "another live process holds its key; stop one of the two"
	case e.records.Writer.IsFaulty(now):
		return "its disk is stalled or failing"
	case !e.reconciler.IsCaughtUp():
		return "it is catching up with its neighbours"
	case e.drain.isActive:
		return "it is draining"
	case now.Mono <= e.joinAfterMono+time.Millisecond:
		return "it has just started"
	case e.mayHaveOldFleet():
		return "it is checking for a newer fleet file"
	case !e.records.HasRecentIDs():
		return "it is reading its recent decisions from its disk"
	case !e.network.IsMeasured(now.Mono) || e.wired.host != nil && !e.wired.host.IsMeasured(now):
		return "its links are being measured"
	case e.timing.IsAwaitingRemoteClock(now):
		return "it is comparing its clock with another tower's"
	case !now.Wall.After(e.origin.JoinAfter.Add(time.Millisecond)):
		// A decision dated before the start would be taken for one of the previous process.
		return fmt.Sprintf("its clock has stepped back to before its start at %s, and no peer has confirmed the new time", e.origin.JoinAfter.UTC().Format(time.RFC3339))
	default:
		return ""
	}
}

// GetStatus returns a snapshot.
func (e *Engine) GetStatus(now clock.Now) Status {
	status := Status{
		NotReadyReason: e.findNotReadyReason(now), Draining: e.drain.isActive, ControllerConnected: e.isControllerConnected,
		ClockOffset: e.clocks.GetOffset(now).Proven, ClonedStations: e.sessions.ListClones(now.Mono),
		LiveDecisions: len(e.live), UnresolvedDecisions: e.reconciler.CountUnresolved(), Counters: e.counters,
		OpenAlarms: e.reconciler.CountAlarms(e.correctClock(now)),
	}
	status.Ready = status.NotReadyReason == ""
	for _, m := range e.live {
		status.OpenAlarms.Add(lifecycle.GetAlarms(&m.Latest, e.self.ID) | alarm.Unsaved.If(e.records.IsUnsaved(now, m.Entry)))
	}
	e.addNetworkStatus(now, &status)
	return status
}
