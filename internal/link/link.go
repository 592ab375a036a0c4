package link

import (
	"net/netip"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/wire"
)

const (
	// maxControlMessages bounds the control queue of a link. The oldest message is dropped.
	maxControlMessages = 16
	// controlProbeTime is how long a control message keeps the link probing a silent peer.
	controlProbeTime = 3 * time.Second
	// AdvertLifetime is how long a relay's figures for load hold. A relay repeats them on every link
	// that carries a decision, so an older advert means an idle link.
	AdvertLifetime = 2 * time.Second
	// distantPast is before every monotonic time, by a margin that sums cannot overflow.
	distantPast = -24 * time.Hour
)

// Link is the path to one peer.
type Link struct {
	transport *Transport
	peer      *fleet.Station
	// address follows the peer's newest authenticated datagram, for peers behind NAT.
	address netip.AddrPort
	timer   clock.Timer
	wakeAt  time.Duration

	// streams and queued are in order of handle. queued holds those that await an acknowledgement.
	streams, queued []*Stream
	openCount       int
	lastHandle      wire.Handle
	control         [][]byte
	inbound         map[wire.Handle]Sink
	generation      uint32

	lastSentAt   time.Duration
	lastSendTime time.Duration
	// interval is the frame interval that the queued streams last asked for.
	interval time.Duration
	// floorInterval caches GetFloorInterval.
	floorInterval time.Duration
	// ackAt is when an acknowledgement is due even with nothing else to send.
	ackAt time.Duration
	// silentSince is the send time of the oldest frame since the last acknowledgement that needs one.
	silentSince  time.Duration
	lastNeedsAck uint64
	nextAck      uint64
	lastAckedAt  time.Duration
	initiatedAt  time.Duration
	// The link probes until probeUntil, or until probeCount more acknowledgements have come.
	probeUntil  time.Duration
	probeCount  int
	advertAt    time.Duration
	clockAt     time.Duration
	clockCopies int

	window receiveWindow
	path   pathEstimate
	advert wire.Advert
	// advertHeardAt is distantPast for a peer that has sent no advert.
	advertHeardAt       time.Duration
	suspected, draining bool
	// returnedAt is when suspicion last ended.
	returnedAt time.Duration
	// isRemoved means that the peer has left the fleet. Owners may still hold the link and its streams.
	isRemoved bool
}

func newLink(t *Transport, peer *fleet.Station) *Link {
	l := &Link{
		transport: t, peer: peer, address: peer.Address, inbound: make(map[wire.Handle]Sink),
		wakeAt: clock.Never, ackAt: clock.Never, silentSince: clock.Never, interval: controlInterval,
		returnedAt: distantPast, lastSentAt: distantPast, lastAckedAt: distantPast, initiatedAt: distantPast, advertHeardAt: distantPast,
		path: newPathEstimate(2 * t.self.Link.GetHopTime(peer.Link, FrameBytes)),
	}
	l.window.loss = t.usage.loss.derive()
	l.timer.Fire = l.transmit
	return l
}

// Peer returns the station at the other end.
func (l *Link) Peer() *fleet.Station { return l.peer }

// IsReachable is false for a nil link, and while the peer is suspected: it has acknowledged nothing
// for longer than loss and fades explain. That covers a cut in either direction.
func (l *Link) IsReachable() bool { return l != nil && !l.suspected }

// IsSteady reports whether the peer is reachable, and has not only just returned. When a tower comes
// back its links recover one by one, and for a moment a member is heard while its relay is not.
func (l *Link) IsSteady(now clock.Now) bool {
	return l.IsReachable() && now.Mono-l.returnedAt > 3*maxProbeInterval
}

// CanRelay reports whether the peer is reachable and not about to exit.
func (l *Link) CanRelay() bool { return l.IsReachable() && !l.draining }

// GetAdvert returns the peer's last advert and its age, and false if it has sent none.
func (l *Link) GetAdvert(now clock.Now) (advert wire.Advert, age time.Duration, ok bool) {
	return l.advert, now.Mono - l.advertHeardAt, l.advertHeardAt != distantPast
}

// GetFloorInterval returns the shortest frame interval that the relays at the link's ends allow.
func (l *Link) GetFloorInterval(now clock.Now) time.Duration {
	own, _ := l.transport.host.GetAdvert(now)
	if now.Mono-l.advertHeardAt > AdvertLifetime {
		return own.FloorInterval
	}
	return max(own.FloorInterval, l.advert.FloorInterval)
}

// Probe sets up a session, or tests a suspected peer, for up to duration.
func (l *Link) Probe(now clock.Now, duration time.Duration) {
	if l == l.transport.loopback {
		return
	}
	l.probeUntil = max(l.probeUntil, now.Mono+duration)
	l.wakeBy(now.Mono)
}

// Measure is Probe that goes on until the first plans can rest on measured delay and loss.
func (l *Link) Measure(now clock.Now, duration time.Duration) {
	l.probeCount = 2 * reorderDepth
	l.Probe(now, duration)
}

// SendControl sends a copy of message once, with no retry.
func (l *Link) SendControl(now clock.Now, message []byte) {
	if len(l.control) == maxControlMessages {
		l.control = slices.Delete(l.control, 0, 1)
	}
	l.control = append(l.control, slices.Clone(message))
	l.Probe(now, controlProbeTime)
}

// wakeBy moves the link's timer earlier. An early wakeup is harmless: transmit recomputes the time.
func (l *Link) wakeBy(at time.Duration) {
	if at < l.wakeAt && !l.isRemoved {
		l.setWake(at)
	}
}

func (l *Link) setWake(at time.Duration) {
	l.wakeAt = at
	l.transport.timers.Set(&l.timer, at)
}

// reset forgets what the peer's previous process knew, and binds every open stream again.
func (l *Link) reset(now clock.Now) {
	l.generation++
	clear(l.inbound)
	l.window = receiveWindow{loss: l.window.loss}
	l.clockAt, l.advertAt = 0, 0
	l.nextAck, l.lastNeedsAck, l.ackAt, l.draining = 0, 0, clock.Never, false
	for _, s := range l.streams {
		if !s.isClosed {
			s.isBound, s.bindingFrames, s.updateFrames, s.copyCount, s.isOverdue = false, 0, 0, 0, false
			s.enqueue(now)
		}
	}
	l.notifyOwners(now, true)
}

// remove stops the link permanently. If the peer rejoins the fleet, its new link uses the same handles.
func (l *Link) remove(now clock.Now) {
	l.isRemoved, l.suspected = true, true
	l.setWake(clock.Never)
	l.notifyOwners(now, false)
}

func (l *Link) notifyOwners(now clock.Now, restarted bool) {
	// Owners may open streams on this link, which appends to the list.
	for _, s := range l.streams[:len(l.streams):len(l.streams)] {
		if s.owner != nil {
			s.owner.NotePeerChanged(now, restarted)
		}
	}
}
