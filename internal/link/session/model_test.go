package session

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// modelStation is one process. Its generation counts restarts, which gives the true order of incarnations.
type modelStation struct {
	manager    *Manager
	generation int
	// peerGeneration is that of the established peer, or 0.
	peerGeneration int
	encryptCount   uint64
	delivered      map[string]bool
}

type modelDatagram struct {
	to, senderGeneration int
	payload              []byte
	sentAt               time.Duration
}

// model is two stations and a network that keeps every datagram ever sent.
type model struct {
	*testbed
	choice            *rand.Rand
	stations          [2]modelStation
	history, inFlight []modelDatagram
	restartsSeen      int
}

func newModel(b *testbed, seed uint64) *model {
	m := &model{testbed: b, choice: rand.New(rand.NewPCG(seed, 0))}
	m.restart(0)
	m.restart(1)
	return m
}

func getPeerID(side int) fleet.StationID { return fleet.StationID(2 - side) }

func (m *model) restart(side int) {
	m.stations[side] = modelStation{manager: m.start(getPeerID(1 - side)), generation: m.stations[side].generation + 1, delivered: map[string]bool{}}
}

func (m *model) transmit(side int, payload []byte) {
	datagram := modelDatagram{to: 1 - side, senderGeneration: m.stations[side].generation, payload: slices.Clone(payload), sentAt: m.now}
	m.history, m.inFlight = append(m.history, datagram), append(m.inFlight, datagram)
}

func (m *model) sendInitiation(side int) {
	m.transmit(side, m.stations[side].manager.Initiate(m.now, getPeerID(side), nil))
}

func (m *model) sendTransport(side int) {
	s := &m.stations[side]
	if s.manager.IsEstablished(getPeerID(side)) != (s.peerGeneration != 0) || s.manager.GetNextCounter(getPeerID(side)) != s.encryptCount {
		m.Fatalf("IsEstablished or GetNextCounter disagrees with %+v", s)
	}
	if s.peerGeneration != 0 {
		plaintext := binary.BigEndian.AppendUint64([]byte{byte(s.generation), byte(s.peerGeneration)}, s.encryptCount)
		m.transmit(side, s.manager.Encrypt(getPeerID(side), nil, plaintext))
		s.encryptCount++
	}
}

func (m *model) takeInFlight() modelDatagram {
	index := m.choice.IntN(len(m.inFlight))
	datagram := m.inFlight[index]
	m.inFlight = slices.Delete(m.inFlight, index, index+1)
	return datagram
}

// deliver checks every safety property on one datagram, and returns the error of Decrypt.
func (m *model) deliver(datagram modelDatagram) error {
	s := &m.stations[datagram.to]
	received, err := s.manager.Decrypt(m.now, testAddress, datagram.payload)
	if p := s.manager.peers[getPeerID(datagram.to)]; p != nil && (len(p.sessions) > maxConfirmed+maxPending+maxRetired+1 || len(s.manager.byIndex) != len(p.sessions)) {
		m.Fatalf("%d sessions and %d indexes", len(p.sessions), len(s.manager.byIndex))
	}
	if errors.Is(err, ErrCloned) {
		if datagram.senderGeneration >= s.peerGeneration || m.now-datagram.sentAt < maxOvertakeTime {
			m.Fatalf("ErrCloned for generation %d after %d, delayed by %v", datagram.senderGeneration, s.peerGeneration, m.now-datagram.sentAt)
		}
		// A conflict renews the incarnation, as a restart does.
		m.restart(datagram.to)
	}
	if err != nil {
		return err
	}
	if received.Kind == KindReply {
		m.transmit(datagram.to, received.Reply)
		return nil
	}
	expectedRestart := s.peerGeneration != 0 && datagram.senderGeneration > s.peerGeneration
	if datagram.senderGeneration < s.peerGeneration || received.PeerRestarted != expectedRestart {
		m.Fatalf("generation %d after %d: %+v", datagram.senderGeneration, s.peerGeneration, received)
	}
	if expectedRestart {
		m.restartsSeen++
	}
	s.peerGeneration = datagram.senderGeneration
	if received.Kind == KindResponse {
		m.sendTransport(datagram.to)
		return nil
	}
	expected := binary.BigEndian.AppendUint64([]byte{byte(datagram.senderGeneration), byte(s.generation)}, received.Counter)
	if !slices.Equal(received.Payload, expected) || s.delivered[string(expected)] {
		m.Fatalf("payload %x is a duplicate or is not %x", received.Payload, expected)
	}
	s.delivered[string(expected)] = true
	return nil
}

func (m *model) drainNetwork() {
	for len(m.inFlight) > 0 {
		_ = m.deliver(m.takeInFlight())
	}
}

func (m *model) expectConnected() {
	m.Helper()
	for side := range m.stations {
		m.sendTransport(side)
		if len(m.inFlight) != 1 || m.deliver(m.takeInFlight()) != nil {
			m.Fatalf("side %d cannot reach its peer", side)
		}
	}
}

func (m *model) runRandomStep() {
	side := m.choice.IntN(2)
	switch draw := m.choice.IntN(100); {
	case draw < 3:
		m.restart(side)
	case draw < 6:
		m.now += time.Duration(m.choice.Int64N(int64(pendingLifetime)))
	case draw < 18:
		m.sendInitiation(side)
	case draw < 30:
		m.sendTransport(side)
	case len(m.inFlight) == 0:
	case draw < 38:
		m.takeInFlight()
	case draw < 50:
		_ = m.deliver(m.history[m.choice.IntN(len(m.history))])
	default:
		_ = m.deliver(m.takeInFlight())
	}
}

func TestModelWithLossReplayAndRestarts(t *testing.T) {
	testutil.SkipIfShort(t)
	b, restartsSeen := newTestbed(t, 2), 0
	for seed := range uint64(100) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			m := newModel(&testbed{TB: t, fleet: b.fleet, random: rand.NewChaCha8([32]byte{byte(seed)})}, seed)
			for range 500 {
				m.runRandomStep()
			}
			// From any state, one new handshake restores both directions, and replays do not undo it.
			m.drainNetwork()
			m.now += initiationLifetime
			m.sendInitiation(m.choice.IntN(2))
			m.drainNetwork()
			m.expectConnected()
			for _, datagram := range slices.Clone(m.history) {
				_ = m.deliver(datagram)
			}
			m.drainNetwork()
			m.expectConnected()
			restartsSeen += m.restartsSeen
		})
	}
	if restartsSeen < 200 {
		t.Errorf("the model reached PeerRestarted only %d times", restartsSeen)
	}
}

func TestSimultaneousHandshakesLoseNoDatagram(t *testing.T) {
	b := newTestbed(t, 2)
	for seed := range uint64(50) {
		m := newModel(b, seed)
		for range 8 {
			m.sendInitiation(0)
			m.sendInitiation(1)
			for len(m.inFlight) > 0 {
				if m.choice.IntN(3) == 0 {
					m.sendTransport(m.choice.IntN(2))
				}
				if err := m.deliver(m.takeInFlight()); err != nil {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
			m.expectConnected()
		}
	}
}
