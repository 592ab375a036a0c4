package clockoffset

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// While a virtual machine is paused, its monotonic clock may stop too. By wall clocks alone that looks
// like a step of all the peers' clocks, so the monotonic clocks are compared as well.

const (
	// maxIncrementGap is the longest time between two samples that count as showing the same pause.
	maxIncrementGap = 10 * time.Second
	// minDatingGain is the least gain between two samples of one peer that dates a pause.
	minDatingGain = 400 * time.Millisecond
	// maxEarlierPauseCount bounds Estimator.earlierPauses.
	maxEarlierPauseCount = 64
)

// Pause is a pause that provably began after Start.
type Pause struct{ Start, Duration time.Duration }

// compareMonotonicClocks adds to e.pausedTime what a peer's monotonic clock has provably gained since
// its last sample, which may be nil.
func (e *Estimator) compareMonotonicClocks(last, next *peerClock, lead epochRange) {
	minLead, maxLead := lead.low, lead.high
	limit := maxLead - e.pausedTime
	next.comparedSince, next.pace = next.sampledAt, pace{next.sampledAt, maxLead}
	if last != nil && last.hasMaxMonoLead {
		next.pace = last.pace.extend(next.sampledAt, next.sampledAt-last.sampledAt, minLead, maxLead)
		next.comparedSince = last.comparedSince
		limit = last.maxMonoLead + (next.sampledAt-last.sampledAt)/driftDivisor
	} else if last != nil {
		e.suspectedTime += e.confirmWallGain(next, next.own.low-last.own.high-(next.sampledAt-last.sampledAt)/driftDivisor)
	}
	if gain, isDismissed := e.confirmMonotonicGain(last, next, minLead-limit-e.pausedTime); isDismissed {
		limit = maxLead - e.pausedTime
	} else if gain > 0 {
		// Queued samples prove one pause in increments.
		if e.pauseShownAt == 0 || next.sampledAt > e.pauseShownAt+maxIncrementGap {
			e.earlierPauses = append(e.earlierPauses[max(len(e.earlierPauses)+1-maxEarlierPauseCount, 0):], e.getLatestPause())
			e.pauseStart, e.latestPauseStart, e.pausedTimeBefore = last.sentAt, 0, e.pausedTime
		}
		e.pauseStart, e.pauseShownAt = min(e.pauseStart, last.sentAt), next.sampledAt
		e.addPause(gain)
	}
	// This peer has not shared the pause, so it dates it even if another has proven it first.
	if last != nil && last.hasMaxMonoLead && next.unconfirmedSince == 0 && last.ownPausedTime-e.pausedTimeBefore <= minDatingGain && minLead-limit-last.ownPausedTime > minDatingGain {
		e.latestPauseStart = max(e.latestPauseStart, last.sentAt)
	}
	next.ownPausedTime = e.pausedTime
	next.maxMonoLead, next.hasMaxMonoLead = min(limit, maxLead-e.pausedTime), true
}

// addPause widens the earlier samples, which would otherwise confirm a clock that the pause has left behind. It does
// not shift them, because the peer that shows the pause may have a fast clock.
func (e *Estimator) addPause(duration time.Duration) {
	e.pausedTime += duration
	e.invalidateCache()
	for index := range e.peers {
		e.peers[index].own.high += duration
		e.peers[index].reference.high += duration
		e.peers[index].widening += duration
	}
}

// HasWidenedSampleOf reports whether a pause of this station has left the sample of peer wide enough to hide a wrong clock.
// Only the acknowledgement of a later frame replaces it, and an idle link has none for up to two keepalive periods.
func (e *Estimator) HasWidenedSampleOf(peer fleet.StationID) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	c := e.findPeer(peer.GetProcess())
	return c != nil && c.widening > minDatingGain
}

// takeReportedPause keeps a peer's report apart from e.pausedTime, which would otherwise feed back into itself. last may be nil.
func (e *Estimator) takeReportedPause(last, next *peerClock, pausedTime time.Duration) {
	next.pausedTime = pausedTime
	if last != nil && last.hasMaxMonoLead {
		e.reportedPausedTime += max(pausedTime-last.pausedTime, 0)
		next.undatedTime = last.undatedTime + max(pausedTime-last.pausedTime, 0)
	}
}

// GetReportedPausedTime returns the sum of the increases of the peers' GetPossiblePausedTime. The station may have shared those pauses.
func (e *Estimator) GetReportedPausedTime() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.reportedPausedTime
}

// GetMaxPeerStep returns the largest Sample.StepMillis, in either direction, that any peer has sent.
func (e *Estimator) GetMaxPeerStep() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.maxPeerStep
}

// ResetPeer says that peer may have restarted, which gives its monotonic clock a new origin.
func (e *Estimator) ResetPeer(peer fleet.StationID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	peer = peer.GetProcess()
	if c := cmp.Or(e.findPeer(peer), e.expired[peer]); c != nil {
		c.hasMaxMonoLead = false
	}
	delete(e.ackedSentAt, peer)
}

// GetPauseStart returns the monotonic time of the last sample before the latest proven pause.
func (e *Estimator) GetPauseStart() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return max(e.pauseStart, e.latestPauseStart)
}

func (e *Estimator) getLatestPause() Pause {
	return Pause{max(e.pauseStart, e.latestPauseStart), e.pausedTime - e.pausedTimeBefore}
}

// GetPossiblePausedTime returns the sum of the proven pauses, plus what peers' wall clocks have gained across their restarts.
// That is either a pause of this station or a step of theirs.
func (e *Estimator) GetPossiblePausedTime() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.pausedTime + e.suspectedTime
}

// GetWallLag returns how far the newest samples prove now.Wall to be behind, whether by a pause or a step.
func (e *Estimator) GetWallLag(now clock.Now) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.getWallLag(now)
}

func (e *Estimator) getWallLag(now clock.Now) time.Duration {
	quorum := e.getNewestQuorum()
	if len(quorum) == 0 {
		return 0
	}
	return max(min(quorum[0].reference.low, quorum[len(quorum)-1].reference.low)-getEpoch(now), 0)
}

// RecordAck takes that peer has acknowledged a frame of sentAt. It would have added a sample after a pause.
func (e *Estimator) RecordAck(peer fleet.StationID, sentAt time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	peer = peer.GetProcess()
	if e.ackedSentAt == nil {
		e.ackedSentAt = map[fleet.StationID]time.Duration{}
	}
	e.ackedSentAt[peer] = sentAt
}

// CanProvePause reports whether the samples would show a pause between start and end. GetLag misses one if every peer
// has restarted, or was first sampled, after it began.
func (e *Estimator) CanProvePause(start, end time.Duration) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.ContainsFunc(e.peers, func(c *peerClock) bool {
		return c.hasMaxMonoLead && c.comparedSince <= start && e.ackedSentAt[c.peer] >= end
	})
}

// ListStalePeers returns the peers that GetLag needs an acknowledgement from to show a pause before since: none if a quorum has given one.
func (e *Estimator) ListStalePeers(since time.Duration) (stale []fleet.StationID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	newestCount, freshWeight := len(e.getNewestQuorum()), 0
	for index := range e.peers {
		if c := e.peers[index]; e.ackedSentAt[c.peer] >= since {
			freshWeight += vote{hasQuorum: c.hasQuorum}.getWeight()
		} else if index < newestCount {
			stale = append(stale, c.peer)
		}
		if freshWeight >= quorumSize {
			return nil
		}
	}
	return stale
}

// getNewestQuorum returns the fewest of the newest samples that are a quorum, or else the only current one. A
// pause does not age the samples from before it, so they would outvote the first ones after it.
func (e *Estimator) getNewestQuorum() []*peerClock {
	e.sortNewestFirst()
	if len(e.peers) < quorumSize || e.peers[0].hasQuorum || e.peers[0].sampledAt-e.peers[quorumSize-1].sampledAt > sampleLifetime {
		return e.peers[:min(len(e.peers), 1)]
	}
	return e.peers[:quorumSize]
}
