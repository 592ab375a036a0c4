package session

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// A probe asks who holds a peer's key at one address. It needs no session, so it reaches a holder
// whose session another has taken over. During a conflict each answer gets a clone notice in return.

const (
	// An address gets probeCount probes. At 20% loss each way, all fail once in 3,500 times.
	probeCount    = 8
	probeInterval = time.Second
	// noticeTimeout is how long a station believes a notice. Every peer in conflict with it repeats them.
	noticeTimeout = 6 * probeInterval
)

// Probe is one UDP payload to send.
type Probe struct {
	Peer    fleet.StationID
	Address netip.AddrPort
	Payload []byte
}

// stamp is a challenge. Only its author interprets the moment, when the stamp is echoed.
type stamp struct {
	incarnation uint64
	moment
}

func (s stamp) appendTo(out []byte) []byte {
	for _, value := range [...]uint64{s.incarnation, s.sequence, uint64(s.at)} {
		out = binary.BigEndian.AppendUint64(out, value)
	}
	return out
}

func decodeStamp(encoded []byte) stamp {
	return stamp{binary.BigEndian.Uint64(encoded), moment{binary.BigEndian.Uint64(encoded[8:]), time.Duration(binary.BigEndian.Uint64(encoded[16:]))}}
}

type probeTarget struct {
	peer           *peerState
	address        netip.AddrPort
	remainingCount int
	sendAt         time.Duration
	// watchedSequence is when the last reason to probe arose.
	watchedSequence uint64
}

// probeSchedule is empty except around a conflict, or a handshake from outside a peer's fleet addresses.
type probeSchedule struct {
	targets []*probeTarget
	// No target is due before wakeAt.
	wakeAt time.Duration
}

func (s *probeSchedule) removeTargets(shouldRemove func(*probeTarget) bool) {
	s.targets = slices.DeleteFunc(s.targets, shouldRemove)
}

// expediteTargets makes the next probes of p due at once.
func (s *probeSchedule) expediteTargets(now time.Duration, p *peerState) {
	for _, target := range s.targets {
		if target.peer == p {
			target.sendAt, s.wakeAt = now, now
		}
	}
}

// watchAddress starts or prolongs the probes of p at address. The oldest of too many addresses is evicted.
func (m *Manager) watchAddress(now time.Duration, p *peerState, address netip.AddrPort) {
	var target, oldest *probeTarget
	count := 0
	for _, other := range slices.Backward(m.probes.targets) {
		if other.peer == p {
			oldest, count = other, count+1
			if other.address == address {
				target = other
			}
		}
	}
	if target == nil {
		if count > maxHolders {
			m.probes.removeTargets(func(other *probeTarget) bool { return other == oldest })
		}
		target = &probeTarget{peer: p, address: address, sendAt: now}
		m.probes.targets, m.probes.wakeAt = append(m.probes.targets, target), now
	}
	target.remainingCount, target.watchedSequence = probeCount, m.sequence
}

// TakeProbes returns the probes that are due, and when to call it again unless Decrypt is called first.
func (m *Manager) TakeProbes(now time.Duration) (probes []Probe, wakeAt time.Duration) {
	schedule := &m.probes
	if len(schedule.targets) == 0 {
		return nil, clock.Never
	}
	if now < schedule.wakeAt {
		return nil, schedule.wakeAt
	}
	schedule.wakeAt = clock.Never
	for _, target := range schedule.targets {
		if now >= target.sendAt {
			target.remainingCount, target.sendAt = target.remainingCount-1, now+probeInterval
			probes = append(probes, Probe{target.peer.id, target.address, m.appendProbe(now, nil, typeProbe, target.peer, stamp{})})
		}
		schedule.wakeAt = min(schedule.wakeAt, target.sendAt)
	}
	schedule.removeTargets(func(target *probeTarget) bool { return target.remainingCount == 0 })
	return probes, schedule.wakeAt
}

// appendProbe requires dst to be empty.
func (m *Manager) appendProbe(now time.Duration, dst []byte, datagramType byte, p *peerState, echo stamp) []byte {
	dst = binary.BigEndian.AppendUint32(dst, uint32(datagramType)<<24|uint32(m.keys.self))
	dst = echo.appendTo(stamp{p.incarnation, m.takeMoment(now)}.appendTo(dst))
	return append(dst, p.keys.send.computeMAC(dst, nil)...)
}

func (m *Manager) receiveProbe(now time.Duration, from netip.AddrPort, datagram []byte) (Received, error) {
	p, err := m.authenticatePeer(now, datagram)
	if err != nil {
		return Received{}, err
	}
	remote, echo := decodeStamp(datagram[probeHeaderBytes:]), decodeStamp(datagram[probeHeaderBytes+stampBytes:])
	received := Received{Peer: p.id, Kind: KindReply}
	switch {
	case datagram[0] == typeProbe:
		received.Reply = m.appendProbe(now, m.output[:0], typeProbeAnswer, p, remote)
	case echo.incarnation != p.incarnation || now >= echo.at+conflictTimeout:
		return Received{}, ErrReplay
	case datagram[0] == typeCloneNotice:
		m.extendConflict(m.keys.self, echo.at+noticeTimeout)
	default:
		h, err := m.recordHolder(now, p, from, remote.incarnation, m.advanceSequence(), echo.moment)
		if err != nil {
			received.Reply = m.appendProbe(now, m.output[:0], typeCloneNotice, p, remote)
		} else if h == p.established {
			m.probes.removeTargets(func(target *probeTarget) bool {
				return target.peer == p && target.address == from && target.watchedSequence < echo.sequence
			})
		}
	}
	return received, nil
}
