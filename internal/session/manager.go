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
package session

import (
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/pelham-grid/gonogo/internal/fleet"
)

const (
	rekeyAge = time.Hour
	// responderRekeyDelay lets the initiator of a session replace it before the responder tries to.
	responderRekeyDelay = 5 * time.Minute
)

// Kind tells the caller what to do with a received datagram.
type Kind uint8

const (
	// KindInitiation asks the caller to send Reply to the datagram's source address. The datagram
	// may be a replay, so it proves nothing about the peer's address or liveness.
	KindInitiation Kind = iota + 1
	// KindResponse completes a handshake. The peer cannot use the session until the caller has sent
	// it a sealed datagram.
	KindResponse
	// KindTransport carries a Payload that was never delivered before.
	KindTransport
)

// Received is an authenticated datagram. Reply and Payload are valid until the next call of Open.
type Received struct {
	Peer    fleet.StationID
	Kind    Kind
	Reply   []byte
	Counter uint64
	Payload []byte
	// PeerRestarted is true on the first datagram that proves a new incarnation of a peer that had
	// an established one. No datagram of an earlier incarnation opens afterwards.
	PeerRestarted bool
}

// Manager holds all sessions of one station. It is not safe for concurrent use.
type Manager struct {
	keys   *keyring
	random io.Reader
	peers  map[fleet.StationID]*peerState
	// byIndex has a list for each index, because a relay may hold more than 65,536 sessions.
	byIndex   map[uint16][]*session
	nextIndex uint16
	// sequence is a logical clock that orders handshake events.
	sequence uint64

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
		keys:      keys,
		random:    random,
		peers:     make(map[fleet.StationID]*peerState),
		byIndex:   make(map[uint16][]*session),
		nextIndex: uint16(firstIndex),
	}, nil
}

// IsEstablished reports whether Seal would work for peer.
func (m *Manager) IsEstablished(peer fleet.StationID) bool {
	p := m.peers[peer]
	return p != nil && p.current != nil
}

// NeedsRekey reports whether the session with peer is older than about an hour. It stays usable.
func (m *Manager) NeedsRekey(now time.Duration, peer fleet.StationID) bool {
	if !m.IsEstablished(peer) {
		return false
	}
	current := m.peers[peer].current
	if current.isResponder() {
		now -= responderRekeyDelay
	}
	return now-current.createdAt >= rekeyAge
}

// GetNextCounter returns the counter that the next Seal for peer will use. It starts at 0 and
// continues across handshakes and the peer's restarts.
func (m *Manager) GetNextCounter(peer fleet.StationID) uint64 {
	if p := m.peers[peer]; p != nil {
		return p.nextCounter
	}
	return 0
}

// Open authenticates datagram, which it neither modifies nor retains. It does not allocate for a
// transport datagram.
func (m *Manager) Open(now time.Duration, datagram []byte) (Received, error) {
	length := len(datagram)
	if length == 0 {
		return Received{}, ErrMalformed
	}
	switch first := datagram[0]; {
	case first>>4 != WireVersion:
		return Received{}, ErrUnknownVersion
	case first == typeTransport && length >= Overhead && length <= MaxDatagramBytes:
		return m.openTransport(datagram)
	case first == typeInitiation && (length == initiationBytes || length == initiationBytes+cookieBytes):
		return m.openInitiation(now, datagram)
	case first == typeResponse && length == responseBytes:
		return m.openResponse(datagram)
	case first == typeChallenge && length == challengeBytes:
		return m.openChallenge(datagram)
	}
	return Received{}, ErrMalformed
}

// SetFleet replaces the fleet and the station's own key. It forgets every peer that was removed or
// re-keyed, or all peers if key changed, and returns their IDs in ascending order.
func (m *Manager) SetFleet(f *fleet.Fleet, key fleet.PrivateKey) (dropped []fleet.StationID) {
	m.keys.update(f, key)
	for id, p := range m.peers {
		if m.keys.pairs[id] != p.keys {
			m.dropSessions(p, func(*session) bool { return true })
			delete(m.peers, id)
			dropped = append(dropped, id)
		}
	}
	slices.Sort(dropped)
	return dropped
}
