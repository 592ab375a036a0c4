package mux

import (
	"net/netip"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/session"
)

// Entry is a frame for a node of a wired relay. It is not encrypted, and must go to Mux.DeliverLocally or into a Bundle.
type Entry struct {
	stream     *stream
	generation uint64
	// encoded starts with entriesPrefix.
	encoded []byte
}

// FindEntry reports whether payload, which the Endpoint has just produced for node, is an Entry and not a datagram.
// The Entry aliases payload.
func (e *Endpoint) FindEntry(node fleet.StationID, payload []byte) (entry Entry, found bool) {
	// The other payloads of a bundled stream are handshakes and probes, which start with the wire version.
	if payload[0] != entriesPrefix {
		return Entry{}, false
	}
	s := e.ensureStream(node)
	return Entry{stream: s, generation: s.generation, encoded: payload}, s.isBundled
}

// IsLocal reports whether the entry is for another node of this process.
func (e *Entry) IsLocal() bool { return e.stream.peer == nil }

// DeliverLocally returns the delivery of a local entry, which aliases it. address is that of this process.
func (m *Mux) DeliverLocally(e *Entry, address netip.AddrPort) Delivery {
	reader := newPayloadReader(&session.Received{Payload: e.encoded})
	decoded, entryBytes, err := reader.readEntry()
	return Delivery{
		Received: session.Received{Peer: fleet.NewCellID(m.self, decoded.anchors.Remote), Kind: session.KindTransport, Counter: decoded.counter, Payload: decoded.frame},
		Err:      err, Node: fleet.NewCellID(m.self, decoded.anchors.Local), From: address, Bytes: entryBytes,
	}
}

// Bundle collects the entries of one datagram for one other wired relay. The zero value is empty.
type Bundle struct {
	peer       *peer
	generation uint64
	plaintext  []byte
}

// IsEmpty reports whether the bundle holds no entry.
func (b *Bundle) IsEmpty() bool { return len(b.plaintext) == 0 }

// Add copies e into the bundle. It returns false if the bundle must be flushed first.
func (b *Bundle) Add(e *Entry) (isAdded bool) {
	switch {
	case b.IsEmpty():
		b.peer, b.generation, b.plaintext = e.stream.peer, e.generation, append(b.plaintext, e.encoded...)
	case e.generation != b.generation || len(b.plaintext)+len(e.encoded)-1 > maxBundleBytes:
		return false
	default:
		b.plaintext = append(b.plaintext, e.encoded[1:]...)
	}
	return true
}

// Flush empties a bundle that is not empty, and appends its datagram to dst. It returns nil if the session that the
// entries were made for has ended.
func (m *Mux) Flush(b *Bundle, dst []byte) []byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	plaintext := b.plaintext
	if b.plaintext = b.plaintext[:0]; b.generation != b.peer.generation {
		return nil
	}
	return m.sessions.Encrypt(b.peer.id, dst, plaintext)
}
