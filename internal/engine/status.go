package engine

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/planner"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// handoverTime is how long a draining relay announces its exit, so that other relays adopt its members.
const handoverTime = 3 * time.Second

type drainState struct {
	isActive, hasHandedOver bool
	timer                   clock.Timer
}

// Drain hands relaying over, and votes NO in every decision in which the station has not voted.
func (e *Engine) Drain(now clock.Now) {
	d := &e.drain
	if d.isActive {
		return
	}
	d.isActive, d.hasHandedOver = true, e.relay.CountActive() == 0
	d.timer.Fire = func(clock.Now) { d.hasHandedOver = true }
	e.timers.Set(&d.timer, now.Mono+handoverTime)
	e.transport.Drain()
	e.writer.drainMark = decision.DrainSet
	// A YES would commit the station until the deadline, and silence would hold the group up as long.
	for _, id := range slices.SortedFunc(maps.Keys(e.live), func(a, b decision.ID) int { return bytes.Compare(a[:], b[:]) }) {
		if m := e.findLive(now, id); m != nil && !m.isRestored && !m.member.IsClosed() {
			if latest, _ := m.member.GetUnsaved(); latest.Vote == protocol.VoteNone {
				m.refuse(now, decision.ReasonDraining)
			}
		}
	}
}

// IsDrained reports whether the process can exit without affecting any decision.
func (e *Engine) IsDrained() bool {
	// A faulty disk must not keep an idle station from stopping. Its exit then counts as a crash.
	isMarkDue := e.writer.drainMark != decision.DrainUnchanged && !e.writer.isFaulty(e.now)
	if !e.drain.hasHandedOver || isMarkDue || len(e.executed) > 0 {
		return false
	}
	for _, m := range e.live {
		// A busy station keeps refusing new decisions, so those must not delay its exit. The drain
		// mark makes them NO-GO even if their NO is never saved.
		if m.isRefusal() && m.unsentOffer == nil {
			continue
		}
		if outcome, _ := m.member.GetResult(); outcome == protocol.OutcomeNone || outcome == protocol.OutcomeGo {
			return false
		}
	}
	return true
}

// findNotReadyReason returns why the station opens no decision, or the empty string.
func (e *Engine) findNotReadyReason(now clock.Now) string {
	switch clockError := e.getClockError(now); {
	case clockError != 0:
		return fmt.Sprintf("its clock is %v from its peers' clocks, beyond max_clock_error of %v", clockError.Round(time.Millisecond), e.settings.MaxClockError)
	case e.sessions.IsCloned(now.Mono, e.self.ID):
		return "another live process holds its key; stop one of the two"
	case e.writer.isFaulty(now):
		return "its disk is stalled or failing"
	case !e.reconciler.IsCaughtUp():
		return "it is catching up with its neighbours"
	case e.drain.isActive:
		return "it is draining"
	case now.Mono <= e.joinAfterMono+time.Millisecond:
		return "it has just started"
	case !now.Wall.After(e.joinAfter.Add(time.Millisecond)):
		// A decision dated before the start would be taken for one of the previous process.
		return fmt.Sprintf("its clock has stepped back to before its start; wait until %s or restart it", e.joinAfter.UTC().Format(time.RFC3339))
	default:
		return ""
	}
}

// GetStatus returns a snapshot.
func (e *Engine) GetStatus(now clock.Now) Status {
	status := Status{
		NotReadyReason: e.findNotReadyReason(now), Draining: e.drain.isActive, ControllerConnected: e.isControllerConnected,
		IsRelay:       planner.GetPlacement(e.fleet).IsRelay(e.self.ID),
		Utilization:   e.planner.GetUtilization(now),
		LiveDecisions: len(e.live), RelayedDecisions: e.relay.CountActive(), UnresolvedDecisions: e.reconciler.CountUnresolved(),
		Counters: e.counters, Peers: e.transport.ListPeers(now),
	}
	status.ClockOffset, _ = e.transport.GetClockOffset(now)
	status.ClonedStations = e.sessions.ListClones(now.Mono)
	status.Ready = status.NotReadyReason == ""
	status.Counters.Counters = e.transport.GetCounters()
	return status
}
