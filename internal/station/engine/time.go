package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/clockoffset"
)

// clockState is what the peers' clocks prove about a clock.
type clockState uint8

const (
	// clockConfirmed means that some peer was sampled, and any that proves an error beyond the limit is outvoted.
	clockConfirmed clockState = iota
	clockUnsampled
	// clockDisputed means that some peer proves an error, and neither side has a majority.
	clockDisputed
	clockWrong
)

func (e *Engine) classifyClock(now clock.Now) (clockState, clockoffset.Offset) {
	offset := e.clocks.GetOffset(now)
	switch isBeyondLimit := offset.Proven.Abs() > e.settings.MaxClockError; {
	case !offset.HasSample:
		return clockUnsampled, offset
	case isBeyondLimit && offset.HasQuorum:
		return clockWrong, offset
	case isBeyondLimit || e.clocks.IsDisputed(now, e.settings.MaxClockError):
		return clockDisputed, offset
	default:
		return clockConfirmed, offset
	}
}

// getClockError returns the offset that a quorum of peers proves, if it is beyond the limit, else zero.
// Neither the network nor one wrong peer can make it nonzero for a correct clock.
func (e *Engine) getClockError(now clock.Now) time.Duration {
	if state, offset := e.classifyClock(now); state == clockWrong {
		return offset.Proven
	}
	return 0
}

// correctClock removes getClockError from now.Wall.
func (e *Engine) correctClock(now clock.Now) clock.Now {
	if clockError := e.getClockError(now); clockError != 0 {
		now.Wall = now.Wall.Add(-clockError)
	}
	return now
}

// toMono converts a time of a spec to the monotonic clock, by the peers' clocks if the own one is wrong.
func (e *Engine) toMono(now clock.Now, wall time.Time) time.Duration {
	return e.correctClock(now).ToMono(wall)
}

// checkStartTime dates the start by the peers' clocks: at the first quorum, and again if they confirm a
// step back to before it. No other step moves it, so that the time of a disk loss cannot pass
// decisions of this process.
func (e *Engine) checkStartTime(now clock.Now) {
	state, offset := e.classifyClock(now)
	if state != clockConfirmed && state != clockWrong {
		return
	}
	isFirstCheck := !e.isStartDated && (offset.HasQuorum || !e.isStartProvisional)
	isBeforeStart := state == clockConfirmed && offset.IsFresh && now.Wall.Before(e.joinAfter)
	if !isFirstCheck && !isBeforeStart {
		return
	}
	corrected := e.correctClock(now)
	joinAfter := corrected.Wall.Add(e.joinAfterMono - now.Mono)
	if joinAfter.Sub(e.joinAfter).Abs() > e.settings.MaxClockError {
		e.joinAfter = joinAfter
	} else if !isFirstCheck {
		return
	}
	e.isStartDated, e.isStartProvisional = true, false
	e.reconciler.ConfirmStart(corrected, e.joinAfter)
}

// readTimerClock returns now with the wall time that the member's timers imply.
func (m *liveDecision) readTimerClock(now clock.Now) clock.Now {
	return clock.Now{Mono: now.Mono, Wall: m.record.Spec.ID.CreatedAt().Add(now.Mono - m.createdAt)}
}

// checkClock returns the worse state of the station's clock and of the clock that set the member's timers.
func (m *liveDecision) checkClock(now clock.Now) clockState {
	clockResult, _ := m.engine.classifyClock(now)
	timerResult, _ := m.engine.classifyClock(m.readTimerClock(now))
	return max(clockResult, timerResult)
}
