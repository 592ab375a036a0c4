package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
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
	// recoveryTimer repeats the write of a disk that was last slow.
	recoveryTimer clock.Timer
}

func (e *Engine) startSyncProbe(now clock.Now) {
	e.syncProbe.recoveryTimer.Fire = e.repeatWrite
	if !e.self.CanBeMember() {
		return
	}
	e.syncProbe.delay, e.syncProbe.timer.Fire = firstSyncProbeDelay, e.probeSync
	e.timers.Set(&e.syncProbe.timer, now.Mono)
}

// recordSync takes in how long a sync took. A station that is refused for its slow disk has nothing else to write,
// so only a probe shows that the disk has recovered.
func (e *Engine) recordSync(now clock.Now, elapsed time.Duration) {
	e.network.RecordSync(elapsed)
	probeAt := clock.Never
	if delay, isNeeded := e.network.GetSyncProbeDelay(); isNeeded && e.self.CanBeMember() {
		probeAt = now.Mono + delay
	}
	e.timers.Set(&e.syncProbe.recoveryTimer, probeAt)
}

func (e *Engine) repeatWrite(clock.Now) {
	if !e.drain.isActive && !e.records.Writer.IsBusy() {
		e.records.Writer.DrainMark = decision.DrainCleared
	}
}

func (e *Engine) probeSync(now clock.Now) {
	p := &e.syncProbe
	if len(e.live) == 0 {
		e.repeatWrite(now)
	}
	e.timers.Set(&p.timer, now.Mono+p.delay)
	p.delay = min(2*p.delay, maxSyncProbeDelay)
}
