package engine

import (
	"fmt"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/planner"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// handoverTime is how long a draining relay announces its exit, so that other relays adopt its members.
const handoverTime = 3 * time.Second

type drainState struct {
	isActive, hasHandedOver bool
	timer                   clock.Timer
}

// Drain refuses new work and hands relaying over.
func (e *Engine) Drain(now clock.Now) {
	d := &e.drain
	if d.isActive {
		return
	}
	d.isActive, d.hasHandedOver = true, e.relay.CountActive() == 0
	d.timer.Fire = func(clock.Now) { d.hasHandedOver = true }
	e.timers.Set(&d.timer, now.Mono+handoverTime)
	e.transport.Drain()
}

// IsDrained reports whether the process can exit without affecting any decision.
func (e *Engine) IsDrained() bool {
	if !e.drain.hasHandedOver || e.writer.isOutstanding || len(e.writer.queue) > 0 {
		return false
	}
	for _, m := range e.live {
		// A busy station keeps refusing new decisions, so those must not delay its exit.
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
	case e.writer.isFaulty(now):
		return "its disk is stalled or failing"
	case !e.reconciler.IsCaughtUp():
		return "it is catching up with its neighbours"
	case e.drain.isActive:
		return "it is draining"
	case now.Mono <= e.joinAfterMono+time.Millisecond:
		return "it has just started"
	default:
		return ""
	}
}

// GetStatus returns a snapshot.
func (e *Engine) GetStatus(now clock.Now) Status {
	status := Status{
		NotReadyReason: e.findNotReadyReason(now), Draining: e.drain.isActive,
		IsRelay:     planner.GetPlacement(e.fleet).IsRelay(e.self.ID),
		ClockOffset: e.transport.GetClockOffset(now), Utilization: e.planner.GetUtilization(now),
		LiveDecisions: len(e.live), RelayedDecisions: e.relay.CountActive(), UnresolvedDecisions: e.reconciler.CountUnresolved(),
		Counters: e.counters, Peers: e.transport.ListPeers(now),
	}
	status.Ready = status.NotReadyReason == ""
	status.Counters.Counters = e.transport.GetCounters()
	return status
}
