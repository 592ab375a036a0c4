package mux

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/session"
)

// sharedInitiationInterval is the least time between the initiations that two streams send to one peer. Hundreds of links
// ask for one when a wired relay restarts, and each answered one costs a key agreement.
const sharedInitiationInterval = 200 * time.Millisecond

// Endpoint is the sessions as one node sees them, with a remote node for each peer. Its methods match those of
// session.Manager. It is not safe for concurrent use, but different Endpoints of a Mux are.
type Endpoint struct {
	mux     *Mux
	anchor  fleet.StationID
	streams map[fleet.StationID]*stream
	// last caches the stream to lastNode, since sending one frame takes several lookups.
	last     *stream
	lastNode fleet.StationID
}

// NewEndpoint returns the Endpoint of a cell node of this process. There must never be a second one for node, since
// its peers would continue their links. Call Reopen instead.
func (m *Mux) NewEndpoint(node fleet.StationID) *Endpoint {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.endpointCount++
	return &Endpoint{mux: m, anchor: node.GetAnchor(), streams: map[fleet.StationID]*stream{}}
}

// Reopen prepares the Endpoint for a node that has lost its links, and with them any delivery that it has not accepted.
func (e *Endpoint) Reopen() {
	e.mux.mutex.Lock()
	defer e.mux.mutex.Unlock()
	for _, s := range e.streams {
		if s.peer != nil && s.generation < s.peer.generation {
			s.startGeneration(s.peer.generation)
		} else {
			s.nextCounter += epochLength - s.nextCounter%epochLength
		}
	}
}

// startGeneration returns to the first epoch, in which a new process starts.
func (s *stream) startGeneration(generation uint64) {
	s.generation, s.nextCounter = generation, s.nextCounter%epochLength
}

func (e *Endpoint) ensureStream(node fleet.StationID) *stream {
	if e.last != nil && e.lastNode == node {
		return e.last
	}
	s := e.streams[node]
	if s == nil {
		m, anchors := e.mux, session.Stream{Local: e.anchor, Remote: node.GetAnchor()}
		if node.GetProcess() == m.self {
			s = &stream{anchors: anchors, isBundled: true}
		} else {
			m.mutex.Lock()
			s = m.ensureStream(m.ensurePeer(node.GetProcess()), anchors)
			m.mutex.Unlock()
		}
		e.streams[node] = s
	}
	e.last, e.lastNode = s, node
	return s
}

// IsEstablished reports whether a frame can be sent to node without a handshake.
func (e *Endpoint) IsEstablished(node fleet.StationID) bool {
	m := e.mux
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if node.GetProcess() == m.self {
		return m.hasCells
	}
	return m.sessions.IsEstablished(node.GetProcess())
}

// NeedsRekey reports whether the session with the process of node is due for replacement.
func (e *Endpoint) NeedsRekey(now time.Duration, node fleet.StationID) bool {
	e.mux.mutex.Lock()
	defer e.mux.mutex.Unlock()
	return e.mux.sessions.NeedsRekey(now, node.GetProcess())
}

// ComputeMessageMAC is session.Manager.ComputeMessageMAC.
func (e *Endpoint) ComputeMessageMAC(node fleet.StationID, message []byte) []byte {
	e.mux.mutex.Lock()
	defer e.mux.mutex.Unlock()
	return e.mux.sessions.ComputeMessageMAC(node.GetProcess(), message)
}

// VerifyMessageMAC is session.Manager.VerifyMessageMAC.
func (e *Endpoint) VerifyMessageMAC(node fleet.StationID, message, mac []byte) bool {
	e.mux.mutex.Lock()
	defer e.mux.mutex.Unlock()
	return e.mux.sessions.VerifyMessageMAC(node.GetProcess(), message, mac)
}

// GetNextCounter returns the counter of the next frame for node.
func (e *Endpoint) GetNextCounter(node fleet.StationID) uint64 {
	return e.ensureStream(node).nextCounter
}

// ChooseNode returns the node of station to which this one has lately sent the most, or station itself.
func (e *Endpoint) ChooseNode(station fleet.StationID) fleet.StationID {
	e.mux.mutex.Lock()
	defer e.mux.mutex.Unlock()
	if p := e.mux.peers[station]; p != nil && p.busiest != nil && p.busiest.anchors.Local == e.anchor {
		return fleet.NewCellID(station, p.busiest.anchors.Remote)
	}
	return station
}

// Initiate appends a handshake initiation for the process of node to dst, or returns nil. The new session's default is the
// stream that has lately sent the most, or else that to node.
func (e *Endpoint) Initiate(now time.Duration, node fleet.StationID, dst []byte) []byte {
	m, s := e.mux, e.ensureStream(node)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	p := s.peer
	if p == nil || p.initiator != nil && p.initiator != s && now-p.initiatedAt < sharedInitiationInterval {
		return nil
	}
	p.initiator, p.initiatedAt = s, now
	if p.busiest != nil {
		s = p.busiest
	}
	return m.sessions.InitiateStream(now, p.id, s.anchors, dst)
}

// Encrypt appends the datagram of a frame for node to dst. It returns nil, without using a counter, if there is no
// session or the link has yet to be reset. After Mux.EnableCells, what it appends for a wired relay is an Entry.
func (e *Endpoint) Encrypt(node fleet.StationID, dst, frame []byte) []byte {
	m, s := e.mux, e.ensureStream(node)
	next := entry{anchors: s.anchors, counter: s.nextCounter, frame: frame}
	if s.isBundled {
		s.nextCounter++
		return next.appendTo(append(dst, entriesPrefix))
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	p := s.peer
	if s.generation != p.generation {
		return nil
	}
	plaintext := frame
	switch sessionCounter := m.sessions.GetNextCounter(p.id); {
	case m.sessions.GetDefaultStream(p.id) != s.anchors || sessionCounter < next.counter:
		m.plaintext = next.appendTo(append(m.plaintext[:0], entriesPrefix))
		plaintext = m.plaintext
	case sessionCounter > next.counter:
		m.plaintext = append(binary.AppendUvarint(append(m.plaintext[:0], offsetPrefix), sessionCounter-next.counter), frame...)
		plaintext = m.plaintext
	}
	if dst = m.sessions.Encrypt(p.id, dst, plaintext); dst != nil {
		s.nextCounter++
		p.countFrame(s)
	}
	return dst
}

// Receive is Mux.Receive, for a station that runs no cell node.
func (e *Endpoint) Receive(now time.Duration, from netip.AddrPort, datagram []byte) []Delivery {
	return e.mux.Receive(now, from, datagram)
}

// Accept takes the node's next delivery. If PeerRestarted is set in the result, the caller must reset the link before
// it sends anything. A delivery from before an earlier such reset is session.ErrReplay.
func (e *Endpoint) Accept(d *Delivery) (session.Received, error) {
	received := d.Received
	if d.Peer == 0 {
		return received, d.Err
	}
	s := e.ensureStream(d.Peer)
	if d.generation < s.generation {
		return session.Received{}, session.ErrReplay
	}
	if received.PeerRestarted = d.generation > s.generation; received.PeerRestarted {
		s.startGeneration(d.generation)
	}
	switch epoch, ownEpoch := d.Counter/epochLength, s.nextCounter/epochLength; {
	case d.Err != nil || d.Kind != session.KindTransport:
	case epoch > ownEpoch:
		received.PeerRestarted, s.nextCounter = true, epoch*epochLength
	case epoch < ownEpoch:
		return received, ErrOldEpoch
	}
	return received, d.Err
}

// TakeProbes is session.Manager.TakeProbes for the station itself. A cell node sends none.
func (e *Endpoint) TakeProbes(now time.Duration) (probes []session.Probe, wakeAt time.Duration) {
	if e.anchor != 0 {
		return nil, clock.Never
	}
	e.mux.mutex.Lock()
	defer e.mux.mutex.Unlock()
	return e.mux.sessions.TakeProbes(now)
}
