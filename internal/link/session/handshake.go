package session

import (
	"bytes"
	"crypto/cipher"
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/flynn/noise"
	"golang.org/x/crypto/chacha20poly1305"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

const (
	// initiationLifetime is how long Initiate repeats one initiation, and so the longest round trip.
	initiationLifetime = 10 * time.Second
	// A peer has at most maxPending unconfirmed sessions. One that is younger than pendingLifetime is
	// evicted only for an initiation that answers a challenge, which a replay cannot do. This bounds
	// the memory and key agreements that replays cost, and keeps them from starving a real handshake.
	maxPending      = 3
	pendingLifetime = 30 * time.Second
)

// hello is the encrypted payload of both handshake messages.
type hello struct {
	incarnation uint64
	// nextCounter is the base from which the receiver expands truncated counters.
	nextCounter uint64
}

func (p *peerState) encodeHello() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, p.incarnation), p.nextCounter)
}

func decodeHello(payload []byte) hello {
	return hello{incarnation: binary.BigEndian.Uint64(payload), nextCounter: binary.BigEndian.Uint64(payload[8:])}
}

// Initiate appends a handshake initiation for peer to dst. It returns nil if peer is this station,
// is not in the fleet or is cloned, or if the random source fails. Calls within initiationLifetime
// return the same initiation until it is answered. An existing session stays usable.
func (m *Manager) Initiate(now time.Duration, peer fleet.StationID, dst []byte) []byte {
	return m.InitiateStream(now, peer, Stream{}, dst)
}

// InitiateStream is Initiate for a session whose default is stream. It has no effect on an outstanding initiation.
func (m *Manager) InitiateStream(now time.Duration, peer fleet.StationID, stream Stream, dst []byte) []byte {
	keys := m.keys.getPairKeys(peer)
	if keys == nil || peer == m.keys.self || m.IsCloned(now, peer) {
		return nil
	}
	p, err := m.getOrCreatePeer(peer, keys)
	if err != nil {
		return nil
	}
	s, _ := p.findOldest(stateInitiated)
	if s == nil || now-s.createdAt >= initiationLifetime {
		m.dropSessions(p, func(other *session) bool { return other.state == stateInitiated })
		if s, err = m.createInitiation(now, p, stream); err != nil {
			return nil
		}
	}
	return s.appendInitiation(dst)
}

func (m *Manager) createInitiation(now time.Duration, p *peerState, stream Stream) (*session, error) {
	s := m.newSession(now, p, stateInitiated)
	header := binary.BigEndian.AppendUint32(make([]byte, 0, initiationBodyBytes+streamBytes), typeInitiation<<24|uint32(m.keys.self))
	header = binary.BigEndian.AppendUint16(header, s.localIndex)
	var err error
	if s.handshake, err = m.newHandshake(p.keys, header, true); err != nil {
		return nil, err
	}
	if s.initiation, _, _, err = s.handshake.WriteMessage(header, stream.appendTo(p.encodeHello())); err != nil {
		return nil, err
	}
	s.stream = stream
	m.addSession(s)
	return s, nil
}

func (s *session) appendInitiation(dst []byte) []byte {
	start := len(dst)
	dst = append(append(dst, s.initiation...), s.cookie...)
	return append(dst, s.peer.keys.send.computeMAC(dst[start:], nil)...)
}

// authenticatePeer returns the sender of a datagram that starts with a type and a sender ID and ends with a MAC.
func (m *Manager) authenticatePeer(now time.Duration, datagram []byte) (*peerState, error) {
	sender := fleet.StationID(binary.BigEndian.Uint32(datagram)) & fleet.MaxStationID
	keys, err := m.keys.authenticateSender(now, sender, datagram)
	if err != nil {
		return nil, err
	}
	return m.getOrCreatePeer(sender, keys)
}

func (m *Manager) receiveInitiation(now time.Duration, datagram []byte) (Received, error) {
	p, err := m.authenticatePeer(now, datagram)
	if err != nil {
		return Received{}, err
	}
	if m.IsCloned(now, p.id) {
		return Received{}, ErrCloned
	}
	bodyBytes := getInitiationBodyBytes(len(datagram))
	reply, stream, err := m.answerInitiation(now, p, datagram[:bodyBytes], datagram[bodyBytes:len(datagram)-macBytes])
	if err != nil {
		return Received{}, err
	}
	return Received{Peer: p.id, Kind: KindReply, Stream: stream, Reply: append(m.output[:0], reply...)}, nil
}

// getInitiationBodyBytes returns the length of an initiation without its cookie and MAC, or zero if none has datagramBytes.
func getInitiationBodyBytes(datagramBytes int) int {
	switch datagramBytes - initiationBytes {
	case 0, cookieBytes:
		return initiationBodyBytes
	case streamBytes, streamBytes + cookieBytes:
		return initiationBodyBytes + streamBytes
	}
	return 0
}

// answerInitiation returns a cached response, a new response or a challenge.
func (m *Manager) answerInitiation(now time.Duration, p *peerState, body, cookie []byte) (reply []byte, stream Stream, err error) {
	for _, s := range p.sessions {
		if s.isResponder() && s.state != stateRetired && bytes.Equal(s.initiation, body) {
			return s.response, s.stream, nil
		}
	}
	oldest, count := p.findOldest(statePending)
	if count >= maxPending && now-oldest.createdAt < pendingLifetime {
		if p.cookie == nil || !bytes.Equal(cookie, p.cookie) {
			reply, err = m.createChallenge(p, body)
			return reply, Stream{}, err
		}
		p.cookie = nil
	}
	s, err := m.createResponse(now, p, body)
	if err != nil {
		return nil, Stream{}, err
	}
	if count >= maxPending {
		m.dropSession(oldest)
	}
	return s.response, s.stream, nil
}

func (m *Manager) createResponse(now time.Duration, p *peerState, body []byte) (*session, error) {
	handshake, err := m.newHandshake(p.keys, body[:initiationHeaderBytes], false)
	if err != nil {
		return nil, err
	}
	payload, _, _, err := handshake.ReadMessage(nil, body[initiationHeaderBytes:])
	if err != nil {
		return nil, ErrAuthentication
	}
	s := m.newSession(now, p, statePending)
	s.initiation, s.remote, s.remoteIndex = bytes.Clone(body), decodeHello(payload), getInitiatorIndex(body)
	s.stream = decodePeerStream(payload[helloBytes:])
	header := binary.BigEndian.AppendUint16(append(make([]byte, 0, responseBytes), typeResponse), s.remoteIndex)
	header = binary.BigEndian.AppendUint16(header, s.localIndex)
	response, fromInitiator, toInitiator, err := handshake.WriteMessage(header, p.encodeHello())
	if err != nil {
		return nil, err
	}
	s.send, s.receive = newTransportCipher(toInitiator), newTransportCipher(fromInitiator)
	s.response = append(response, p.keys.send.computeMAC(response, body)...)
	m.addSession(s)
	return s, nil
}

func (m *Manager) createChallenge(p *peerState, body []byte) ([]byte, error) {
	if p.cookie == nil {
		var err error
		if p.cookie, err = readBytes(m.random, cookieBytes); err != nil {
			return nil, err
		}
	}
	challenge := append(binary.BigEndian.AppendUint16([]byte{typeChallenge}, getInitiatorIndex(body)), p.cookie...)
	return append(challenge, p.keys.send.computeMAC(challenge, body)...), nil
}

func getInitiatorIndex(initiation []byte) uint16 { return binary.BigEndian.Uint16(initiation[4:]) }

// findInitiated returns the outstanding handshake that a response or a challenge answers. The MAC
// covers the initiation, so neither a forgery nor a replay reaches the Noise state.
func (m *Manager) findInitiated(datagram []byte) (*session, error) {
	err := ErrUnknownSession
	for _, s := range m.byIndex[binary.BigEndian.Uint16(datagram[1:])] {
		switch {
		case !s.peer.keys.receive.verifyMAC(datagram, s.initiation):
			err = ErrAuthentication
		case s.state != stateInitiated:
			return nil, ErrReplay
		default:
			return s, nil
		}
	}
	return nil, err
}

func (m *Manager) receiveChallenge(datagram []byte) (Received, error) {
	s, err := m.findInitiated(datagram)
	if err != nil {
		return Received{}, err
	}
	s.cookie = append(s.cookie[:0], datagram[challengeHeaderBytes:][:cookieBytes]...)
	return Received{Peer: s.peer.id, Kind: KindReply, Stream: s.stream, Reply: s.appendInitiation(m.output[:0])}, nil
}

func (m *Manager) receiveResponse(now time.Duration, from netip.AddrPort, datagram []byte) (Received, error) {
	s, err := m.findInitiated(datagram)
	if err != nil {
		return Received{}, err
	}
	payload, toResponder, fromResponder, err := s.handshake.ReadMessage(nil, datagram[responseHeaderBytes:][:noiseBytes])
	if err != nil {
		return Received{}, ErrAuthentication
	}
	p := s.peer
	s.remote, s.remoteIndex, s.handshake, s.cookie = decodeHello(payload), binary.BigEndian.Uint16(datagram[3:]), nil, nil
	if !p.isEstablishedWith(s) && s.createdSequence < p.heardSequence {
		// The responder may precede the established incarnation. A new initiation settles it.
		m.dropSession(s)
		return Received{}, ErrReplay
	}
	s.send, s.receive = newTransportCipher(toResponder), newTransportCipher(fromResponder)
	restarted, err := m.confirmSession(now, from, s, m.advanceSequence())
	if err != nil {
		return Received{}, err
	}
	return Received{Peer: p.id, Kind: KindResponse, Stream: s.stream, PeerRestarted: restarted}, nil
}

// newHandshake uses the initiation's header as the prologue, which binds the wire version and sender ID.
func (m *Manager) newHandshake(keys *pairKeys, header []byte, initiator bool) (*noise.HandshakeState, error) {
	exchange := &keyExchange{DHFunc: noise.DH25519, static: m.keys.private, pair: keys}
	return noise.NewHandshakeState(noise.Config{
		CipherSuite:   noise.NewCipherSuite(exchange, noise.CipherChaChaPoly, noise.HashSHA256),
		Pattern:       noise.HandshakeKK,
		Random:        m.random,
		Initiator:     initiator,
		Prologue:      append([]byte("gonogo"), header...),
		StaticKeypair: noise.DHKey{Private: m.keys.private.Bytes(), Public: m.keys.public[:]},
		PeerStatic:    keys.peerPublic[:],
	})
}

// newTransportCipher takes the key out of state, whose own methods allocate a nonce in every call.
func newTransportCipher(state *noise.CipherState) cipher.AEAD {
	key := state.UnsafeKey()
	aead, err := chacha20poly1305.New(key[:])
	if err != nil {
		panic(err) // The key length is constant.
	}
	return aead
}
