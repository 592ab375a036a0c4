// Package session encrypts and authenticates datagrams between pairs of stations, with
// Noise_KK_25519_ChaChaPoly_SHA256. It is deterministic: time and randomness are parameters.
//
// A station has a random incarnation for each peer, which is new after a restart and after SetFleet
// drops that peer. Counters and replay windows belong to incarnations, so a new handshake between
// the same two incarnations is invisible to the caller. Keys are fresh in every handshake and nothing
// is stored, so neither a disk rollback nor a wrong clock can cause nonce reuse or a refusal.
//
// A station cannot tell that its peer has lost a session. The caller must call Initiate again when
// a peer stops answering, even if IsEstablished is true.
//
// While a peer's key has two live holders, the peer has no session, which equals a cut link. The
// caller only has to send what TakeProbes returns.
package session

import (
	"fmt"
	"io"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

const (
	rekeyAge = time.Hour
	// responderRekeyDelay lets the initiator of a session replace it before the responder tries to.
	responderRekeyDelay = 5 * time.Minute
)

// Kind tells the caller what to do with a received datagram.
type Kind uint8

const (
	// KindReply asks the caller to send Reply, unless it is empty, to the datagram's source address.
	// The datagram may be a replay, so it proves nothing about the peer's address or liveness.
	KindReply Kind = iota + 1
	// KindResponse completes a handshake. The peer cannot use the session until the caller has sent
	// it a transport datagram.
	KindResponse
	// KindTransport carries a Payload that was never delivered before.
	KindTransport
)

// Received is an authenticated datagram. Reply and Payload are valid until the next call of Decrypt.
type Received struct {
	Peer    fleet.StationID
	Kind    Kind
	Reply   []byte
	Counter uint64
	Payload []byte
	// Stream is the default of the session that the datagram belongs to, or zero if there is none.
	Stream Stream
	// PeerRestarted is true on the first datagram that proves a new incarnation of a peer that had
	// an established one. No datagram of an earlier incarnation is delivered afterwards.
	PeerRestarted bool
}

// Manager holds all sessions of one station. It is not safe for concurrent use.
type Manager struct {
	keys   *keyring
	random io.Reader
	peers  map[fleet.StationID]*peerState
	// lastPeer caches a lookup in peers, since sending one frame takes several.
	lastPeer *peerState
	// byIndex has a list for each index, because a relay may hold more sessions than there are indexes.
	byIndex   map[uint16][]*session
	nextIndex uint16
	// sequence is a logical clock that orders handshake events.
	sequence uint64
	// clonedUntil holds the end of each conflict. Entries may have expired.
	clonedUntil map[fleet.StationID]time.Duration
	probes      probeSchedule

	nonce  [chacha20poly1305.NonceSize]byte
	output [MaxDatagramBytes]byte
}

// New returns a Manager for station self, whose public key in f must match key.
func New(self fleet.StationID, key fleet.PrivateKey, f *fleet.Fleet, random io.Reader) (*Manager, error) {
	station := f.FindByID(self)
	if station == nil {
		return nil, fmt.Errorf("station ID %d is not in the fleet", self)
	}
	keys := newKeyring(self, key, f)
	if keys.public != station.PublicKey {
		return nil, fmt.Errorf("the private key belongs to public key %v, but the fleet lists %v for station %q",
			keys.public, station.PublicKey, station.Name)
	}
	// A random first index makes datagrams for an earlier process unlikely to match a session.
	firstIndex, err := readUint64(random)
	if err != nil {
		return nil, err
	}
	return &Manager{
		keys:        keys,
		random:      random,
		peers:       make(map[fleet.StationID]*peerState),
		byIndex:     make(map[uint16][]*session),
		nextIndex:   uint16(firstIndex),
		clonedUntil: make(map[fleet.StationID]time.Duration),
	}, nil
}

// GetSelf returns the station that holds the sessions.
func (m *Manager) GetSelf() fleet.StationID { return m.keys.self }

// GetFleet returns the current fleet.
func (m *Manager) GetFleet() *fleet.Fleet { return m.keys.fleet }

// findPeer returns nil for a peer with which no handshake has started.
func (m *Manager) findPeer(peer fleet.StationID) *peerState {
	if m.lastPeer == nil || m.lastPeer.id != peer {
		m.lastPeer = m.peers[peer]
	}
	return m.lastPeer
}

// IsEstablished reports whether Encrypt would work for peer.
func (m *Manager) IsEstablished(peer fleet.StationID) bool {
	p := m.findPeer(peer)
	return p != nil && p.current != nil
}

// NeedsRekey reports whether the session with peer is older than about an hour. It stays usable.
func (m *Manager) NeedsRekey(now time.Duration, peer fleet.StationID) bool {
	if !m.IsEstablished(peer) {
		return false
	}
	current := m.findPeer(peer).current
	if current.isResponder() {
		now -= responderRekeyDelay
	}
	return now-current.createdAt >= rekeyAge
}

// GetNextCounter returns the counter that the next Encrypt for peer will use. It starts at 0 and
// continues across handshakes and the peer's restarts.
func (m *Manager) GetNextCounter(peer fleet.StationID) uint64 {
	if p := m.findPeer(peer); p != nil {
		return p.nextCounter
	}
	return 0
}

// Decrypt authenticates datagram, whose source address is from, and neither modifies nor retains it.
// It does not allocate for a transport datagram. For a duplicate of one it returns the content together with ErrReplay.
func (m *Manager) Decrypt(now time.Duration, from netip.AddrPort, datagram []byte) (Received, error) {
	length := len(datagram)
	if length == 0 {
		return Received{}, ErrMalformed
	}
	switch first := datagram[0]; {
	case first&(transportBit>>8) != 0:
		if length >= Overhead && length <= MaxDatagramBytes {
			return m.receiveTransport(now, from, datagram)
		}
	case first>>4 != WireVersion:
		return Received{}, ErrUnknownVersion
	case first == typeInitiation && getInitiationBodyBytes(length) != 0:
		return m.receiveInitiation(now, datagram)
	case first == typeResponse && length == responseBytes:
		return m.receiveResponse(now, from, datagram)
	case first == typeChallenge && length == challengeBytes:
		return m.receiveChallenge(datagram)
	case first >= typeProbe && first <= typeCloneNotice && length == probeBytes:
		return m.receiveProbe(now, from, datagram)
	case first == typeIdentityQuery && length == identityQueryBytes:
		return m.answerIdentityQuery(now, datagram)
	}
	return Received{}, ErrMalformed
}

// SetFleet replaces the fleet and the station's own key. It forgets every peer that was removed or
// re-keyed, or all peers if key changed, and returns their IDs in ascending order.
func (m *Manager) SetFleet(f *fleet.Fleet, key fleet.PrivateKey) (dropped []fleet.StationID) {
	m.keys.update(f, key)
	m.lastPeer = nil
	for id, p := range m.peers {
		if m.keys.pairs[id] != p.keys {
			m.dropSessions(p, func(*session) bool { return true })
			delete(m.peers, id)
			delete(m.clonedUntil, id)
			m.probes.removeTargets(func(target *probeTarget) bool { return target.peer == p })
			dropped = append(dropped, id)
		}
	}
	slices.Sort(dropped)
	return dropped
}
