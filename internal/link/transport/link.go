package transport

import (
	"maps"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// distantPast is before every monotonic time, by a margin that sums cannot overflow.
const distantPast = -24 * time.Hour

// Role is what the layer above knows of a link.
type Role struct {
	// IsInCell means that the peer is one of this relay's own members.
	IsInCell bool
	// HasAdvert means that the two ends exchange adverts.
	HasAdvert bool
	// MeasuresLoss means that the link's frames count in the station's estimate of loss.
	MeasuresLoss bool
	// Keepalive, unless zero, is the longest time for which the link stays idle.
	Keepalive time.Duration
	// IdleKeepalive, unless zero, replaces Keepalive while no decision has a channel on the link.
	IdleKeepalive time.Duration
	// NATRefresh, unless zero, is the longest time without a frame to the peer. Such a frame keeps a NAT open, and gets no answer.
	NATRefresh time.Duration
	// MinKeepalive, unless zero, is how far the link may shorten Keepalive to keep a modem awake.
	MinKeepalive time.Duration
	// ProbeSpacing is the least time between the frames of probes and handshakes.
	ProbeSpacing time.Duration
	// KeepsBackupOpen means that the paths through backup links get keepalives, which also test them.
	KeepsBackupOpen bool
}

// Link is the connection to one peer.
type Link struct {
	transport *Transport
	peer      *fleet.Station
	role      Role

	// Each part refers only to those above it, and never to the link.
	paths    pathSet
	pacer    pacer
	liveness liveness
	exchange

	sent  *[sentFrameCount]sentFrame
	fates lossCounter
	// longSilence is the current silence as of the last call of measureLongFades, if it counts as a fade.
	longSilence silenceSum
	// hasRestarted means that the peer has lost its session since measureLongFades last found it answering.
	hasRestarted bool
}

// exchange is the part of a link that belongs to one process of the peer.
type exchange struct {
	channels  map[channelKey]*Channel
	openCount int
	reader    parityReader
	outbox    outbox
	inbox     inbox

	// Bit i of arrived is set if the peer's frame largest-i arrived; zero means that none has.
	largest, arrived uint64
	// That frame was processed at largestAt, after it had waited in this host for largestHostDelay.
	largestAt, largestHostDelay time.Duration
	reorder                     reorderMeter
	// ackAt is when an acknowledgement is due even with nothing else to send.
	ackAt time.Duration
	// These count the frames received since the last acknowledgement, and sent since the last full one.
	unackedCount, shortAckCount int
	needsFullAck                bool
	// ackedEnd is one above the highest counter that the peer has acknowledged.
	ackedEnd uint64
	// fateCounter is the first frame whose fate is not counted. If hasFate, wasLost is that of the one before.
	fateCounter       uint64
	hasFate, wasLost  bool
	advertAt, clockAt time.Duration
	// hasWidenedSample makes the link ask for a clock sample after each acknowledgement, until one is narrow.
	hasWidenedSample bool
	// clockNeededSince is when the peer was first heard, or heard again after clockSilence.
	clockNeededSince time.Duration
	// These are the send times of the newest acknowledged frame, and of the newest one with a clock sample.
	ackedSentAt, ackedClockSentAt time.Duration
	// A new version of the advert is repeated after each timeout and in each probe, until it is acknowledged.
	advertVersion   uint32
	advertCarriers  carrierSet
	isAdvertPending bool
}

func newLink(t *Transport, peer *fleet.Station) *Link {
	l := &Link{transport: t}
	l.pacer = pacer{station: &t.pacing, paths: &l.paths, flow: scheduler.Flow{Send: l.transmit, IsDeferrable: l.isDeferrable}, lastSentAt: distantPast, loadAt: distantPast, spacing: minSpacing}
	l.liveness = liveness{pacer: &l.pacer, silentSince: clock.Never, overdueAt: clock.Never, initiatedAt: distantPast, heardAt: distantPast, returnedAt: distantPast}
	l.setPeer(peer)
	l.startExchange()
	return l
}

func (l *Link) setPeer(peer *fleet.Station) {
	l.peer = peer
	l.paths.setStations(l.transport.self, peer)
	l.pacer.setStations(l.transport.self, peer)
}

func (l *Link) startExchange() {
	next := l.transport.sessions.GetNextCounter(l.peer.ID)
	l.exchange = exchange{channels: map[channelKey]*Channel{}, outbox: outbox{pacer: &l.pacer}, ackAt: clock.Never, ackedEnd: next, fateCounter: next}
	for _, p := range l.paths.all {
		p.wakeup.trial = wakeupTrial{}
	}
}

// reset closes every channel, because the peer has lost its side of them.
func (l *Link) reset() {
	// Sorting keeps the order of events deterministic.
	var channels []*Channel
	for _, key := range slices.Sorted(maps.Keys(l.channels)) {
		channels = append(channels, l.channels[key])
	}
	for _, m := range l.outbox.queue {
		if m.channel != nil && m.channel.handle == 0 {
			channels = append(channels, m.channel)
		}
	}
	for _, c := range channels {
		owner := c.Owner
		c.Close()
		c.Owner = owner
		if owner != nil {
			l.transport.emit(Event{Kind: EventReset, Link: l, Channel: c})
		}
	}
	l.startExchange()
	l.transport.clocks.ResetPeer(l.peer.ID)
	l.hasRestarted = true
}

// Peer returns the station at the other end.
func (l *Link) Peer() *fleet.Station { return l.peer }

func (l *Link) isLoopback() bool { return l == l.transport.loopback }

// isInCell reports whether the link's frames count as those of a member. A wired relay counts every field station,
// since a secondary relay serves members that are not yet its own.
func (l *Link) isInCell() bool {
	return l.role.IsInCell || l.transport.self.RelayOnly && !l.pacer.flow.IsUnpaced
}

// GetRole returns the link's role.
func (l *Link) GetRole() Role { return l.role }

// SetRole replaces the link's role.
func (l *Link) SetRole(now clock.Now, role Role) {
	l.role, l.pacer.probeSpacing = role, role.ProbeSpacing
	if role.Keepalive > 0 && !l.isLoopback() {
		l.pacer.wakeBy(now.Mono, role.Keepalive)
	}
}

// GetLoad returns the peer's last load, and its age.
func (l *Link) GetLoad(now time.Duration) (load wire.Load, age time.Duration) {
	return l.pacer.load, now - l.pacer.loadAt
}

// GetTimeout returns the time from a frame to its acknowledgement, if that is not held back.
func (l *Link) GetTimeout() time.Duration { return l.paths.active.getTimeout() }

// GetRoundTrip returns the mean round trip, or zero for a nil link or that to the station itself.
func (l *Link) GetRoundTrip() time.Duration {
	if l == nil || l.isLoopback() {
		return 0
	}
	return l.paths.active.roundTrip
}

func (l *Link) getSentFrame(counter uint64) *sentFrame {
	if l.sent == nil {
		l.sent = new([sentFrameCount]sentFrame)
	}
	return &l.sent[counter%sentFrameCount]
}
