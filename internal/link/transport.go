// Package link carries the newest state of many decisions between two stations.
//
// There is no retransmit queue. Each decision has a Stream that holds one value, and a Link repeats
// the values that its peer has not acknowledged, all in one frame. The package knows nothing of
// levels or thresholds. It is deterministic and not safe for concurrent use.
package link

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/clockoffset"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/session"
	"github.com/pelham-grid/gonogo/internal/wire"
)

const (
	// HeaderBytes is the IP and UDP header, which counts against link rates.
	HeaderBytes = 28
	// FrameBytes is the size on the wire of a frame with an acknowledgement and one entry.
	FrameBytes = HeaderBytes + session.Overhead + 9
	// PacingShare of the station's nominal rate is used, so that frames wait here, where a newer
	// value replaces an older one, and not in the modem's queue.
	PacingShare = 0.92
	// pacingBurst is the time on the wire that one wakeup may send at once.
	pacingBurst = 4 * time.Millisecond
	// earlySend lets one wakeup serve the links that are almost due.
	earlySend = 2 * time.Millisecond
)

// Host receives what arrives. Its methods may open, set and close streams.
type Host interface {
	// Bind returns the receiver of a new inbound stream, or nil to ignore the stream.
	Bind(now clock.Now, inbound Inbound, binding wire.Binding) Sink
	// ReceiveControl takes a message from SendControl. It must not retain message.
	ReceiveControl(now clock.Now, peer fleet.StationID, message []byte)
	// NotePeerReturned is called when a peer is first heard, or answers again after being suspected.
	NotePeerReturned(now clock.Now, peer fleet.StationID)
	// GetAdvert returns what the station tells its peers, if it is a relay.
	GetAdvert(now clock.Now) (wire.Advert, bool)
}

// Datagram is one UDP payload to send.
type Datagram struct {
	Peer    fleet.StationID
	Address netip.AddrPort
	Payload []byte
}

// Counters only increase.
type Counters struct {
	DatagramsSent, BytesSent            uint64
	DatagramsReceived, DatagramsInvalid uint64
	// DatagramsUnknownVersion is the part of DatagramsInvalid with an unknown wire version.
	DatagramsUnknownVersion uint64
}

// Transport is all the links of one station.
type Transport struct {
	// Clocks receives the peers' clock samples.
	Clocks clockoffset.Estimator

	self     *fleet.Station
	fleet    *fleet.Fleet
	sessions *session.Manager
	host     Host
	random   *rand.Rand

	// links is in order of creation, which keeps iteration deterministic. It has at most one link
	// for each station of the fleet.
	links    []*Link
	byPeer   map[fleet.StationID]*Link
	loopback *Link
	timers   clock.Timers
	// busyUntil is when the station's own link will have sent everything handed to it.
	busyUntil time.Duration
	// backgroundAt is when links without streams may next send.
	backgroundAt time.Duration
	draining     bool

	usage    usageMeter
	counters Counters

	received, sending wire.Frame
	plaintext         []byte
	arena             []byte
	datagrams         []Datagram
}

// NewTransport returns the transport of the station self, which must be in f.
func NewTransport(self *fleet.Station, f *fleet.Fleet, sessions *session.Manager, random *rand.Rand, host Host) *Transport {
	t := &Transport{
		self: self, fleet: f, sessions: sessions, host: host, random: random,
		byPeer: make(map[fleet.StationID]*Link), usage: newUsageMeter(), backgroundAt: distantPast,
	}
	t.loopback = newLink(t, self)
	return t
}

// GetLink returns the link to peer, or nil if peer is not in the fleet. The link to the station
// itself delivers in memory.
func (t *Transport) GetLink(peer fleet.StationID) *Link {
	if l := t.FindLink(peer); l != nil {
		return l
	}
	station := t.fleet.FindByID(peer)
	if station == nil {
		return nil
	}
	l := newLink(t, station)
	t.byPeer[peer] = l
	t.links = append(t.links, l)
	return l
}

// FindLink is GetLink without creating the link.
func (t *Transport) FindLink(peer fleet.StationID) *Link {
	if peer == t.self.ID {
		return t.loopback
	}
	return t.byPeer[peer]
}

// Receive takes one datagram.
func (t *Transport) Receive(now clock.Now, from netip.AddrPort, datagram []byte) {
	t.counters.DatagramsReceived++
	opened, err := t.sessions.Decrypt(now.Mono, from, datagram)
	if err == nil && opened.Kind == session.KindTransport {
		err = t.received.Decode(opened.Payload)
	}
	if err != nil && !errors.Is(err, session.ErrReplay) && !errors.Is(err, session.ErrCloned) {
		t.counters.DatagramsInvalid++
	}
	if errors.Is(err, session.ErrUnknownVersion) {
		t.counters.DatagramsUnknownVersion++
	}
	if opened.PeerRestarted {
		t.GetLink(opened.Peer).reset(now)
	}
	switch {
	case err != nil:
	case opened.Kind == session.KindReply:
		// Replies skip the pacer's queue, so drop them when a flood of initiations fills the link.
		if len(opened.Reply) > 0 && t.busyUntil < now.Mono+time.Second {
			t.emit(now, opened.Peer, from, append(t.arena, opened.Reply...))
		}
	case opened.Kind == session.KindResponse:
		t.GetLink(opened.Peer).confirmSession(now)
	default:
		l, wireBytes := t.GetLink(opened.Peer), float64(len(datagram)+HeaderBytes)
		l.receive(now, from, opened.Counter, &t.received)
		t.usage.receivedBytes.Add(now.Mono, wireBytes)
		if l.advertHeardAt == distantPast {
			t.usage.memberReceivedBytes.Add(now.Mono, wireBytes)
		}
	}
}

// DeliverLocal delivers the streams between the roles of this station until none has news.
func (t *Transport) DeliverLocal(now clock.Now) { t.loopback.deliverLocal(now) }

// Transmit returns the datagrams that are due, valid until the next call of Receive or Transmit, and
// the time at which to call it again.
func (t *Transport) Transmit(now clock.Now) (datagrams []Datagram, wakeAt time.Duration) {
	for t.busyUntil <= now.Mono+pacingBurst && t.timers.FireNext(now, now.Mono+earlySend) {
	}
	probes, probeAt := t.sessions.TakeProbes(now.Mono)
	for _, probe := range probes {
		t.emit(now, probe.Peer, probe.Address, append(t.arena, probe.Payload...))
	}
	datagrams = t.datagrams
	t.datagrams, t.arena = t.datagrams[:0], t.arena[:0]
	if len(t.loopback.queued) > 0 {
		// An owner reacted to a suspected peer with a local stream, which needs DeliverLocal.
		return datagrams, now.Mono
	}
	return datagrams, min(max(t.timers.GetNext(), t.busyUntil), probeAt)
}

// emit queues the datagram that has just been appended to the arena.
func (t *Transport) emit(now clock.Now, peer fleet.StationID, address netip.AddrPort, arena []byte) (wireBytes int) {
	if arena == nil {
		return 0
	}
	payload := arena[len(t.arena):len(arena):len(arena)]
	t.arena = arena
	t.datagrams = append(t.datagrams, Datagram{Peer: peer, Address: address, Payload: payload})
	wireBytes = len(payload) + HeaderBytes
	t.counters.DatagramsSent++
	t.counters.BytesSent += uint64(wireBytes)
	t.usage.sentBytes.Add(now.Mono, float64(wireBytes))
	t.busyUntil = max(t.busyUntil, now.Mono) + clock.Scale(t.self.Link.GetSendTime(wireBytes), 1/PacingShare)
	return wireBytes
}

// Drain tells every peer, from the next frame on, to stop relying on this station as a relay.
func (t *Transport) Drain() { t.draining = true }

// SetFleet replaces the fleet. rekeyed lists the peers whose sessions were dropped.
func (t *Transport) SetFleet(now clock.Now, self *fleet.Station, f *fleet.Fleet, rekeyed []fleet.StationID) {
	t.self, t.fleet, t.loopback.peer = self, f, self
	// Owners may call GetLink when notified, so the table changes first.
	previous := t.links
	t.links = make([]*Link, 0, len(previous))
	for _, l := range previous {
		station := f.FindByID(l.peer.ID)
		if station == nil {
			delete(t.byPeer, l.peer.ID)
			continue
		}
		if station.Address != l.peer.Address {
			l.address = station.Address
		}
		l.peer, t.links = station, append(t.links, l)
	}
	for _, l := range previous {
		if t.byPeer[l.peer.ID] != l {
			l.remove(now)
		} else if slices.Contains(rekeyed, l.peer.ID) {
			l.reset(now)
		}
	}
}

// GetFleet returns the current fleet.
func (t *Transport) GetFleet() *fleet.Fleet { return t.fleet }

// GetCounters returns the traffic totals.
func (t *Transport) GetCounters() Counters { return t.counters }

// PeerStatus is the measured state of the path to one peer. A value is zero until it is measured.
type PeerStatus struct {
	Station   fleet.StationID
	Reachable bool
	RoundTrip time.Duration
	Loss      float64
	// ClockOffset is the proven part of this station's clock minus the peer's.
	ClockOffset time.Duration
}

// ListPeers describes every peer that the station has tried to reach.
func (t *Transport) ListPeers(now clock.Now) []PeerStatus {
	peers := make([]PeerStatus, 0, len(t.links))
	for _, l := range t.links {
		status := PeerStatus{Station: l.peer.ID, Reachable: l.window.isStarted && !l.suspected, Loss: l.window.measuredLoss.value}
		if l.path.sampleCount > 0 {
			status.RoundTrip = l.path.roundTrip
		}
		status.ClockOffset = t.Clocks.GetPeerOffset(now, l.peer.ID)
		peers = append(peers, status)
	}
	return peers
}
