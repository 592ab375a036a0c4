package link

import (
	"net/netip"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/session"
	"github.com/pelham-grid/gonogo/internal/wire"
)

const (
	// MinInterval is the shortest time between two frames of a link.
	MinInterval = 4 * time.Millisecond
	// controlInterval paces a link that has no stream.
	controlInterval = 40 * time.Millisecond
	// overdueInterval caps the interval once a timeout has passed, so that a slow link resumes
	// promptly after a fade and is not suspected for a few unlucky frames.
	overdueInterval = 50 * time.Millisecond
	// maxProbeInterval is the time between probes of a peer that stays silent.
	maxProbeInterval = 600 * time.Millisecond
	// initiationInterval is the time between handshakes with a silent peer that may have restarted.
	initiationInterval = time.Second
	// keepaliveInterval is how long a link with open streams goes without testing its peer.
	keepaliveInterval = 700 * time.Millisecond
	// minSuspectTime is the least silence after which a peer counts as unreachable.
	minSuspectTime = 1200 * time.Millisecond
	// relaxedInterval is the interval above which an offer is sent once and not twice.
	relaxedInterval = 28 * time.Millisecond

	// Links without streams share backgroundRate bytes per second, and may save it up for backgroundBurst.
	backgroundRate     = 4000
	backgroundBurst    = time.Second
	measuringPeerCount = 64
	// backgroundProbeInterval is long because every relay around a dark tower probes all its stations.
	backgroundProbeInterval = 3 * time.Second

	advertInterval = 250 * time.Millisecond
	clockInterval  = 4 * time.Second
	// clockCopyCount frames in a row carry the clock, since only one that gives a round-trip sample counts.
	clockCopyCount = 3

	// busyOfferBytes limits the offers in one frame of a busy relay. The backlog after an outage
	// would otherwise fill every frame, and each level would wait for many long frames.
	busyOfferBytes = 100

	maxBodyBytes = session.MaxDatagramBytes - session.Overhead - wire.MaxHeaderBytes
)

// getSlot returns the earliest time of the next frame at the given interval.
func (l *Link) getSlot(interval time.Duration) time.Duration {
	return l.lastSentAt + max(l.path.stretchInterval(interval), l.lastSendTime, MinInterval)
}

// getAckDelay returns how long an acknowledgement waits for a frame to travel in.
func (l *Link) getAckDelay() time.Duration { return l.path.roundTrip / 2 }

// getOverdueInterval yields to the relays' floor, since congestion causes timeouts too.
func (l *Link) getOverdueInterval() time.Duration { return max(overdueInterval, l.floorInterval) }

func (l *Link) getTimeout() time.Duration {
	// Under a relay's floor the acknowledgement waits for the peer's next frame, or the one after.
	return l.path.roundTrip + max(l.getAckDelay(), 2*l.floorInterval) + 3*l.path.deviation
}

func (l *Link) getSuspectTime() time.Duration {
	return max(minSuspectTime, 4*l.getTimeout()) + 8*l.transport.usage.getFade()
}

// getDueAt returns when s wants its next transmission. A value is sent copyCount times at once,
// then, after a timeout, in every frame. An offer waits for a timeout between rounds.
func (s *Stream) getDueAt(copyCount int, timeout time.Duration) time.Duration {
	switch {
	case !s.hasLargeBinding():
		if s.isOverdue {
			return 0
		}
		if s.update.Kind == wire.UpdateNone {
			copyCount = 1 // The first value repeats the binding, and nothing waits for it until then.
		}
	case s.isOverdue || s.interval <= relaxedInterval:
		copyCount = (copyCount + 1) / 2
	default:
		copyCount = 1
	}
	if s.copyCount < copyCount {
		return 0
	}
	return s.lastSentAt + timeout
}

// getStreamSendAt returns when the next frame for the queued streams is due.
func (l *Link) getStreamSendAt(now time.Duration) time.Duration {
	copyCount, timeout := l.window.loss.getCopyCount(), l.getTimeout()
	dueAt, interval := clock.Never, clock.Never
	for _, s := range l.queued {
		if !s.isClosed {
			dueAt, interval = min(dueAt, s.getDueAt(copyCount, timeout)), min(interval, s.interval)
		}
	}
	if dueAt == clock.Never {
		return clock.Never
	}
	// A stream's interval dates from its last value, and the floor may have risen since.
	interval = max(interval, l.floorInterval/2)
	l.interval = interval
	if silence := now - l.silentSince; silence > timeout {
		interval = max(min(interval, l.getOverdueInterval()), silence/24)
	}
	return max(dueAt, l.getSlot(interval))
}

// getSendAt returns when the link next has a reason to send.
func (l *Link) getSendAt(now time.Duration, isEstablished bool) time.Duration {
	if l.openCount == 0 && now >= l.probeUntil {
		// Nothing depends on the peer, so silence proves nothing and the link stays quiet.
		l.queued, l.control, l.silentSince = nil, nil, clock.Never
		if isEstablished {
			return l.ackAt
		}
		return clock.Never
	}
	silence := max(now-l.silentSince, 0)
	probeAt := l.lastSentAt + min(max(silence/6, 2*overdueInterval, 2*l.lastSendTime), maxProbeInterval)
	switch {
	case l.openCount == 0:
		return l.getBackgroundSendAt(probeAt, isEstablished)
	case !isEstablished:
		return probeAt
	case l.suspected:
		return min(probeAt, l.ackAt)
	}
	sendAt := min(l.ackAt, l.getStreamSendAt(now))
	switch {
	case len(l.control) > 0:
		return min(sendAt, l.getSlot(controlInterval))
	case l.silentSince != clock.Never:
		return min(sendAt, max(l.silentSince+l.getTimeout(), l.getSlot(l.getOverdueInterval())))
	default:
		return min(sendAt, l.lastAckedAt+max(keepaliveInterval, 2*l.getTimeout()))
	}
}

// getBackgroundSendAt paces a link that carries no decision. Reconciliation after a bad storm makes
// many stations contact many new peers at once, and must not take the capacity of live decisions.
func (l *Link) getBackgroundSendAt(probeAt time.Duration, isEstablished bool) time.Duration {
	sendAt := l.getSlot(controlInterval)
	// A measurement needs frames close together to tell fades from independent loss.
	isMeasuring := l.probeCount > 0 && l.lastSentAt-l.lastAckedAt < minSuspectTime
	if isMeasuring {
		// All the stations of a cell start together, and must not fill their relay's link.
		sendAt = l.getSlot(max(controlInterval, measuringPeerCount*l.peer.Link.GetSendTime(FrameBytes)))
	}
	if l.silentSince != clock.Never && (len(l.control) == 0 && !isMeasuring || !isEstablished) {
		sendAt = max(probeAt, l.lastSentAt+l.getTimeout())
		if l.suspected {
			sendAt = l.lastSentAt + backgroundProbeInterval
		}
	}
	sendAt = max(sendAt, l.transport.backgroundAt)
	if isEstablished {
		return min(sendAt, l.ackAt)
	}
	return sendAt
}

// transmit is the link's timer: it sends what is due and sets the next time.
func (l *Link) transmit(now clock.Now) {
	t := l.transport
	l.wakeAt = clock.Never
	if !l.suspected && l.openCount > 0 && now.Mono-l.silentSince > l.getSuspectTime() {
		l.suspected = true
		l.notifyOwners(now, false)
	}
	l.dropClosedStreams()
	l.floorInterval = l.GetFloorInterval(now)
	isEstablished := t.sessions.IsEstablished(l.peer.ID)
	sendAt := l.getSendAt(now.Mono, isEstablished)
	if sendAt <= now.Mono+earlySend {
		// A long silence may mean that the peer restarted and lost the session.
		isStale := now.Mono-l.silentSince > l.getSuspectTime() || t.sessions.NeedsRekey(now.Mono, l.peer.ID)
		if !isEstablished || isStale && now.Mono-l.initiatedAt > initiationInterval {
			l.initiatedAt = now.Mono
			l.recordSent(now, t.emit(now, l.peer.ID, l.chooseAddress(now.Mono), t.sessions.Initiate(now.Mono, l.peer.ID, t.arena)), true)
		}
		if isEstablished {
			l.sendFrame(now)
		}
		// Keeping the phase of a frame sent early holds the mean interval. The jitter keeps the
		// links of a station, and the probes of many, from running in step.
		l.lastSentAt = max(now.Mono, sendAt) + time.Duration(t.random.Int64N(int64(time.Millisecond)))
		sendAt = max(l.getSendAt(now.Mono, isEstablished), now.Mono+earlySend+1)
	}
	l.setWake(sendAt)
}

// chooseAddress also tries the fleet's address of a silent peer, since a learned NAT mapping expires.
func (l *Link) chooseAddress(now time.Duration) netip.AddrPort {
	if l.address != l.peer.Address && now-l.silentSince > l.getSuspectTime() && l.transport.random.IntN(2) == 0 {
		return l.peer.Address
	}
	return l.address
}

func (l *Link) recordSent(now clock.Now, wireBytes int, needsAck bool) {
	// A link takes at most half of the peer's rate, since the peer may have other links.
	l.lastSendTime = 2 * l.peer.Link.GetSendTime(wireBytes)
	if needsAck {
		l.silentSince = min(l.silentSince, now.Mono)
	}
	if t := l.transport; l.openCount == 0 && needsAck {
		t.backgroundAt = max(t.backgroundAt, now.Mono-backgroundBurst) + time.Duration(wireBytes)*time.Second/backgroundRate
	}
}

func (l *Link) sendFrame(now clock.Now) {
	t := l.transport
	counter := t.sessions.GetNextCounter(l.peer.ID)
	frame := &t.sending
	*frame = wire.Frame{Draining: t.draining, Messages: frame.Messages[:0], Entries: frame.Entries[:0]}
	l.fillHeader(now, frame)
	freeBytes := maxBodyBytes
	if !l.suspected {
		freeBytes = l.fillStreams(now, frame, counter)
	}
	for len(l.control) > 0 && len(l.control[0])+wire.MaxMessageOverhead <= freeBytes {
		frame.Messages = append(frame.Messages, wire.Message{Body: l.control[0]})
		freeBytes -= len(l.control[0]) + wire.MaxMessageOverhead
		l.control = slices.Delete(l.control, 0, 1)
	}
	// A frame that goes out with no acknowledgement due, and nothing in it, is a probe.
	frame.NeedsAck = len(frame.Messages)+len(frame.Entries) > 0 || l.ackAt > now.Mono+earlySend || !l.window.isStarted || l.suspected
	frame.Overdue = now.Mono-l.silentSince > l.getTimeout()
	if frame.NeedsAck {
		l.lastNeedsAck = counter
	}
	l.ackAt = clock.Never
	l.path.recordSendTime(now.Mono, counter)
	t.plaintext = frame.Append(t.plaintext[:0])
	wireBytes := t.emit(now, l.peer.ID, l.chooseAddress(now.Mono), t.sessions.Encrypt(l.peer.ID, t.arena, t.plaintext))
	l.recordSent(now, wireBytes, frame.NeedsAck)
	if l.advertHeardAt == distantPast {
		t.usage.memberSentBytes.Add(now.Mono, float64(wireBytes))
	}
	t.usage.payloadBytes.Add(now.Mono, float64(max(wireBytes-FrameBytes, 0)))
}

func (l *Link) fillHeader(now clock.Now, frame *wire.Frame) {
	t := l.transport
	frame.Ack, frame.HasAck = l.window.getAck(now.Mono)
	if now.Mono >= l.advertAt {
		frame.Advert, frame.HasAdvert = t.host.GetAdvert(now)
		l.advertAt = now.Mono + advertInterval
	}
	if now.Mono >= l.clockAt && frame.HasAck && frame.Ack.DelayMillis != wire.UnknownAckDelay {
		frame.Clock, frame.HasClock = t.Clocks.MakeSample(now), true
		if l.clockCopies++; l.clockCopies%clockCopyCount == 0 {
			l.clockAt = now.Mono + clockInterval
		}
	}
}

// fillStreams adds the streams that are due and returns the space left. Older decisions have lower
// handles and go first, so a burst of new offers cannot starve levels that are under way.
func (l *Link) fillStreams(now clock.Now, frame *wire.Frame, counter uint64) (freeBytes int) {
	copyCount, timeout := l.window.loss.getCopyCount(), l.getTimeout()
	freeBytes = maxBodyBytes
	offerBytes := maxBodyBytes
	if l.floorInterval > 3*MinInterval {
		offerBytes = busyOfferBytes
	}
	var previous wire.Entry
	for _, s := range l.queued {
		dueAt := s.getDueAt(copyCount, timeout)
		if s.isClosed || dueAt > now.Mono+earlySend {
			continue
		}
		entry := wire.Entry{Handle: s.handle, Update: s.update}
		size := entry.EstimateBytes(previous)
		if !s.isBound {
			size += len(s.binding) + wire.MaxMessageOverhead
		}
		if size > freeBytes || s.hasLargeBinding() && offerBytes <= 0 {
			continue
		}
		if s.hasLargeBinding() {
			offerBytes -= size
		}
		freeBytes -= size
		if !s.isBound {
			frame.Messages = append(frame.Messages, wire.Message{Handle: s.handle, Body: s.binding})
		}
		if s.update.Kind != wire.UpdateNone {
			frame.Entries, previous = append(frame.Entries, entry), entry
		}
		if dueAt > 0 {
			s.copyCount, s.isOverdue = 0, true
		}
		s.recordSent(now, counter)
	}
	return freeBytes
}
