package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
)

// Plans need the time of a sync before the first decision. An idle station therefore repeats a write
// that changes nothing, at intervals that double from firstSyncProbeDelay to maxSyncProbeDelay.
const (
	firstSyncProbeDelay = 50 * time.Millisecond
	maxSyncProbeDelay   = 10 * time.Minute
)

type syncProbe struct {
	delay time.Duration
	timer clock.Timer
}

func (e *Engine) startSyncProbe(now clock.Now) {
	if !e.self.CanBeMember() {
		return
	}
	e.syncProbe.delay, e.syncProbe.timer.Fire = firstSyncProbeDelay, e.probeSync
	e.timers.Set(&e.syncProbe.timer, now.Mono)
}

func (e *Engine) probeSync(now clock.Now) {
	p, w := &e.syncProbe, &e.writer
	if !e.drain.isActive && !w.isOutstanding && len(e.live) == 0 {
		w.drainMark = decision.DrainCleared
	}
	e.timers.Set(&p.timer, now.Mono+p.delay)
	p.delay = min(2*p.delay, maxSyncProbeDelay)
}
