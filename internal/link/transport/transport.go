// Package transport carries the newest state of many decisions between two stations: sessions,
// acknowledgements, path estimates and liveness.
//
// A Link has a Channel for each decision, which holds one value in each direction, and a queue of
// reliable messages. One frame carries all of them. The package knows nothing of decisions, and
// package scheduler decides when it sends. It is deterministic and not safe for concurrent use.
package transport

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/clockoffset"
	"github.com/pelham-grid/gonogo/internal/link/mux"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/session"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// Host supplies what a frame tells the peer about this station.
type Host interface {
	// GetAdvert returns an encoded wire.Advert. A new version is sent in the link's next frame.
	GetAdvert(l *Link) (advert []byte, version uint32)
	GetBusyShare() float64
	// RecordRoundTrip takes a sample of l, and reports whether it met a queue.
	RecordRoundTrip(now clock.Now, l *Link, sample RoundTrip) (hasQueued bool)
}

// EventKind is the type of an Event.
type EventKind uint8

// Event kinds.
const (
	// EventOpened is a channel that the peer has opened with Message. It stays open until it is closed.
	EventOpened EventKind = iota
	// EventValue says that Channel has a new value.
	EventValue
	// EventReset says that Channel is closed, because the peer restarted or left the fleet.
	EventReset
	// EventMessage and EventAdvert carry a Message.
	EventMessage
	EventAdvert
	// EventConnected is the first frame from a process of the peer.
	EventConnected
	// EventReachability says that Link.IsReachable has changed.
	EventReachability
	// EventUplinks says that Link.GetUplinks has changed.
	EventUplinks
)

// Event is something that happened on a link. Message is valid until the next call of ReceiveOn.
type Event struct {
	Kind    EventKind
	Link    *Link
	Channel *Channel
	Message []byte
}

// Datagram is one UDP payload to send.
type Datagram struct {
	Peer    fleet.StationID
	Address netip.AddrPort
	Source  Source
	Payload []byte
	// IsPeerSilent means that Peer is suspected or has not answered yet, so Address may be absent from the network.
	IsPeerSilent bool
}

// Counters only increase.
type Counters struct {
	DatagramsSent, BytesSent            uint64
	DatagramsReceived, DatagramsInvalid uint64
	// DatagramsUnknownVersion is the part of DatagramsInvalid with an unknown wire version.
	DatagramsUnknownVersion uint64
	// Uplinks is indexed by fleet.UplinkID.
	Uplinks [fleet.UplinkCount]UplinkCounters
}

// UplinkCounters is the traffic of one of the station's links, IP and UDP headers included.
type UplinkCounters struct{ BytesSent, BytesReceived uint64 }

// Config is everything that a Transport starts from. Self must be in Fleet.
type Config struct {
	Self      *fleet.Station
	Fleet     *fleet.Fleet
	Sessions  *mux.Endpoint
	Scheduler *scheduler.Scheduler
	// Clocks makes and receives the clock samples.
	Clocks *clockoffset.Estimator
	Random *rand.Rand
	Host   Host
}

// Transport is all the links of one station.
type Transport struct {
	self      *fleet.Station
	fleet     *fleet.Fleet
	sessions  *mux.Endpoint
	scheduler *scheduler.Scheduler
	clocks    *clockoffset.Estimator
	random    *rand.Rand
	host      Host

	// links is in order of creation, which keeps iteration deterministic. It has at most one link
	// for each station of the fleet.
	links    []*Link
	byPeer   map[fleet.StationID]*Link
	loopback *Link
	// absent stands for the link to every station that is not in the fleet.
	absent *Link
	// lastSource is the source that a link last found to work.
	lastSource Source
	uplinks    [fleet.UplinkCount]uplinkState
	// searchedAt is that of Link.getSearchedAt.
	searchedAt time.Duration
	// silentTurnAt is the last result of takeSilentTurn.
	silentTurnAt time.Duration

	// silentSince is since when the station has waited for an acknowledgement and received nothing on any
	// primary path. outageEndAt is when such a silence last ended that was an outage.
	silentSince, outageEndAt time.Duration

	// receiveDelay is that of SetReceiveDelay, and lastFrames holds the frames of the last Transmit.
	receiveDelay time.Duration
	lastFrames   []*sentFrame

	pacing stationPacing
	burst  burst

	loss         lossEstimator
	hasLongFades bool
	counters     Counters

	// events holds those from index nextEvent on.
	events    []Event
	nextEvent int

	received, sending wire.Frame
	changed           []*inbound
	plaintext, arena  []byte
	datagrams         []Datagram
}

// New returns a transport with no links.
func New(config Config) *Transport {
	t := &Transport{
		self: config.Self, fleet: config.Fleet, sessions: config.Sessions, scheduler: config.Scheduler, clocks: config.Clocks,
		random: config.Random, host: config.Host, byPeer: map[fleet.StationID]*Link{}, silentSince: clock.Never,
		pacing: stationPacing{scheduler: config.Scheduler},
	}
	t.loopback = newLink(t, t.self)
	t.absent = newLink(t, &fleet.Station{Link: t.self.Link})
	t.absent.pacer.isRemoved, t.absent.liveness.isSuspected = true, true
	t.SetLoss(t.loss.estimate())
	return t
}

// EnsureLink returns the link to peer, which it creates if necessary. The link to the station itself delivers
// channels in memory. That to a station that is not in the fleet sends nothing and is never reachable, also
// after SetFleet has added the station.
func (t *Transport) EnsureLink(peer fleet.StationID) *Link {
	if l := t.FindLink(peer); l != nil {
		return l
	}
	station := t.fleet.FindByID(peer)
	if station == nil {
		return t.absent
	}
	l := newLink(t, station)
	t.byPeer[peer], t.links = l, append(t.links, l)
	return l
}

// FindLink returns the link to peer, or nil if there is none yet.
func (t *Transport) FindLink(peer fleet.StationID) *Link {
	if peer == t.self.ID {
		return t.loopback
	}
	return t.byPeer[peer]
}

// ListLinks returns the links to other stations. The caller must not modify the result.
func (t *Transport) ListLinks() []*Link { return t.links }

func (t *Transport) emit(event Event) { t.events = append(t.events, event) }

// HasEvent reports whether TakeEvent would return an event.
func (t *Transport) HasEvent() bool { return t.nextEvent < len(t.events) }

// TakeEvent removes the oldest event.
func (t *Transport) TakeEvent() (event Event, found bool) {
	if !t.HasEvent() {
		t.events, t.nextEvent = t.events[:0], 0
		return Event{}, false
	}
	event, t.events[t.nextEvent] = t.events[t.nextEvent], Event{}
	t.nextEvent++
	return event, true
}

// ReceiveOn takes one datagram that has arrived on a local link. The caller must take the resulting events before the next call.
func (t *Transport) ReceiveOn(now clock.Now, uplink fleet.UplinkID, from netip.AddrPort, datagram []byte) {
	t.counters.DatagramsReceived++
	t.counters.Uplinks[uplink].BytesReceived += uint64(len(datagram) + HeaderBytes)
	deliveries := t.sessions.Receive(now.Mono, from, datagram)
	for index := range deliveries {
		t.acceptOn(now, uplink, &deliveries[index])
	}
}

// Accept is ReceiveOn for a node of a wired relay, whose process has authenticated the datagram.
func (t *Transport) Accept(now clock.Now, delivery *mux.Delivery) {
	t.acceptOn(now, fleet.Primary, delivery)
}

func (t *Transport) acceptOn(now clock.Now, uplink fleet.UplinkID, delivery *mux.Delivery) {
	from := delivery.From
	received, err := t.sessions.Accept(delivery)
	if err == nil && received.Kind == session.KindTransport {
		err = t.received.Decode(received.Payload)
	}
	if err != nil && !errors.Is(err, session.ErrReplay) && !errors.Is(err, session.ErrCloned) {
		t.counters.DatagramsInvalid++
	}
	if errors.Is(err, session.ErrUnknownVersion) {
		t.counters.DatagramsUnknownVersion++
	}
	if received.PeerRestarted {
		t.EnsureLink(received.Peer).reset()
	}
	if l := t.byPeer[received.Peer]; errors.Is(err, session.ErrReplay) && l != nil && l.largest-received.Counter < reorderFrameCount {
		l.paths.recordCopy(now.Mono, l.paths.identifyArrival(uplink, from), l.largest-received.Counter, false)
		t.uplinks[uplink].heardAt = now.Mono
	}
	if errors.Is(err, mux.ErrOldEpoch) {
		t.EnsureLink(received.Peer).Announce(now)
	}
	if err != nil || delivery.IsRestart() {
		return
	}
	l, wireBytes := t.EnsureLink(received.Peer), delivery.Bytes+HeaderBytes
	t.scheduler.RecordReceived(wireBytes, l.isInCell())
	switch received.Kind {
	case session.KindReply:
		// Replies skip the schedule, so drop them when a flood of initiations fills the link.
		if len(received.Reply) > 0 && t.scheduler.GetBacklog(now.Mono) < time.Second {
			reply := Datagram{Peer: received.Peer, Address: from, Source: t.getSource(uplink, t.getExpectedSource(l)), Payload: t.takePayload(append(t.arena, received.Reply...))}
			t.queueDatagram(now.Mono, reply, l.isInCell(), true)
		}
	case session.KindResponse:
		// A response does not name the initiation that it answers. After a wrong guess the link is suspected again, or a trial succeeds.
		if source := &l.paths.source; l.liveness.isSuspected {
			source.selectSource(source.current)
			t.lastSource = source.selected
		}
		l.paths.newest, l.paths.newestAt = l.paths.identifyArrival(uplink, from), now.Mono
		// The peer cannot use the session before it gets a frame.
		l.confirmAlive(now.Mono, l.liveness.lastNeedsAck)
		l.pacer.lastSentAt = distantPast
		// A whole probeLifetime would outlast the next suspicion, whose handshake would renew it in turn.
		probeUntil := max(l.liveness.probeUntil, now.Mono+l.GetTimeout())
		l.Announce(now)
		l.liveness.probeUntil = probeUntil
		// While the primary link still sends, the peer drops each copy on the backup link as a duplicate, and never learns its address.
		if p := l.paths.findPath(l.paths.newest.path); p != nil && uplink == fleet.Backup && p.isDown {
			l.sendPathProbe(now.Mono, p, wire.PathRequest)
		}
	default:
		l.receiveFrame(now, l.paths.identifyArrival(uplink, from), received.Counter, &t.received, wireBytes)
	}
}

// Transmit returns the datagrams that are due, valid until the next call of ReceiveOn or Transmit, and
// the time at which to call it again.
func (t *Transport) Transmit(now clock.Now) (datagrams []Datagram, wakeAt time.Duration) {
	t.lastFrames = t.lastFrames[:0]
	t.updateBurst(now.Mono)
	wakeAt = t.scheduler.Run(now)
	probes, probeAt := t.sessions.TakeProbes(now.Mono)
	for _, probe := range probes {
		t.queueCloneProbe(now.Mono, probe)
	}
	datagrams = t.datagrams
	t.datagrams, t.arena = t.datagrams[:0], t.arena[:0]
	return datagrams, min(wakeAt, probeAt)
}

// queueCloneProbe sends on the primary path, and on one other at random. Only a probe of the peer's primary address goes to its backup link.
func (t *Transport) queueCloneProbe(now time.Duration, probe session.Probe) {
	paths := &t.EnsureLink(probe.Peer).paths
	others := paths.all[1:]
	if len(others) > 1 {
		others = others[t.random.IntN(len(others)):][:1]
	}
	for _, p := range slices.Concat(paths.all[:1], others) {
		address := probe.Address
		if p.id.GetRemote() == fleet.Backup {
			if address = p.address; probe.Address != paths.all[0].declaredAddress || !address.IsValid() {
				continue
			}
		}
		t.queueDatagram(now, Datagram{Peer: probe.Peer, Address: address, Source: t.getSource(p.id.GetLocal(), t.lastSource), Payload: probe.Payload}, false, p.id == 0)
	}
}

// takePayload returns the datagram that has just been appended to the arena.
func (t *Transport) takePayload(arena []byte) []byte {
	payload := arena[len(t.arena):len(arena):len(arena)]
	t.arena = arena
	return payload
}

// queueDatagram adds a datagram to the result of Transmit. isScheduled means that it takes capacity which the scheduler manages.
func (t *Transport) queueDatagram(now time.Duration, datagram Datagram, isInCell, isScheduled bool) {
	t.datagrams = append(t.datagrams, datagram)
	wireBytes := len(datagram.Payload) + HeaderBytes
	t.counters.DatagramsSent++
	t.counters.BytesSent += uint64(wireBytes)
	t.counters.Uplinks[datagram.Source.GetUplink()].BytesSent += uint64(wireBytes)
	if isScheduled {
		t.scheduler.RecordSent(now, wireBytes, isInCell)
	}
}

// SetFleet replaces the fleet. rekeyed lists the peers whose sessions were dropped.
func (t *Transport) SetFleet(self *fleet.Station, f *fleet.Fleet, rekeyed []fleet.StationID) {
	t.self, t.fleet = self, f
	t.loopback.setPeer(self)
	t.links = slices.DeleteFunc(t.links, func(l *Link) bool {
		station := f.FindByID(l.peer.ID)
		if station == nil || slices.Contains(rekeyed, l.peer.ID.GetProcess()) {
			l.reset()
		}
		if station == nil {
			l.pacer.isRemoved, l.liveness.isSuspected = true, true
			delete(t.byPeer, l.peer.ID)
			return true
		}
		l.setPeer(station)
		return false
	})
}

// GetCounters returns the traffic totals.
func (t *Transport) GetCounters() Counters { return t.counters }

// PeerStatus is the measured state of the path to one peer. A value is zero until it is measured.
type PeerStatus struct {
	Station   fleet.StationID
	Reachable bool
	// UsesBackup means that the path between the primary links is down, and another is not.
	UsesBackup bool
	RoundTrip  time.Duration
	Loss       float64
	// ClockOffset is the proven part of this station's clock minus the peer's.
	ClockOffset time.Duration
}

// hasProcessFailed reports whether l leads to a wired relay's process, one of whose cell nodes has stopped answering since l was last
// heard. That link has no keepalive, and would keep its last state.
func (t *Transport) hasProcessFailed(l *Link) bool {
	return l.peer.RelayOnly && !l.peer.ID.IsCell() && slices.ContainsFunc(t.links, func(other *Link) bool {
		return other.peer.ID.GetProcess() == l.peer.ID && other.liveness.isSuspected && other.liveness.silentSince > l.liveness.heardAt
	})
}

// ListPeers describes every peer that the station has tried to reach.
func (t *Transport) ListPeers(now clock.Now) []PeerStatus {
	peers := make([]PeerStatus, 0, len(t.links))
	for _, l := range t.links {
		status := PeerStatus{
			Station: l.peer.ID, Reachable: l.HasSession() && !l.liveness.isSuspected && !t.hasProcessFailed(l), Loss: l.fates.lostCount / max(l.fates.count, 1),
			UsesBackup: l.paths.active.id != 0, ClockOffset: t.clocks.GetPeerOffset(now, l.peer.ID),
		}
		if l.paths.active.sampleCount > 0 {
			status.RoundTrip = l.paths.active.roundTrip
		}
		peers = append(peers, status)
	}
	return peers
}
