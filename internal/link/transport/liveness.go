package transport

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// liveness tracks whether the peer answers on any path, and when it must be probed.
type liveness struct {
	pacer *pacer
	// silentSince is the send time of the first frame since the last acknowledgement that needs one,
	// and overdueAt is when that is late.
	silentSince, overdueAt time.Duration
	// lastNeedsAck is the counter of the last such frame, and lastAckDelay its allowance.
	lastNeedsAck uint64
	lastAckDelay time.Duration
	// unansweredCount frames have asked for an acknowledgement since overdueAt.
	unansweredCount int
	isSuspected     bool
	needsHandshake  bool
	heardAt         time.Duration
	returnedAt      time.Duration
	initiatedAt     time.Duration
	// The link probes until probeUntil, unless a frame from probeCounter on is acknowledged.
	// startAt delays its first handshake.
	probeUntil, startAt time.Duration
	probeCounter        uint64
	// turnAt is the result of takeSilentTurn, or zero once the peer has answered.
	turnAt time.Duration
	// measurementCount is the number of frames left to send for the first estimates. They go alone until
	// delaySampleTarget round trips are measured.
	measurementCount, delaySampleTarget int
}

// IsReachable is false for a nil link, and while the peer is suspected: it has acknowledged nothing
// for longer than loss and fades explain. That covers a cut in either direction.
func (l *Link) IsReachable() bool { return l != nil && !l.liveness.isSuspected }

// IsSteady reports whether the peer is reachable, and has not only just returned. When a tower comes
// back its links recover one by one, and for a moment a member is heard while its relay is not.
func (l *Link) IsSteady(now time.Duration) bool {
	return l.IsReachable() && now-l.liveness.returnedAt > 2*maxProbeInterval
}

// GetSilence returns the time since the peer's last frame, which is zero on the link to the station itself.
func (l *Link) GetSilence(now time.Duration) time.Duration {
	if l.isLoopback() {
		return 0
	}
	return now - l.liveness.heardAt
}

// GetUnansweredTime returns for how long the peer has left frames unacknowledged, or zero.
func (l *Link) GetUnansweredTime(now time.Duration) time.Duration {
	return max(now-l.liveness.silentSince, 0)
}

// GetIdleTime returns the time since the last frame to the peer.
func (l *Link) GetIdleTime(now time.Duration) time.Duration { return now - l.pacer.lastSentAt }

// VerifySession adds a handshake to the next frame, if the peer may have restarted since it was last heard. Without
// a keepalive, only a timeout would show that it has lost the session.
func (l *Link) VerifySession(now time.Duration) {
	l.liveness.needsHandshake = l.liveness.needsHandshake || l.role.Keepalive == 0 && l.GetSilence(now) > max(initiationInterval, 2*l.GetTimeout()) && l.liveness.overdueAt == clock.Never
}

// HasAckedSince reports whether the peer has acknowledged a frame that was sent at or after since.
func (l *Link) HasAckedSince(since time.Duration) bool { return l.ackedSentAt >= since }

// HasSession reports whether a frame can be sent without a handshake.
func (l *Link) HasSession() bool { return l.isLoopback() || l.arrived != 0 }

// Probe sets up a session, or tests the peer, unless it has just been heard.
func (l *Link) Probe(now clock.Now) {
	if l != nil && !l.isLoopback() && (l.liveness.isSuspected || now.Mono-l.liveness.heardAt > l.GetTimeout()) {
		l.Announce(now)
	}
}

// Announce sends frames until the peer acknowledges one, which then has the current advert.
func (l *Link) Announce(now clock.Now) {
	l.liveness.probeUntil, l.liveness.probeCounter = now.Mono+probeLifetime, l.transport.sessions.GetNextCounter(l.peer.ID)
	l.pacer.wakeBy(now.Mono, l.paths.active.roundTrip)
}

// DelayStart postpones the link's first handshake, so that stations that start together are staggered.
func (l *Link) DelayStart(until time.Duration) { l.liveness.startAt = until }

// Measure sends frameCount probes: up to half alone, for the delay, and the others close
// together, for the length of fades.
func (l *Link) Measure(now clock.Now, frameCount int) {
	l.liveness.measurementCount, l.liveness.delaySampleTarget = frameCount, max(measurementDelaySamples, frameCount/2-measurementDelaySamples)
	l.pacer.wakeBy(now.Mono, l.paths.active.roundTrip)
}

// IsMeasuring reports whether probes of Measure remain.
func (l *Link) IsMeasuring() bool { return l.liveness.measurementCount > 0 && !l.liveness.isSuspected }

func (v *liveness) getMeasurementSpacing() time.Duration {
	path := v.pacer.paths.active
	if path.undisturbedCount < v.delaySampleTarget {
		return max(v.pacer.getProbeSpacing(), path.getReorderTime(), path.roundTrip/2)
	}
	return max(v.pacer.getProbeSpacing(), path.roundTrip/8)
}

// getSuspicionAt returns when the silent peer becomes suspected, if enough probes go unanswered.
func (v *liveness) getSuspicionAt() time.Duration {
	if v.overdueAt == clock.Never {
		return clock.Never
	}
	return v.overdueAt + max(minSuspicionTime, v.pacer.paths.active.getTimeout(), min(v.pacer.paths.getFailoverTime(), maxFailoverWait)) + 2*v.pacer.getProbeSpacing() + clock.Scale(v.pacer.redundancy.Fade, suspicionAssurance)
}

// getProbeCount returns how many probes in a row loss alone cannot plausibly leave unanswered.
func (v *liveness) getProbeCount() int {
	// The queue of a relay that was last full drops probes too. Where loss is rare, suspecting it would
	// let decisions skip its admission and break its guarantees.
	if v.pacer.redundancy.Probability < rareLoss && v.pacer.load.IntervalScale >= 1 && v.pacer.wiredEndCount < 2 {
		return countUnlikelyLosses(0.5)
	}
	return countUnlikelyLosses(v.pacer.redundancy.Probability)
}

// countUnlikelyLosses returns how many round trips in a row are implausible to fail at the given loss.
func countUnlikelyLosses(loss float64) int {
	loss = min(max(loss, coldLoss), 0.5)
	return int(suspicionAssurance / -math.Log(loss*(2-loss)))
}

// updateSuspicion reports whether the peer has just become suspected.
func (v *liveness) updateSuspicion(now time.Duration) (hasChanged bool) {
	hasChanged = !v.isSuspected && now >= v.getSuspicionAt() && v.unansweredCount > v.getProbeCount()
	v.isSuspected = v.isSuspected || hasChanged
	return hasChanged
}

// getProbeAt returns when the link must next ask for an acknowledgement, with or without values.
func (l *Link) getProbeAt(now time.Duration) time.Duration {
	v, pacer := &l.liveness, &l.pacer
	if l.hasBurstProbe() {
		return pacer.getSlot(0)
	}
	isNeeded := l.outbox.hasNeededItem(now) || l.outbox.peekMessage(now) != nil || now < v.probeUntil || v.isSuspected && l.openCount > 0
	probeAt := clock.Never
	switch {
	case v.overdueAt != clock.Never && (isNeeded || l.role.Keepalive > 0 || !v.isSuspected):
		spacing := max(pacer.getProbeSpacing(), min((now-v.silentSince)/probeBackoffDivisor, maxProbeInterval))
		if !isNeeded && v.isSuspected {
			spacing = max(spacing, min((now-v.silentSince)/2, max(idleProbeInterval, l.role.Keepalive)))
		}
		probeAt = max(v.overdueAt, pacer.getSlot(spacing), v.turnAt)
	case now < v.probeUntil:
		probeAt = pacer.getSlot(pacer.getProbeSpacing())
	case l.role.Keepalive > 0:
		keepalive := l.paths.active.wakeup.getKeepalive(&l.role, l.openCount > 0)
		probeAt = max(min(v.heardAt, pacer.lastSentAt)+keepalive, pacer.getSlot(keepalive/2), v.startAt)
	}
	if l.IsMeasuring() {
		probeAt = min(probeAt, pacer.getSlot(v.getMeasurementSpacing()))
	}
	return probeAt
}

// isUnplanned reports whether the link is silent, has no role, and leads from a member of a cell to another field station. No ledger counts
// its handshakes and probes. A relay's scheduler does, and its failovers need them.
func (l *Link) isUnplanned() bool {
	t := l.transport
	return l.isSilent() && l.role.Keepalive == 0 && l.peer.CanBeMember() && t.self.CanBeMember() && t.pacing.homeRelay != nil
}

// isDeferrable is false under loss, where guarantees are rare and a failover is worth as much as a level.
func (l *Link) isDeferrable() bool {
	return l.isUnplanned() && l.pacer.redundancy.Probability < rareLoss
}

// takeSilentTurn follows a repeated first handshake on a link that isUnplanned, and returns the earliest time of the next. All such links
// share a fifth of the station's link, however many stations of a dark tower a decision names.
func (t *Transport) takeSilentTurn(now time.Duration) time.Duration {
	t.silentTurnAt = max(t.silentTurnAt, now) + t.self.Link.GetSendTime(silentTurnBytes)
	return t.silentTurnAt
}

// expectAck records a frame that the peer must acknowledge within ackDelay of its arrival.
func (v *liveness) expectAck(now time.Duration, counter uint64, ackDelay time.Duration) {
	if now >= v.overdueAt {
		v.unansweredCount++
	}
	v.silentSince, v.overdueAt = min(v.silentSince, now), min(v.overdueAt, now+v.pacer.paths.active.getTimeout()+ackDelay)
	v.lastNeedsAck, v.lastAckDelay = counter, ackDelay
}

// sharesStationOutage is false for a cell node's links outside its tower, which go on while that tower is dark.
func (l *Link) sharesStationOutage() bool { return l.role.IsInCell || !l.transport.self.ID.IsCell() }

// confirm takes an acknowledgement of a new frame, and reports whether that ends a suspicion. hasUnackedItem means that an item has been sent and is still pending.
func (v *liveness) confirm(now time.Duration, largest uint64, hasUnackedItem bool) (hasChanged bool) {
	v.silentSince, v.overdueAt, v.unansweredCount = clock.Never, clock.Never, 0
	if largest >= v.probeCounter {
		v.probeUntil = 0
	}
	if largest < v.lastNeedsAck && hasUnackedItem {
		v.silentSince, v.overdueAt = now, now+v.pacer.paths.active.getTimeout()+v.lastAckDelay
	}
	if hasChanged = v.isSuspected; hasChanged {
		v.isSuspected, v.returnedAt = false, now
		v.pacer.wakeBy(now, v.pacer.spacing)
	}
	return hasChanged
}

func (l *Link) confirmAlive(now time.Duration, largest uint64) {
	l.liveness.turnAt = 0
	if l.liveness.confirm(now, largest, l.outbox.hasUnackedItem()) {
		l.transport.emit(Event{Kind: EventReachability, Link: l})
	}
}

// minSilentLinkCount links fade independently, so that their silence at once shows an outage of the tower.
const minSilentLinkCount = 4

// IsCellSilent reports whether a wired relay's tower seems dark: several members are overdue, and none has been heard
// for a timeout. In fades that shows seconds before any one link is suspected.
func (t *Transport) IsCellSilent(now time.Duration) bool {
	if !t.self.RelayOnly {
		return false // A fade of a field relay's own link silences its cell too.
	}
	overdueCount := 0
	for _, l := range t.links {
		switch {
		case !l.role.IsInCell:
		case l.GetSilence(now) < l.GetTimeout():
			return false
		case now >= l.liveness.overdueAt && !l.liveness.isSuspected:
			overdueCount++
		}
	}
	return overdueCount >= minSilentLinkCount
}

// isTowerUnanswered reports whether minSilentLinkCount members of a wired relay have stopped answering since it last heard any.
func (t *Transport) isTowerUnanswered(now time.Duration) bool {
	silentCount := 0
	for _, l := range t.links {
		if l.role.IsInCell && now >= l.liveness.overdueAt && l.liveness.silentSince >= t.silentSince-l.GetTimeout() {
			silentCount++
		}
	}
	return t.self.ID.IsCell() && silentCount >= minSilentLinkCount
}
