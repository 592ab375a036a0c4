package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// vetoDeliveryTime is how long a draining station stays up to repeat its NO votes over a lossy link.
const vetoDeliveryTime = time.Second

// reportDeliveryTimeout is how long an otherwise drained station stays up for the centres' acknowledgements.
const reportDeliveryTimeout = 3 * time.Second

// handoverTime is how long a draining relay announces its exit, so that other relays take its members over.
const handoverTime = 3 * time.Second

type drainState struct {
	// isLingering means that the station stays up for its peers, until timer fires.
	isLingering bool
	timer       clock.Timer
	// reportsDueAt is zero until only reports to the centres are left.
	reportsDueAt time.Duration
}

// Drain hands relaying over, and votes NO in every decision in which the station has claimed no level.
func (e *Engine) Drain(now clock.Now) {
	d := &e.drain
	if e.node.IsDraining {
		return
	}
	e.node.IsDraining, e.node.Records.Writer.DrainMark = true, decision.DrainSet
	var lingerTime time.Duration
	if hasBusyCells := e.node.Cells != nil && e.node.Cells.Drain(now); e.node.Network.Drain(now) || hasBusyCells {
		lingerTime = handoverTime
	}
	if station := e.centre.station; station != nil {
		station.Drain(now)
	}
	if e.live.VetoForDrain(now) {
		lingerTime = max(lingerTime, vetoDeliveryTime)
	}
	if d.isLingering = lingerTime > 0; d.isLingering {
		d.timer.Fire = func(clock.Now) { d.isLingering = false }
		e.node.Timers.Set(&d.timer, now.Mono+lingerTime)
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
	isDiskFaulty := e.node.Records.Writer.IsFaulty(e.now)
	isMarkDue := e.node.Records.Writer.DrainMark != decision.DrainUnchanged && !isDiskFaulty
	// A reboot or a pause during the check of an execution's time would raise an alarm.
	return e.node.IsDraining && !e.drain.isLingering && !isMarkDue && !e.node.Reconciler.IsCheckingTime(e.now, !isDiskFaulty) && !e.live.NeedsProcess(e.now)
}
