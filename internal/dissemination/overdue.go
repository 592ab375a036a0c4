package dissemination

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
)

// A link is suspected only while a frame on it awaits an acknowledgement. A relay whose level has been
// acknowledged, or that waits for commit_at, has none, so it would not notice that a claim cannot reach it.

// getProbeAt returns when the relay next probes the stations that the level waits for, or clock.Never.
// The delay doubles, since a member with a stalled disk answers every probe.
func (x *exchange) getProbeAt() time.Duration {
	if x.key.isDirect || x.phase > phaseLevels || x.voted != x.all || x.isSettling || x.areLevelsDirect() {
		return clock.Never
	}
	startedAt := max(x.progressAt, x.pacer.commitAt, x.releaseAt)
	return startedAt + max(clock.Scale(x.pacer.getPeriod(), overdueLevels), 2*(x.probedAt-startedAt))
}

// probeOverdue tests the links to the members and relays that have not reported the current level in time.
func (x *exchange) probeOverdue(now clock.Now) {
	if now.Mono < x.getProbeAt() {
		return
	}
	x.probedAt = now.Mono
	for index := range (x.reachable &^ x.state.Seen).Indexes() {
		x.members[index].link.Probe(now)
	}
	for index := range x.peers {
		if e := &x.peers[index]; e.isUsable() && !e.isBehindRoot && !x.state.Seen.Covers(getScope(e.received)) {
			e.link.Probe(now)
		}
	}
}
