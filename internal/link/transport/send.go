package transport

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// transmit uses the link's transmit opportunity: it sends what is due and sets the next time.
func (l *Link) transmit(now clock.Now) {
	if l.pacer.isRemoved {
		return
	}
	t := l.transport
	if l.liveness.updateSuspicion(now.Mono) {
		t.emit(Event{Kind: EventReachability, Link: l})
	}
	isEstablished := t.sessions.IsEstablished(l.peer.ID)
	sendAt, spacing := l.updateSendAt(now.Mono, isEstablished)
	if sendAt <= now.Mono+earlySend {
		// A long silence may mean that the peer restarted and lost the session.
		isStale := l.liveness.isSuspected || l.liveness.needsHandshake || t.sessions.NeedsRekey(now.Mono, l.peer.ID)
		l.pacer.minGap, l.liveness.needsHandshake = l.getShortestGap(), false
		l.paths.source.selected = t.getExpectedSource(l)
		l.paths.source.chooseSource(now.Mono, l.liveness.isSuspected, l.HasSession())
		if !isEstablished || isStale && now.Mono-l.liveness.initiatedAt > initiationInterval {
			l.liveness.initiatedAt = now.Mono
			t.queueOnPaths(now.Mono, l, t.sessions.Initiate(now.Mono, l.peer.ID, t.arena), false)
		}
		ackDelay := 2 * l.pacer.minGap
		if isEstablished {
			ackDelay = l.sendFrame(now, spacing)
		} else {
			l.liveness.expectAck(now.Mono, 0, ackDelay)
		}
		if ackDelay != clock.Never && l.sharesStationOutage() {
			t.silentSince = min(t.silentSince, now.Mono+ackDelay)
		}
		if l.pacer.lastSentAt = now.Mono; l.isUnplanned() && !l.HasSession() && l.liveness.unansweredCount > 0 {
			l.liveness.turnAt = t.takeSilentTurn(now.Mono)
		}
		sendAt, spacing = l.updateSendAt(now.Mono, isEstablished)
	}
	if p, kind, dueAt := l.findPathProbe(now.Mono); dueAt <= now.Mono+earlySend {
		l.sendPathProbe(now.Mono, p, kind)
		*l.getSearchedAt() = now.Mono
		l.updatePaths(now.Mono)
	}
	_, _, pathProbeAt := l.findPathProbe(now.Mono)
	sendAt = min(sendAt, pathProbeAt)
	if suspicionAt := l.liveness.getSuspicionAt(); !l.liveness.isSuspected && suspicionAt > now.Mono {
		sendAt = min(sendAt, suspicionAt)
	}
	if l.hasBurstProbe() {
		spacing = maxProbeInterval // The links of a burst take turns, in what the other links leave.
	}
	t.scheduler.Schedule(&l.pacer.flow, max(sendAt, now.Mono+earlySend+1), min(spacing, maxProbeInterval))
}

// getShortestGap returns the least time between two frames, however short they are.
func (l *Link) getShortestGap() time.Duration {
	if l.hasBurstProbe() {
		return 0
	}
	return max(minSpacing, l.paths.active.roundTrip/maxFramesPerRoundTrip)
}

// updateSendAt returns when the link next has a reason to send, and the spacing that its values ask for.
func (l *Link) updateSendAt(now time.Duration, isEstablished bool) (sendAt, spacing time.Duration) {
	sendAt, spacing = l.outbox.sweepItems(now, l.ackedEnd, now >= l.liveness.overdueAt)
	if l.outbox.hasLeftOverItem && spacing != clock.Never && l.pacer.getIntervalScale(now) < scheduler.CongestedIntervalScale {
		// A first copy must go anyway, and a full frame has the least overhead.
		sendAt = min(sendAt, l.pacer.getSlot(2*l.pacer.minGap))
	}
	if m := l.outbox.chooseMessage(now); m != nil && l.outbox.isWindowOpen() {
		messageSpacing := l.pacer.getFirstSpacing(now, &m.demand)
		slot := l.pacer.getSlot(messageSpacing)
		if l.outbox.isLeftOver(m) {
			// The last frame had no room for the message. Admission has paced it by its DueAt.
			slot = l.pacer.getSlot(min(messageSpacing, 2*l.getShortestGap()))
		}
		sendAt, spacing = min(sendAt, max(m.demand.DueAt, slot)), min(spacing, messageSpacing)
	}
	if spacing != clock.Never {
		l.pacer.spacing = spacing
	}
	switch probeAt := l.getProbeAt(now); {
	case !isEstablished && l.liveness.overdueAt != clock.Never:
		// A handshake is a round trip, so it is repeated without waiting for the timeout.
		if l.liveness.unansweredCount == 0 && sendAt != clock.Never && l.pacer.redundancy.Probability > 0 {
			probeAt = min(probeAt, l.pacer.getSlot(max(l.pacer.getProbeSpacing(), l.paths.active.roundTrip/2)))
		}
		return probeAt, spacing
	case !isEstablished:
		return min(sendAt, max(probeAt, l.liveness.startAt)), spacing
	case l.liveness.isSuspected:
		return min(probeAt, l.ackAt), spacing
	case now > l.liveness.overdueAt:
		// Repeats back off once the peer has been silent for longer than most fades last. Where loss is
		// rare the cause is probably a queue, so they back off exponentially.
		silence := now - l.liveness.overdueAt - clock.Scale(l.pacer.redundancy.Fade, backoffFades)
		if l.pacer.redundancy.Probability >= rareLoss {
			silence /= 2 * probeBackoffDivisor
		}
		return min(max(sendAt, l.pacer.getSlot(silence)), probeAt, l.ackAt), spacing
	case l.role.NATRefresh > 0:
		return min(sendAt, probeAt, l.ackAt, l.pacer.lastSentAt+l.role.NATRefresh), spacing
	default:
		return min(sendAt, probeAt, l.ackAt), spacing
	}
}

// sendFrame returns how long the acknowledgement may be held back, or clock.Never if the frame needs none.
func (l *Link) sendFrame(now clock.Now, spacing time.Duration) (ackDelay time.Duration) {
	t := l.transport
	counter := t.sessions.GetNextCounter(l.peer.ID)
	frame := &t.sending
	frame.Reset()
	isProbe := l.getProbeAt(now.Mono) <= now.Mono+earlySend
	// A short acknowledgement is ambiguous after 256 frames, so a full one is requested well before.
	frame.AckNow = isProbe || l.outbox.isAckOverdue || now.Mono >= l.liveness.overdueAt || counter-l.ackedEnd >= 128
	if isProbe && l.liveness.measurementCount > 0 {
		l.liveness.measurementCount--
	}
	if l.hasBurstProbe() && l.paths.all[0].burst.recordProbe(now.Mono) {
		t.scheduler.EndBurst()
	}
	l.fillHeader(now, frame, counter)
	ackDelay = l.outbox.fillItems(now.Mono, frame, counter, spacing, t.plaintext, l.liveness.isSuspected)
	if frame.AckNow {
		ackDelay = 0
	}
	if ackDelay != clock.Never {
		frame.AckSoon = ackDelay == 0 || l.pacer.redundancy.Fade > 0
		if frame.AckSoon {
			ackDelay = 0
		}
		if ackDelay == 0 && l.role.MinKeepalive > 0 && l.HasSession() && l.liveness.overdueAt > now.Mono {
			l.paths.active.wakeup.startTrial(wakeupTrial{idleTime: l.getTimeWithoutFrames(now.Mono), sentAt: now.Mono, timeout: l.GetTimeout(), counter: counter, peerCounter: l.largest})
		}
		l.liveness.expectAck(now.Mono, counter, ackDelay)
	}
	l.outbox.isAckOverdue = false
	t.plaintext = frame.Append(t.plaintext[:0])
	l.paths.source.recordFrame(counter, l.liveness.isSuspected)
	wireBytes, paths := t.queueOnPaths(now.Mono, l, t.sessions.Encrypt(l.peer.ID, t.arena, t.plaintext), ackDelay != clock.Never)
	*l.getSentFrame(counter) = sentFrame{sentAt: now.Mono, wireBytes: uint16(wireBytes), paths: paths, hasClock: frame.HasClock, isQuiet: t.scheduler.GetUtilization() < quietUtilization}
	t.lastFrames = append(t.lastFrames, l.getSentFrame(counter))
	return ackDelay
}

func (l *Link) fillHeader(now clock.Now, frame *wire.Frame, counter uint64) {
	t := l.transport
	if l.role.HasAdvert {
		advert, version := t.host.GetAdvert(l)
		if version != l.advertVersion {
			l.advertVersion, l.advertCarriers, l.isAdvertPending, l.advertAt = version, carrierSet{}, true, 0
		}
		if l.isAdvertPending && (frame.AckNow || now.Mono >= l.advertAt-advertPeriod+l.GetTimeout()) || now.Mono >= l.advertAt {
			frame.Advert, l.advertAt = advert, now.Mono+advertPeriod
			l.advertCarriers.add(counter)
		}
	}
	frame.HasAck = l.arrived != 0
	if !frame.HasAck {
		l.ackAt = clock.Never
		return
	}
	delay := min(now.Mono-l.largestAt, wire.MaxAckDelay)
	frame.Ack = wire.Ack{Largest: l.largest, Earlier: uint32(l.arrived >> 1), Delay: delay, HostDelay: l.largestHostDelay}
	// Claims and executions depend on a current sample, so one is repeated until it is acknowledged.
	isClockObsolete := l.ackedClockSentAt < max(l.clockNeededSince, t.clocks.GetChangeTime(now))
	// A paused peer finds the unanswered frames in its socket, and reads them before it executes.
	frame.HasClock = (isClockObsolete || now.Mono >= l.clockAt || l.GetUnansweredTime(now.Mono) > clockSilence && l.peer.CanBeMember()) && delay < wire.MaxAckDelay
	frame.NeedsClock = !frame.HasClock && (l.hasWidenedSample || t.self.CanBeMember() && !l.peer.IsCentre && t.clocks.TakeSampleRequest(now.Mono, l.GetTimeout()))
	frame.IsFullAck = l.needsFullAck || frame.HasClock || l.unackedCount > wire.ShortAckWidth || l.shortAckCount >= fullAckPeriod-1
	l.shortAckCount++
	if frame.IsFullAck {
		l.shortAckCount, frame.Ack.Load = 0, wire.Load{IntervalScale: l.pacer.getOwnIntervalScale(now.Mono), BusyShare: t.host.GetBusyShare()}
	}
	if frame.HasClock {
		frame.Clock, l.clockAt = t.clocks.MakeSample(now), now.Mono+clockPeriod
	}
	frame.Paths = l.paths.takeReport(frame.IsFullAck)
	l.ackAt, l.unackedCount, l.needsFullAck = clock.Never, 0, false
}
