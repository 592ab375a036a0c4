package timing

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/clockoffset"
)

// ClockState is what the peers' clocks prove about a clock. A higher value is worse.
type ClockState uint8

const (
	// ClockConfirmed means that some peer was sampled, and any that proves an error beyond the limit is outvoted.
	ClockConfirmed ClockState = iota
	// ClockUnsampled means that no peer's clock is known.
	ClockUnsampled
	// ClockDisputed means that some peer proves an error, and neither side has a majority, or that a peer's pause has voided such a proof.
	ClockDisputed
	// ClockWrong means that a quorum proves an error beyond the limit.
	ClockWrong
)

// ClassifyClock compares now.Wall with the peers' clocks.
func (m *Monitor) ClassifyClock(now clock.Now) (ClockState, clockoffset.Offset) {
	offset := m.clocks.GetOffset(now)
	switch isBeyondLimit := offset.Proven.Abs() > m.maxError; {
	case !offset.HasSample:
		return ClockUnsampled, offset
	case isBeyondLimit && offset.HasQuorum:
		return ClockWrong, offset
	case isBeyondLimit || m.clocks.IsDisputed(now, m.maxError) || m.clocks.IsHiddenByPause(now, m.maxError):
		return ClockDisputed, offset
	default:
		return ClockConfirmed, offset
	}
}

// GetClockError returns the offset that a quorum of peers proves, if it is beyond the limit, else zero.
// Neither the network nor one wrong peer can make it nonzero for a correct clock.
func (m *Monitor) GetClockError(now clock.Now) time.Duration {
	if state, offset := m.ClassifyClock(now); state == ClockWrong {
		return offset.Proven
	}
	return 0
}

// CorrectClock removes GetClockError from now.Wall.
func (m *Monitor) CorrectClock(now clock.Now) clock.Now {
	if clockError := m.GetClockError(now); clockError != 0 {
		now.Wall = now.Wall.Add(-clockError)
	}
	return now
}

// measureDrift returns what the monotonic clock has gained on the wall clock, up to the elapsed time over divisor. No time
// daemon corrects the monotonic clock, so timers follow the wall clock's rate. A step then moves them by milliseconds.
func measureDrift(since, now clock.Now, divisor time.Duration) time.Duration {
	limit := max(now.Mono-since.Mono, 0) / divisor
	return min(max(now.ToMono(since.Wall)-since.Mono, -limit), limit)
}

// stepDetector finds the time since which the wall clock has kept to the monotonic one.
type stepDetector struct {
	steadySince time.Duration
	reference   clock.Now
}

func (d *stepDetector) observeClock(now clock.Now) (hasStepped bool) {
	gain := now.ToMono(d.reference.Wall) - d.reference.Mono
	if (gain - measureDrift(d.reference, now, maxDriftDivisor)).Abs() > minWallStep {
		d.steadySince, d.reference = now.Mono, now
		return true
	}
	if now.Mono-d.reference.Mono > wallStepPeriod {
		d.reference = now
	}
	return false
}
