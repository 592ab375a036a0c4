package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// vetoDeliveryTime is how long a draining station stays up to repeat its NO votes over a lossy link.
const vetoDeliveryTime = time.Second

// reportDeliveryTimeout is how long an otherwise drained station stays up for the centres' acknowledgements.
const reportDeliveryTimeout = 3 * time.Second

type drainState struct {
	isActive bool
	// isLingering means that the station stays up for its peers, until timer fires.
	isLingering bool
	timer       clock.Timer
	// reportsDueAt is zero until only reports to the centres are left.
	reportsDueAt time.Duration
}

// Drain hands relaying over, and votes NO in every decision in which the station has claimed no level.
func (e *Engine) Drain(now clock.Now) {
	d := &e.drain
	if d.isActive {
		return
	}
	e.now, d.isActive, e.records.Writer.DrainMark = now, true, decision.DrainSet
	lingerTime := e.drainNetwork(now)
	if station := e.centre.station; station != nil {
		station.Drain(now)
	}
	// A YES would commit the station until the deadline, and silence would hold the group up as long.
	for _, m := range e.listLive() {
		if m.closeIfDue(now); !m.member.CanCancel() {
			continue
		}
		m.voteNoForStation(decision.ReasonDraining)
		m.advance(now)
		lingerTime = max(lingerTime, vetoDeliveryTime)
	}
	if d.isLingering = lingerTime > 0; d.isLingering {
		d.timer.Fire = func(clock.Now) { d.isLingering = false }
		e.timers.Set(&d.timer, now.Mono+lingerTime)
	}
}

// IsDrained reports whether the process can exit without affecting any decision, or a centre's record of it.
func (e *Engine) IsDrained() bool {
	if !e.hasEndedDecisions() {
		return false
	}
	if e.drain.reportsDueAt == 0 {
		e.drain.reportsDueAt = e.now.Mono + reportDeliveryTimeout
	}
	return e.centre.station == nil || !e.centre.station.IsDelivering() || e.now.Mono >= e.drain.reportsDueAt
}

func (e *Engine) hasEndedDecisions() bool {
	// A faulty disk must not keep an idle station from stopping. Its exit then counts as a crash.
	isMarkDue := e.records.Writer.DrainMark != decision.DrainUnchanged && !e.records.Writer.IsFaulty(e.now)
	if !e.drain.isActive || e.drain.isLingering || isMarkDue || len(e.executed) > 0 || e.isVerifyingExecution() {
		return false
	}
	for id, m := range e.live {
		// A busy station keeps refusing new decisions, so those must not delay its exit. The drain
		// mark makes them NO-GO even if their NO is never saved.
		if m.Latest.Reason == decision.ReasonDraining && id.Initiator() != e.self.ID && m.Latest.VotedAt.IsZero() {
			continue
		}
		// Nothing is left to execute or to announce, so waiting for a faulty disk gains nothing.
		if e.now.Mono >= m.getOverdueAt() && e.records.Writer.IsFaulty(e.now) {
			continue
		}
		if outcome, _ := m.member.GetResult(); outcome == protocol.OutcomeNone || outcome == protocol.OutcomeGo {
			return false
		}
	}
	return true
}
