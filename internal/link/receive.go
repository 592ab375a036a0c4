package link

import (
	"math"
	"net/netip"
	"slices"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// confirmSession answers a handshake response, since the peer cannot use the session before that.
func (l *Link) confirmSession(now clock.Now) {
	l.ackAt = now.Mono
	l.Probe(now, controlProbeTime)
}

func (l *Link) receive(now clock.Now, from netip.AddrPort, counter uint64, frame *wire.Frame) {
	isFirst := !l.window.isStarted
	isNewest := l.window.record(now.Mono, counter, &l.transport.usage)
	wasSuspected, wasDraining := l.suspected, l.draining
	if frame.HasAck {
		l.receiveAck(now, frame)
	}
	if isNewest {
		l.address, l.draining = from, frame.Draining
		if frame.HasAdvert {
			l.advert, l.advertHeardAt = frame.Advert, now.Mono
			powered := math.Pow(l.advert.Utilization, softMaximumPower)
			for range len(frame.Entries) {
				l.transport.usage.peerUtilization.add(powered)
			}
		}
	}
	if frame.NeedsAck {
		delay := l.getAckDelay()
		if frame.Overdue || isFirst {
			delay = 0
		}
		l.ackAt = min(l.ackAt, max(now.Mono+delay, l.getSlot(min(l.interval, l.getOverdueInterval()))))
		l.wakeBy(l.ackAt)
	}
	if wasSuspected && !l.suspected {
		l.returnedAt = now.Mono
	}
	if isFirst || l.suspected != wasSuspected {
		l.wakeBy(now.Mono)
		l.transport.host.NotePeerReturned(now, l.peer.ID)
	}
	for _, message := range frame.Messages {
		if message.Handle == 0 {
			l.transport.host.ReceiveControl(now, l.peer.ID, message.Body)
		} else {
			l.bind(now, message.Handle, message.Body)
		}
	}
	for _, entry := range frame.Entries {
		if sink := l.inbound[entry.Handle]; sink != nil {
			sink.Deliver(now, entry.Update)
		}
	}
	if l.suspected != wasSuspected || l.draining != wasDraining {
		l.notifyOwners(now, false)
	}
}

func (l *Link) bind(now clock.Now, handle wire.Handle, body []byte) {
	if l.inbound[handle] != nil {
		return
	}
	binding, err := wire.DecodeBinding(body)
	if err != nil {
		l.transport.counters.DatagramsInvalid++
		return
	}
	if sink := l.transport.host.Bind(now, Inbound{Link: l, handle: handle, generation: l.generation}, binding); sink != nil {
		l.inbound[handle] = sink
	}
}

func (l *Link) receiveAck(now clock.Now, frame *wire.Frame) {
	next := l.transport.sessions.GetNextCounter(l.peer.ID)
	age := uint64(uint16(next-1) - frame.Ack.Largest)
	if age >= next {
		return
	}
	largest := next - 1 - age
	sentAt, isRecent := l.path.findSendTime(now.Mono, largest, age)
	if largest >= l.nextAck {
		l.nextAck, l.lastAckedAt, l.suspected = largest+1, now.Mono, false
		if l.probeCount = max(l.probeCount-1, 0); l.probeCount == 0 && len(l.control) == 0 {
			l.probeUntil = 0
		}
		l.silentSince = clock.Never
		if largest < l.lastNeedsAck {
			l.silentSince = now.Mono
		}
		if isRecent && frame.Ack.DelayMillis != wire.UnknownAckDelay {
			roundTrip := l.path.addSample(now.Mono, sentAt, frame.Ack.DelayMillis)
			l.transport.usage.addPathSample(&l.path)
			if frame.HasClock {
				l.transport.Clocks.AddSample(now, l.peer.ID, frame.Clock, roundTrip)
			}
		}
	}
	arrived := uint64(frame.Ack.Earlier)<<1 | 1
	lostBefore := sentAt - l.path.getReorderTime()
	l.queued = slices.DeleteFunc(l.queued, func(s *Stream) bool {
		if s.isClosed {
			return true
		}
		wasBound := s.isBound
		if s.applyAck(largest, arrived) {
			s.isQueued = false
			if s.isFinal {
				s.Close()
			}
			return true
		}
		isLost := isRecent && s.copyCount > 0 && s.lastSentAt < lostBefore
		if isLost {
			s.copyCount, s.isOverdue = 0, true
		}
		if isLost || s.isBound != wasBound {
			l.wakeBy(max(now.Mono, l.getSlot(s.interval)))
		}
		return false
	})
}
