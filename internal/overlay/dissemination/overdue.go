package dissemination

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// A link is suspected only while a frame on it awaits an acknowledgement. A relay whose level has been
// acknowledged, or that waits for commit_at, has none, so it would not notice that a claim cannot reach it.

// getProbeAt returns when the relay next probes the stations that the level waits for, or clock.Never.
// The delay doubles, since a member with a stalled disk answers every probe.
func (f *failover) getProbeAt() time.Duration {
	r := f.relay
	if r.phase > phaseLevels || r.voted != r.all || r.isSettling || r.areLevelsAtHub() {
		return clock.Never
	}
	startedAt := max(r.progressAt, r.pacer.commitAt, r.releaseAt)
	return startedAt + max(clock.Scale(r.pacer.getPeriod(), overdueLevels), 2*(f.probedAt-startedAt))
}

// probeOverdue tests the links to the members and relays that have not reported the current level in time.
func (f *failover) probeOverdue(now clock.Now) {
	r := f.relay
	if now.Mono < f.getProbeAt() {
		return
	}
	f.probedAt = now.Mono
	for index := range (r.members.reachable &^ r.state.Seen).Indexes() {
		r.members.edges[index].link.Probe(now)
	}
	for _, e := range r.peers {
		if e.isUsable() && !e.isBehindRoot && !r.state.Seen.Covers(getScope(e.received)) {
			e.link.Probe(now)
		}
	}
}
