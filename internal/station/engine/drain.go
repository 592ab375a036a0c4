package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/overlay/dissemination"
)

// vetoDeliveryTime is how long a draining station stays up to repeat its NO votes over a lossy link.
const vetoDeliveryTime = time.Second

// reportDeliveryTimeout is how long an otherwise drained station stays up for the centres' acknowledgements.
const reportDeliveryTimeout = 3 * time.Second

// handoverPollInterval is the time between two checks of a draining station's relayed decisions.
const handoverPollInterval = 100 * time.Millisecond

type drainState struct {
	// The station stays up for its vetoes until lingerUntil, and for relayed decisions at most until relayUntil.
	lingerUntil, relayUntil time.Duration
	stage                   dissemination.DrainStage
	// isHandedOver means that no decision needs the station as a relay, and none can come to.
	isHandedOver bool
	timer        clock.Timer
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
	if station := e.centre.station; station != nil {
		station.Drain(now)
	}
	if e.live.VetoForDrain(now) {
		d.lingerUntil = now.Mono + vetoDeliveryTime
	}
	d.stage, d.relayUntil, d.timer.Fire = dissemination.DrainHandingOver, now.Mono+decision.MaxDeadline, e.pollHandover
	e.pollHandover(now)
}

// pollHandover relays new decisions for as long as anything else keeps the station up, and then closes.
func (e *Engine) pollHandover(now clock.Now) {
	d := &e.drain
	isNeeded := e.advanceRelayDrain(now)
	if !isNeeded && d.stage == dissemination.DrainHandingOver && now.Mono >= d.lingerUntil && !e.live.NeedsProcess(now) {
		d.stage = dissemination.DrainClosing
		isNeeded = e.advanceRelayDrain(now)
	}
	if d.isHandedOver = !isNeeded && d.stage == dissemination.DrainClosing; !d.isHandedOver {
		e.node.Timers.Set(&d.timer, now.Mono+handoverPollInterval)
	}
}

func (e *Engine) advanceRelayDrain(now clock.Now) (isNeeded bool) {
	hasBusyCells := e.node.Cells != nil && e.node.Cells.AdvanceDrain(now, e.drain.stage)
	return (e.node.Network.AdvanceDrain(now, e.drain.stage) || hasBusyCells) && now.Mono < e.drain.relayUntil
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
	return e.drain.isHandedOver && !isMarkDue && !e.node.Reconciler.IsCheckingTime(e.now, !isDiskFaulty) && !e.live.NeedsProcess(e.now)
}
