package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
)

// getClockError returns the proven offset from the peers' clocks if it is beyond the limit, else zero.
func (e *Engine) getClockError(now clock.Now) time.Duration {
	if offset, _ := e.transport.GetClockOffset(now); offset.Abs() > e.settings.MaxClockError {
		return offset
	}
	return 0
}

// correctClock removes a clock error from now.Wall. It removes the proven part only, and only on the
// word of a quorum, so neither the network nor one wrong peer can move a clock that is within the limit.
func (e *Engine) correctClock(now clock.Now) clock.Now {
	if offset, hasQuorum := e.transport.GetClockOffset(now); hasQuorum && offset.Abs() > e.settings.MaxClockError {
		now.Wall = now.Wall.Add(-offset)
	}
	return now
}

// confirmStart dates the start by the first quorum of peers' clocks. It does so only once, so that
// a later step of their clocks cannot move the time of a disk loss past decisions of this process.
func (e *Engine) confirmStart(now clock.Now) {
	if !e.isStartProvisional {
		return
	}
	if _, hasQuorum := e.transport.GetClockOffset(now); hasQuorum {
		e.isStartProvisional = false
		corrected := e.correctClock(now)
		e.reconciler.ConfirmStart(corrected, corrected.Wall.Add(e.joinAfterMono-now.Mono))
	}
}

// toMono converts a time of a spec to the monotonic clock, by the peers' clocks if the own one is wrong.
func (e *Engine) toMono(now clock.Now, wall time.Time) time.Duration {
	return e.correctClock(now).ToMono(wall)
}

// getClockStep returns how far the clock has moved against the member's timers if that is beyond the
// limit, else zero. The clock was then wrong when the timers were set, or is wrong now.
func (m *membership) getClockStep(now clock.Now) time.Duration {
	if step := m.createdAt - now.ToMono(m.record.Spec.ID.CreatedAt()); step.Abs() > m.engine.settings.MaxClockError {
		return step
	}
	return 0
}
