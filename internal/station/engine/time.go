package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/station/timing"
)

// correctClock returns now with the peers' time, if a quorum of them proves the own clock wrong.
func (e *Engine) correctClock(now clock.Now) clock.Now { return e.timing.CorrectClock(now) }

// toMono converts a time of a spec to the monotonic clock, by the peers' clocks if the own one is wrong.
func (e *Engine) toMono(now clock.Now, wall time.Time) time.Duration {
	return e.correctClock(now).ToMono(wall)
}

// checkStartTime dates the start by the peers' clocks: at the first quorum, and again if they confirm a
// step back to before it. No other step moves it, so that the time of a disk loss cannot pass
// decisions of this process.
func (e *Engine) checkStartTime(now clock.Now) {
	state, offset := e.timing.ClassifyClock(now)
	if state != timing.ClockConfirmed && state != timing.ClockWrong {
		return
	}
	isFirstCheck := !e.isStartDated && (offset.HasQuorum || !e.origin.IsStartProvisional)
	isBeforeStart := state == timing.ClockConfirmed && offset.IsFresh && now.Wall.Before(e.origin.JoinAfter)
	if !isFirstCheck && !isBeforeStart {
		return
	}
	corrected := e.correctClock(now)
	joinAfter := corrected.Wall.Add(e.joinAfterMono - now.Mono)
	if isFirstCheck || joinAfter.Sub(e.origin.JoinAfter).Abs() > e.settings.MaxClockError {
		e.isStartDated = true
		e.reconciler.ConfirmStart(corrected, joinAfter)
	}
}
