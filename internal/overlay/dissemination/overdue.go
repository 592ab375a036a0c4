package dissemination

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// A link is suspected only while a frame on it awaits an acknowledgement. A relay whose level has been
// acknowledged, or that waits for commit_at, has none, so it would not notice that a claim cannot reach it.

// getProbeAt returns when the relay next probes the stations that the level waits for, or clock.Never.
// The delay doubles, since a member with a stalled disk answers every probe.
func (r *relay) getProbeAt() time.Duration {
	if r.phase > phaseLevels || r.voted != r.all || r.isSettling || r.areLevelsAtHub() {
		return clock.Never
	}
	startedAt := max(r.progressAt, r.pacer.commitAt, r.releaseAt)
	return startedAt + max(clock.Scale(r.pacer.getPeriod(), overdueLevels), 2*(r.probedAt-startedAt))
}

// probeOverdue tests the links to the members and relays that have not reported the current level in time.
func (r *relay) probeOverdue(now clock.Now) {
	if now.Mono < r.getProbeAt() {
		return
	}
	r.probedAt = now.Mono
	for index := range (r.reachable &^ r.state.Seen).Indexes() {
		r.members[index].link.Probe(now)
	}
	for index := range r.peers {
		if e := &r.peers[index]; e.isUsable() && !e.isBehindRoot && !r.state.Seen.Covers(getScope(e.received)) {
			e.link.Probe(now)
		}
	}
}
