package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/live"
	"github.com/pelham-grid/gonogo/internal/station/node"
)

// Plans need the time of a sync before the first decision. An idle station therefore repeats a write
// that changes nothing, at intervals that double from firstSyncProbeDelay to maxSyncProbeDelay.
const (
	firstSyncProbeDelay = 50 * time.Millisecond
	maxSyncProbeDelay   = 10 * time.Minute
)

type syncProbe struct {
	node  *node.Node
	live  *live.Set
	delay time.Duration
	timer clock.Timer
	// recoveryTimer repeats the write of a disk that was last slow.
	recoveryTimer clock.Timer
}

func (p *syncProbe) start(now clock.Now) {
	p.recoveryTimer.Fire = p.repeatWrite
	if !p.node.Self.CanBeMember() {
		return
	}
	p.delay, p.timer.Fire = firstSyncProbeDelay, p.probeSync
	p.node.Timers.Set(&p.timer, now.Mono)
}

// recordSync takes in how long a sync took. A station that is refused for its slow disk has nothing else to write,
// so only a probe shows that the disk has recovered.
func (p *syncProbe) recordSync(now clock.Now, elapsed time.Duration) {
	p.node.Network.RecordSync(elapsed)
	probeAt := clock.Never
	if delay, isNeeded := p.node.Network.GetSyncProbeDelay(); isNeeded && p.node.Self.CanBeMember() {
		probeAt = now.Mono + delay
	}
	p.node.Timers.Set(&p.recoveryTimer, probeAt)
}

func (p *syncProbe) repeatWrite(clock.Now) {
	if !p.node.IsDraining && !p.node.Records.Writer.IsBusy() {
		p.node.Records.Writer.DrainMark = decision.DrainCleared
	}
}

func (p *syncProbe) probeSync(now clock.Now) {
	if p.live.Len() == 0 {
		p.repeatWrite(now)
	}
	p.node.Timers.Set(&p.timer, now.Mono+p.delay)
	p.delay = min(2*p.delay, maxSyncProbeDelay)
}
