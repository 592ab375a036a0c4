package engine

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// No time daemon corrects the monotonic clock, so it drifts with its oscillator. The timers follow the rate of the
// wall clock, but only as far as drift can explain it. A step or a fast slew then moves them by milliseconds.

const (
	driftInterval = 30 * time.Second
	// maxDriftDivisor allows 500 ppm, the most that NTP corrects. It applies while a claim will still check the timers.
	maxDriftDivisor = 2000
	// claimedDriftDivisor allows 100 ppm, so that a wrong wall clock costs at most 0.36 s an hour.
	claimedDriftDivisor = 10_000
	// minWallStep is the least change of the wall clock, beyond drift, that counts as a step.
	minWallStep = 100 * time.Millisecond
	// wallStepPeriod is the time over which a slew adds up to a step.
	wallStepPeriod = 5 * time.Minute
)

type driftCorrection struct {
	timer      clock.Timer
	measuredAt clock.Now
}

// measureDrift returns what the monotonic clock has gained on the wall clock, up to the elapsed time over divisor.
func measureDrift(since, now clock.Now, divisor time.Duration) time.Duration {
	limit := max(now.Mono-since.Mono, 0) / divisor
	return min(max(now.ToMono(since.Wall)-since.Mono, -limit), limit)
}

func (m *liveDecision) startDriftCorrection(now clock.Now) {
	m.drift.measuredAt, m.drift.timer.Fire = now, m.correctDrift
	m.engine.timers.Set(&m.drift.timer, now.Mono+driftInterval)
}

func (m *liveDecision) correctDrift(now clock.Now) {
	isLive := m.engine.live[m.record.Spec.ID] == m
	if !isLive && m.engine.retired[m.record.Spec.ID] != m && !slices.Contains(m.engine.watched, m) {
		return
	}
	drift := measureDrift(m.drift.measuredAt, now, claimedDriftDivisor)
	if m.member.CanCancel() {
		drift = measureDrift(m.drift.measuredAt, now, maxDriftDivisor)
	}
	if m.shiftTimers(drift); m.executedAt != 0 {
		m.executedAt += drift
	}
	if m.startDriftCorrection(now); isLive {
		m.advance(now)
	}
}

func (m *liveDecision) shiftTimers(delay time.Duration) {
	outside := &m.ageCheck.outside
	m.createdAt, outside.earliest, outside.latest = m.createdAt+delay, outside.earliest+delay, outside.latest+delay
}

// wallStepDetector finds the time since which the wall clock has kept to the monotonic one.
type wallStepDetector struct {
	steadySince time.Duration
	reference   clock.Now
}

func (d *wallStepDetector) observeClock(now clock.Now) {
	gain := now.ToMono(d.reference.Wall) - d.reference.Mono
	if (gain - measureDrift(d.reference, now, maxDriftDivisor)).Abs() > minWallStep {
		d.steadySince, d.reference = now.Mono, now
	} else if now.Mono-d.reference.Mono > wallStepPeriod {
		d.reference = now
	}
}
