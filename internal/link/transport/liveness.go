package transport

import (
	"cmp"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// liveness tracks whether the peer answers.
type liveness struct {
	// silentSince is the send time of the first frame since the last acknowledgement that needs one,
	// and overdueAt is when that is late.
	silentSince, overdueAt time.Duration
	// longSilence is the current silence as of the last call of measureLongFades, if it counts as a fade.
	longSilence silenceSum
	// lastNeedsAck is the counter of the last such frame, and lastAckDelay its allowance.
	lastNeedsAck uint64
	lastAckDelay time.Duration
	// isAckOverdue means that a value has timed out, so the next frame asks for an acknowledgement.
	isAckOverdue bool
	// unansweredCount frames have asked for an acknowledgement since overdueAt.
	unansweredCount int
	isSuspected     bool
	needsHandshake  bool
	heardAt         time.Duration
	returnedAt      time.Duration
	initiatedAt     time.Duration
	// hasRestarted means that the peer has lost its session since measureLongFades last found it answering.
	hasRestarted bool
	// The link probes until probeUntil, unless a frame from probeCounter on is acknowledged.
	// startAt delays its first handshake.
	probeUntil, startAt time.Duration
	probeCounter        uint64
	// measurementCount is the number of frames left to send for the first estimates. They go alone until
	// delaySampleTarget round trips are measured.
	measurementCount, delaySampleTarget int
}

// IsReachable is false for a nil link, and while the peer is suspected: it has acknowledged nothing
// for longer than loss and fades explain. That covers a cut in either direction.
func (l *Link) IsReachable() bool { return l != nil && !l.isSuspected }

// IsSteady reports whether the peer is reachable, and has not only just returned. When a tower comes
// back its links recover one by one, and for a moment a member is heard while its relay is not.
func (l *Link) IsSteady(now time.Duration) bool {
	return l.IsReachable() && now-l.returnedAt > 2*maxProbeInterval
}

// GetSilence returns the time since the peer's last frame, which is zero on the link to the station itself.
func (l *Link) GetSilence(now time.Duration) time.Duration {
	if l.isLoopback() {
		return 0
	}
	return now - l.heardAt
}

// GetUnansweredTime returns for how long the peer has left frames unacknowledged, or zero.
func (l *Link) GetUnansweredTime(now time.Duration) time.Duration { return max(now-l.silentSince, 0) }

// GetIdleTime returns the time since the last frame to the peer.
func (l *Link) GetIdleTime(now time.Duration) time.Duration { return now - l.lastSentAt }

// VerifySession adds a handshake to the next frame, if the peer may have restarted since it was last heard. Without
// a keepalive, only a timeout would show that it has lost the session.
func (l *Link) VerifySession(now time.Duration) {
	l.needsHandshake = l.needsHandshake || l.role.Keepalive == 0 && l.GetSilence(now) > max(initiationInterval, 2*l.path.getTimeout()) && l.overdueAt == clock.Never
}

// HasAckedSince reports whether the peer has acknowledged a frame that was sent at or after since.
func (l *Link) HasAckedSince(since time.Duration) bool { return l.ackedSentAt >= since }

// HasSession reports whether a frame can be sent without a handshake.
func (l *Link) HasSession() bool { return l.isLoopback() || l.arrived != 0 }

// Probe sets up a session, or tests the peer, unless it has just been heard.
func (l *Link) Probe(now clock.Now) {
	if l != nil && !l.isLoopback() && (l.isSuspected || now.Mono-l.heardAt > l.path.getTimeout()) {
		l.Announce(now)
	}
}

// Announce sends frames until the peer acknowledges one, which then has the current advert.
func (l *Link) Announce(now clock.Now) {
	l.probeUntil, l.probeCounter = now.Mono+probeLifetime, l.transport.sessions.GetNextCounter(l.peer.ID)
	l.wakeBy(now.Mono, l.path.roundTrip)
}

// DelayStart postpones the link's first handshake, so that stations that start together are staggered.
func (l *Link) DelayStart(until time.Duration) { l.startAt = until }

// Measure sends frameCount probes: up to half alone, for the delay, and the others close
// together, for the length of fades.
func (l *Link) Measure(now clock.Now, frameCount int) {
	l.measurementCount, l.delaySampleTarget = frameCount, max(measurementDelaySamples, frameCount/2-measurementDelaySamples)
	l.wakeBy(now.Mono, l.path.roundTrip)
}

// IsMeasuring reports whether probes of Measure remain.
func (l *Link) IsMeasuring() bool { return l.measurementCount > 0 && !l.isSuspected }

func (l *Link) getMeasurementSpacing() time.Duration {
	if l.path.undisturbedCount < l.delaySampleTarget {
		return max(l.getProbeSpacing(), l.path.getReorderTime(), l.path.roundTrip/2)
	}
	return max(l.getProbeSpacing(), l.path.roundTrip/8)
}

// getProbeSpacing keeps probes and handshakes within the rate of the link's values. Congestion causes
// timeouts too, and must not be answered with more traffic.
func (l *Link) getProbeSpacing() time.Duration {
	if l.countWiredEnds() == 2 {
		return wiredProbeSpacing
	}
	return max(cmp.Or(l.role.ProbeSpacing, l.transport.probeSpacing), min(l.spacing, maxProbeInterval))
}

// SetProbeSpacing sets Role.ProbeSpacing for the links that have none.
func (t *Transport) SetProbeSpacing(spacing time.Duration) { t.probeSpacing = spacing }

// getSuspicionAt returns when the silent peer becomes suspected, if enough probes go unanswered.
func (l *Link) getSuspicionAt() time.Duration {
	if l.overdueAt == clock.Never {
		return clock.Never
	}
	return l.overdueAt + max(minSuspicionTime, l.path.getTimeout()) + 2*l.getProbeSpacing() + clock.Scale(l.getRedundancy().Fade, suspicionAssurance)
}

// getProbeCount returns how many probes in a row loss alone cannot plausibly leave unanswered.
func (l *Link) getProbeCount() int {
	// The queue of a relay that was last full drops probes too. Where loss is rare, suspecting it would
	// let decisions skip its admission and break its guarantees.
	if l.getRedundancy().Probability < rareLoss && l.load.IntervalScale >= 1 && l.countWiredEnds() < 2 {
		return countUnlikelyLosses(0.5)
	}
	return countUnlikelyLosses(l.getRedundancy().Probability)
}

// countUnlikelyLosses returns how many round trips in a row are implausible to fail at the given loss.
func countUnlikelyLosses(loss float64) int {
	loss = min(max(loss, coldLoss), 0.5)
	return int(suspicionAssurance / -math.Log(loss*(2-loss)))
}

func (l *Link) checkSuspicion(now time.Duration) {
	if !l.isSuspected && now >= l.getSuspicionAt() && l.unansweredCount > l.getProbeCount() {
		l.isSuspected = true
		l.transport.emit(Event{Kind: EventReachability, Link: l})
	}
}

// isNeeded reports whether anything waits for the peer.
func (l *Link) isNeeded(now time.Duration) bool {
	return len(l.items) > 0 || l.outbox.peekMessage(now) != nil || now < l.probeUntil || l.isSuspected && l.openCount > 0
}

// getProbeAt returns when the link must next ask for an acknowledgement, with or without values.
func (l *Link) getProbeAt(now time.Duration) time.Duration {
	if l.hasBurstProbe() {
		return l.getSlot(0)
	}
	isNeeded := l.isNeeded(now)
	probeAt := clock.Never
	switch {
	case l.overdueAt != clock.Never && (isNeeded || l.role.Keepalive > 0 || !l.isSuspected):
		spacing := max(l.getProbeSpacing(), min((now-l.silentSince)/probeBackoffDivisor, maxProbeInterval))
		if !isNeeded && l.isSuspected {
			spacing = max(spacing, min((now-l.silentSince)/2, max(idleProbeInterval, l.role.Keepalive)))
		}
		probeAt = max(l.overdueAt, l.getSlot(spacing))
	case now < l.probeUntil:
		probeAt = l.getSlot(l.getProbeSpacing())
	case l.role.Keepalive > 0:
		keepalive := l.getKeepalive(now)
		probeAt = max(min(l.heardAt, l.lastSentAt)+keepalive, l.getSlot(keepalive/2), l.startAt)
	}
	if l.IsMeasuring() {
		probeAt = min(probeAt, l.getSlot(l.getMeasurementSpacing()))
	}
	return probeAt
}

// expectAck records a frame that the peer must acknowledge within ackDelay of its arrival.
func (l *Link) expectAck(now time.Duration, counter uint64, ackDelay time.Duration) {
	if now >= l.overdueAt {
		l.unansweredCount++
	}
	l.silentSince, l.overdueAt = min(l.silentSince, now), min(l.overdueAt, now+l.path.getTimeout()+ackDelay)
	l.lastNeedsAck, l.lastAckDelay = counter, ackDelay
	if l.sharesStationOutage() {
		l.transport.silentSince = min(l.transport.silentSince, now+ackDelay)
	}
}

// sharesStationOutage is false for a cell node's links outside its tower, which go on while that tower is dark.
func (l *Link) sharesStationOutage() bool { return l.role.IsInCell || !l.transport.self.ID.IsCell() }

// confirmAlive takes an acknowledgement of a new frame.
func (l *Link) confirmAlive(now time.Duration, largest uint64) {
	l.silentSince, l.overdueAt, l.unansweredCount = clock.Never, clock.Never, 0
	if largest >= l.probeCounter {
		l.probeUntil = 0
	}
	if largest < l.lastNeedsAck && hasUnackedItem(l.items) {
		l.silentSince, l.overdueAt = now, now+l.path.getTimeout()+l.lastAckDelay
	}
	if l.isSuspected {
		l.isSuspected, l.returnedAt = false, now
		l.transport.emit(Event{Kind: EventReachability, Link: l})
		l.wakeBy(now, l.spacing)
	}
}

func hasUnackedItem(items []*item) bool {
	for _, it := range items {
		if it.isPending && it.carriers.bits != 0 {
			return true
		}
	}
	return false
}
