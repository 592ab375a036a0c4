package session

import (
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"time"

	"github.com/flynn/noise"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// maxConfirmed bounds a peer's confirmed sessions: the one that each side encrypts with, and two more
// for datagrams that are in flight during a simultaneous rekey.
const maxConfirmed = 4

type sessionState uint8

const (
	// stateInitiated waits for a response and has no transport keys.
	stateInitiated sessionState = iota
	// statePending has answered an initiation, possibly a replay, and waits for a transport datagram.
	statePending
	stateConfirmed
	// stateRetired belongs to an incarnation that is no longer established. It delivers nothing.
	stateRetired
)

// session is one handshake and the transport keys that it produced.
type session struct {
	peer                    *peerState
	state                   sessionState
	localIndex, remoteIndex uint16
	createdAt               time.Duration
	// createdSequence precedes the first use of this station's ephemeral key, so a peer that
	// completes the handshake was running after it.
	createdSequence uint64
	remote          hello
	send, receive   cipher.AEAD

	// stream is that of the initiation.
	stream Stream

	// initiation excludes the cookie and the MAC.
	initiation []byte
	// response is kept by the responder only.
	response []byte
	// handshake and cookie are kept in stateInitiated only.
	handshake *noise.HandshakeState
	cookie    []byte
}

func (s *session) isResponder() bool { return s.response != nil }

// peerState is everything that belongs to this station's incarnation for one peer.
type peerState struct {
	id          fleet.StationID
	keys        *pairKeys
	incarnation uint64
	nextCounter uint64
	// cookie is the single-use value of the outstanding challenge, or nil.
	cookie []byte

	// sessions is in order of creation.
	sessions []*session
	// current encrypts. It is nil until an incarnation of the peer is established, and then belongs to it.
	current *session
	// lastDecrypted decrypted the highest counter, so the peer probably still encrypts with it.
	lastDecrypted *session
	// heardSequence is a time by which the established incarnation had started.
	heardSequence uint64
	window        replayWindow
	// isRestartDue means that the next established incarnation is reported as a restart.
	isRestartDue bool

	// holders includes established, which is nil whenever current is.
	holders     []*holder
	established *holder
}

// findOldest returns the oldest session in state, or nil, and the number of sessions in state.
func (p *peerState) findOldest(state sessionState) (oldest *session, count int) {
	for _, s := range slices.Backward(p.sessions) {
		if s.state == state {
			oldest = s
			count++
		}
	}
	return oldest, count
}

// isEstablishedWith reports whether s belongs to the peer's established incarnation.
func (p *peerState) isEstablishedWith(s *session) bool {
	return p.current != nil && p.current.remote.incarnation == s.remote.incarnation
}

func (m *Manager) getOrCreatePeer(id fleet.StationID, keys *pairKeys) (*peerState, error) {
	if p := m.peers[id]; p != nil {
		return p, nil
	}
	incarnation, err := readUint64(m.random)
	if err != nil {
		return nil, err
	}
	p := &peerState{id: id, keys: keys, incarnation: incarnation}
	m.peers[id] = p
	return p, nil
}

func (m *Manager) advanceSequence() uint64 {
	m.sequence++
	return m.sequence
}

func (m *Manager) newSession(now time.Duration, p *peerState, state sessionState) *session {
	m.nextIndex++
	return &session{peer: p, state: state, localIndex: m.nextIndex & indexMask, createdAt: now, createdSequence: m.advanceSequence()}
}

func (m *Manager) addSession(s *session) {
	s.peer.sessions = append(s.peer.sessions, s)
	m.byIndex[s.localIndex] = append(m.byIndex[s.localIndex], s)
}

func (m *Manager) dropSession(target *session) {
	m.dropSessions(target.peer, func(s *session) bool { return s == target })
}

func (m *Manager) dropSessions(p *peerState, shouldDrop func(*session) bool) {
	p.sessions = slices.DeleteFunc(p.sessions, func(s *session) bool {
		if !shouldDrop(s) {
			return false
		}
		m.byIndex[s.localIndex] = slices.DeleteFunc(m.byIndex[s.localIndex], func(other *session) bool { return other == s })
		if len(m.byIndex[s.localIndex]) == 0 {
			delete(m.byIndex, s.localIndex)
		}
		return true
	})
}

// confirmSession records that the peer completed the handshake of s, and reports whether that
// replaced an established incarnation. heardSequence is when the peer's half of the handshake arrived.
//
// Incarnations are random, so they are ordered by causality. Unless the key is cloned they never
// overlap, so one that completes a handshake created after another was received is the later of the
// two. Every handshake that could lead to an earlier incarnation is dropped here or refused in
// receiveResponse.
func (m *Manager) confirmSession(now time.Duration, from netip.AddrPort, s *session, heardSequence uint64) (restarted bool, err error) {
	p := s.peer
	h, err := m.recordHolder(now, p, from, s.remote.incarnation, heardSequence, moment{sequence: s.createdSequence, at: s.createdAt})
	if err == nil && h.isRetired && h.ownIncarnation == p.incarnation {
		// The holder outlived its successor, and would continue where it was interrupted.
		err = ErrCloned
	}
	if err != nil {
		m.renewIncarnation(now, p)
		return false, err
	}
	s.state = stateConfirmed
	if !p.isEstablishedWith(s) {
		if p.current != nil {
			m.retireEstablished(now, p)
		}
		restarted, h.isRetired = p.isRestartDue, false
		p.established, p.current, p.heardSequence = h, s, heardSequence
		m.dropSessions(p, func(other *session) bool { return other.state == stateRetired && p.isEstablishedWith(other) })
	} else if s.createdSequence > p.current.createdSequence {
		// A late response or confirmation does not bring back a session that the peer may have dropped.
		p.current = s
	}
	staleBefore := max(p.heardSequence, s.createdSequence)
	m.dropSessions(p, func(other *session) bool {
		if other.state == stateInitiated || other.state == stateRetired || p.isEstablishedWith(other) {
			return false
		}
		return other.createdSequence < staleBefore
	})
	if _, count := p.findOldest(stateConfirmed); count > maxConfirmed {
		m.dropSession(p.sessions[slices.IndexFunc(p.sessions, func(other *session) bool {
			return other.state == stateConfirmed && other != s && other != p.current && other != p.lastDecrypted
		})])
	}
	return restarted, nil
}

func readBytes(random io.Reader, length int) ([]byte, error) {
	value := make([]byte, length)
	if _, err := io.ReadFull(random, value); err != nil {
		return nil, fmt.Errorf("read random bytes: %w", err)
	}
	return value, nil
}

func readUint64(random io.Reader) (uint64, error) {
	value, err := readBytes(random, 8)
	if err != nil {
		return 0, err
	}
	return binary.BigEndian.Uint64(value), nil
}
