// Package mux carries the links of many nodes over the sessions of one process. A node is the station itself, or one
// of the cell nodes of a wired relay, and a stream is the frames between one local and one remote node.
//
// Each stream numbers its frames without gaps, as acknowledgements require. The session has one counter and one replay
// window for all of them. A datagram of a session's default stream is the bare frame for as long as both counters agree,
// so a member that talks to one cell of a wired relay pays nothing for the others.
//
// A stream's state belongs to one incarnation of the peer. After the peer's restart, the stream sends nothing until
// its node has accepted the Delivery that says so. Else an entry for the earlier process could reach the new one, which
// would take its handle for another decision's.
//
// A cell node can also lose its links while its process goes on. The high bits of a stream's counters are therefore an epoch,
// which both ends share. A higher one resets the link like a restart, and a frame of a lower one is dropped.
package mux

import (
	"errors"
	"net/netip"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/session"
)

const (
	// maxRelayStreamCount bounds the streams that a wired relay can create. Two with 256 cells each stay within it.
	maxRelayStreamCount = 1 << 17
	// Any other peer can create one stream for each local node, and spareStreamCount for the cells that only its own fleet file has.
	spareStreamCount = 64
	// maxBusiestLead frames to a station's new cell outweigh all those to its previous one.
	maxBusiestLead = 16
	// epochLength frames fit in one epoch, which is centuries of a busy link.
	epochLength = 1 << 40
)

// ErrUnknownNode is the result of a frame from or for a cell node of a station that is no wired relay.
var ErrUnknownNode = errors.New("frame names a cell node that its process cannot run")

// ErrOldEpoch is the result of a frame for a link that Endpoint.Reopen has ended. Its sender learns that from any frame.
var ErrOldEpoch = errors.New("frame belongs to an earlier epoch of its stream")

// Delivery is one input of a node: a frame, a step of a handshake, a restart, or the error of a datagram.
type Delivery struct {
	// Received has the remote node in Peer, and the stream's counter. Its Kind is zero for a restart or an error.
	session.Received
	Err error
	// Node is the local node.
	Node fleet.StationID
	From netip.AddrPort
	// Bytes is the part of the UDP payload that the delivery accounts for.
	Bytes int

	// generation is that of the peer, or zero between two nodes of this process.
	generation uint64
}

// IsRestart reports whether the delivery only says that its peer has restarted. Such a delivery must not be dropped.
func (d *Delivery) IsRestart() bool { return d.Kind == 0 && d.Err == nil }

// peer is another process. Mux.mutex guards all its fields.
type peer struct {
	id fleet.StationID
	// isWiredRelay is as of the current fleet. No other process may send as a cell node, which peers trust as a relay.
	isWiredRelay bool
	// generation counts the incarnations that have ended.
	generation uint64
	// streams is in order of creation.
	streams  []*stream
	byAnchor map[session.Stream]*stream
	// busiest has sent busiestLead frames more than the others together, and is nil if none has sent any.
	busiest     *stream
	busiestLead int
	// initiator asked for the last initiation.
	initiator   *stream
	initiatedAt time.Duration
	// heardAt is when its last frame arrived.
	heardAt time.Duration
}

// countFrame takes a datagram that s has sent.
func (p *peer) countFrame(s *stream) {
	if s == p.busiest {
		p.busiestLead = min(p.busiestLead+1, maxBusiestLead)
	} else if p.busiestLead--; p.busiestLead < 0 {
		p.busiest, p.busiestLead = s, 1
	}
}

// stream is the sending state of one link. Its Endpoint alone writes it, except during Mux.SetFleet.
type stream struct {
	// peer is nil if both nodes belong to this process.
	peer        *peer
	anchors     session.Stream
	nextCounter uint64
	// generation is that of peer which the link has been reset for.
	generation uint64
	// isBundled means that frames leave the Endpoint as entries, and not as datagrams.
	isBundled bool
}

// Mux is the sessions of one process. It is safe for concurrent use, except where a method says otherwise.
type Mux struct {
	self fleet.StationID
	root *Endpoint

	mutex         sync.Mutex
	sessions      *session.Manager
	fleet         *fleet.Fleet
	peers         map[fleet.StationID]*peer
	hasCells      bool
	endpointCount int

	deliveries []Delivery
	plaintext  []byte
}

// New takes sessions over.
func New(sessions *session.Manager) *Mux {
	m := &Mux{self: sessions.GetSelf(), sessions: sessions, fleet: sessions.GetFleet(), peers: map[fleet.StationID]*peer{}}
	m.root = m.NewEndpoint(m.self)
	return m
}

// GetRoot returns the Endpoint of the station itself.
func (m *Mux) GetRoot() *Endpoint { return m.root }

// EnableCells makes the Mux deliver to cell nodes, and bundle the frames for other wired relays. From then on the
// output of every Endpoint must pass Endpoint.FindEntry. No Endpoint may be in use during the call.
func (m *Mux) EnableCells() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hasCells = true
	m.updatePeers()
}

func (m *Mux) isBundled(p *peer) bool { return m.hasCells && p.isWiredRelay }

func (m *Mux) isWiredRelay(id fleet.StationID) bool {
	station := m.fleet.FindByID(id)
	return station != nil && station.RelayOnly
}

func (m *Mux) updatePeers() {
	for _, p := range m.peers {
		p.isWiredRelay = m.isWiredRelay(p.id)
		for _, s := range p.streams {
			s.isBundled = m.isBundled(p)
		}
	}
}

// SetFleet is session.Manager.SetFleet. No Endpoint may be in use during the call, and each node must then reset its
// links to the nodes of the dropped stations.
func (m *Mux) SetFleet(f *fleet.Fleet, key fleet.PrivateKey) (dropped []fleet.StationID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.fleet, dropped = f, m.sessions.SetFleet(f, key)
	for _, id := range dropped {
		if p := m.peers[id]; p != nil {
			p.generation++
			for _, s := range p.streams {
				s.nextCounter, s.generation = 0, p.generation
			}
		}
	}
	m.updatePeers()
	return dropped
}

func (m *Mux) ensurePeer(id fleet.StationID) *peer {
	p := m.peers[id]
	if p == nil {
		p = &peer{id: id, isWiredRelay: m.isWiredRelay(id), byAnchor: map[session.Stream]*stream{}}
		m.peers[id] = p
	}
	return p
}

func (m *Mux) ensureStream(p *peer, anchors session.Stream) *stream {
	s := p.byAnchor[anchors]
	if s == nil {
		s = &stream{peer: p, anchors: anchors, generation: p.generation, isBundled: m.isBundled(p)}
		p.byAnchor[anchors], p.streams = s, append(p.streams, s)
	}
	return s
}

// Receive authenticates one datagram, and returns its deliveries, which are valid until the next call. Each node must
// get its own in order. Calls must not overlap.
func (m *Mux) Receive(now time.Duration, from netip.AddrPort, datagram []byte) []Delivery {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.deliveries = m.deliveries[:0]
	received, err := m.sessions.Decrypt(now, from, datagram)
	delivery := Delivery{Received: received, Err: err, Node: m.self, From: from, Bytes: len(datagram)}
	if received.Peer == 0 {
		m.deliveries = append(m.deliveries, delivery)
		return m.deliveries
	}
	p := m.ensurePeer(received.Peer)
	if received.PeerRestarted {
		p.generation++
		for _, s := range p.streams {
			m.addDelivery(s, Delivery{From: from})
		}
	}
	switch {
	case received.Kind == session.KindTransport:
		if err == nil {
			p.heardAt = now
		}
		m.splitPayload(p, delivery)
	case received.Kind == session.KindResponse && p.initiator != nil:
		m.addDelivery(p.initiator, delivery)
	default:
		anchors := m.restrictAnchors(p, received.Stream)
		if !m.hasRoomForStream(p, anchors) {
			anchors = session.Stream{}
		}
		m.addDelivery(m.ensureStream(p, anchors), delivery)
	}
	return m.deliveries
}

// restrictAnchors returns anchors with the station itself at each end that cannot have a cell node.
func (m *Mux) restrictAnchors(p *peer, anchors session.Stream) session.Stream {
	if !m.hasCells {
		anchors.Local = 0
	}
	if !p.isWiredRelay {
		anchors.Remote = 0
	}
	return anchors
}

func (m *Mux) hasRoomForStream(p *peer, anchors session.Stream) bool {
	return len(p.streams) < m.endpointCount+spareStreamCount || p.isWiredRelay && len(p.streams) < maxRelayStreamCount || p.byAnchor[anchors] != nil
}

func (m *Mux) addDelivery(s *stream, d Delivery) {
	d.Node, d.Peer = fleet.NewCellID(m.self, s.anchors.Local), fleet.NewCellID(s.peer.id, s.anchors.Remote)
	d.generation = s.peer.generation
	m.deliveries = append(m.deliveries, d)
}

// splitPayload adds a delivery for each frame of a transport datagram. The first accounts for the datagram's overhead.
func (m *Mux) splitPayload(p *peer, datagram Delivery) {
	reader, overhead := newPayloadReader(&datagram.Received), session.Overhead
	for reader.hasEntry() {
		e, entryBytes, err := reader.readEntry()
		if err == nil && (m.restrictAnchors(p, e.anchors) != e.anchors || !m.hasRoomForStream(p, e.anchors)) {
			err = ErrUnknownNode
		}
		if err != nil {
			m.deliveries = append(m.deliveries, Delivery{Err: err, Node: m.self, From: datagram.From})
			continue
		}
		datagram.Counter, datagram.Payload, datagram.Bytes, overhead = e.counter, e.frame, entryBytes+overhead, 0
		m.addDelivery(m.ensureStream(p, e.anchors), datagram)
	}
}

// HasHeardSince reports whether any node of station has sent a frame that arrived after since.
func (m *Mux) HasHeardSince(station fleet.StationID, since time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	p := m.peers[station]
	return p != nil && p.heardAt > max(since, 0)
}

// IsCloned is session.Manager.IsCloned.
func (m *Mux) IsCloned(now time.Duration, station fleet.StationID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.sessions.IsCloned(now, station)
}

// ListClones is session.Manager.ListClones.
func (m *Mux) ListClones(now time.Duration) []fleet.StationID {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.sessions.ListClones(now)
}

// SealThreshold is session.Manager.SealThreshold.
func (m *Mux) SealThreshold(member fleet.StationID, context []byte, threshold uint16) (seal [session.SealBytes]byte, ok bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.sessions.SealThreshold(member, context, threshold)
}

// UnsealThreshold is session.Manager.UnsealThreshold.
func (m *Mux) UnsealThreshold(initiator fleet.StationID, context []byte, seal [session.SealBytes]byte) (uint16, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.sessions.UnsealThreshold(initiator, context, seal)
}
