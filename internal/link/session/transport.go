package session

import (
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// Encrypt appends a transport datagram for peer to dst, and does not allocate if dst has the capacity.
// It returns nil, without using a counter, if peer is not established or plaintext is longer than
// MaxDatagramBytes - Overhead.
func (m *Manager) Encrypt(peer fleet.StationID, dst, plaintext []byte) []byte {
	p := m.findPeer(peer)
	if p == nil || p.current == nil || len(plaintext) > MaxDatagramBytes-Overhead {
		return nil
	}
	counter := p.nextCounter
	p.nextCounter++
	dst = binary.BigEndian.AppendUint16(dst, transportBit|p.current.remoteIndex)
	dst = binary.BigEndian.AppendUint16(dst, uint16(counter))
	return p.current.send.Seal(dst, m.encodeNonce(counter), plaintext, dst[len(dst)-transportHeaderBytes:])
}

func (m *Manager) receiveTransport(now time.Duration, from netip.AddrPort, datagram []byte) (Received, error) {
	err := ErrUnknownSession
	for _, s := range m.byIndex[binary.BigEndian.Uint16(datagram)&indexMask] {
		if s.state == stateInitiated {
			continue
		}
		expected := s.remote.nextCounter
		var retired *holder
		if s.state == stateRetired {
			if retired = s.peer.findHolder(s.remote.incarnation); retired == nil {
				continue
			}
			expected = retired.nextCounter
		} else if s.peer.isEstablishedWith(s) {
			expected = max(expected, s.peer.window.next)
		}
		counter := expandCounter(binary.BigEndian.Uint16(datagram[2:]), expected)
		payload, decryptErr := s.receive.Open(m.output[:0], m.encodeNonce(counter), datagram[transportHeaderBytes:], datagram[:transportHeaderBytes])
		switch {
		case decryptErr != nil:
			err = ErrAuthentication
		case retired != nil:
			return Received{}, m.receiveRetired(now, from, s.peer, retired, counter)
		default:
			return m.acceptTransport(now, from, s, counter, payload)
		}
	}
	return Received{}, err
}

func (m *Manager) acceptTransport(now time.Duration, from netip.AddrPort, s *session, counter uint64, payload []byte) (Received, error) {
	p := s.peer
	m.lastPeer = p
	if p.isEstablishedWith(s) && !p.window.isFresh(counter) {
		return Received{Peer: p.id, Kind: KindTransport, Counter: counter, Payload: payload, Stream: s.stream}, ErrReplay
	}
	restarted := false
	if s.state == statePending {
		var err error
		if restarted, err = m.confirmSession(now, from, s, s.createdSequence); err != nil {
			return Received{}, err
		}
	}
	if counter >= p.window.next {
		p.lastDecrypted, p.established.address = s, from
	}
	if p.window.bits == nil {
		p.window.bits = m.newWindowBits(p)
	}
	p.window.add(counter)
	return Received{Peer: p.id, Kind: KindTransport, Counter: counter, Payload: payload, Stream: s.stream, PeerRestarted: restarted}, nil
}

// encodeNonce follows the Noise specification for ChaChaPoly.
func (m *Manager) encodeNonce(counter uint64) []byte {
	binary.LittleEndian.PutUint64(m.nonce[4:], counter)
	return m.nonce[:]
}

// expandCounter returns the counter nearest to expected whose low 16 bits are truncated.
func expandCounter(truncated uint16, expected uint64) uint64 {
	distance := int64(int16(truncated - uint16(expected)))
	if distance < 0 && uint64(-distance) > expected {
		return uint64(truncated)
	}
	return expected + uint64(distance)
}
