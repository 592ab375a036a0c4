package session

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// This file decides whether a key has two live holders, as when a spare starts from a disk image.
//
// The incarnations of one process, and of a process and its restart, never overlap. If each of two
// incarnations answers a challenge that was drawn after the other was first heard, both were running
// at once. That proof needs no clock, and no delay or replay can fake it.

const (
	// conflictTimeout is how long a key counts as cloned after the last sign of life of the holder that
	// stops first. It spans enough probes that loss rarely ends a conflict.
	conflictTimeout = 12 * probeInterval
	// maxOvertakeTime is how long after its successor's handshake a datagram of an incarnation may still
	// be in flight. Later ones count as a sign of life once they span minLateSpan, which exposes a holder that can send
	// but has lost its address to the clone. Such a holder repeats its frames, while a queue releases its datagrams together.
	maxOvertakeTime = 2 * time.Second
	minLateSpan     = 500 * time.Millisecond
	// maxHolders and maxRetired bound a peer's remembered incarnations and their sessions.
	maxHolders = 4
	maxRetired = 4
)

// moment is a point in the life of this process.
type moment struct {
	sequence uint64
	at       time.Duration
}

// holder is one incarnation of a peer.
type holder struct {
	incarnation uint64
	// The incarnation had started by firstSequence, and was running after alive.
	firstSequence uint64
	alive         moment
	// address is the source of its newest datagram.
	address netip.AddrPort
	// isRetired means that it was established until retiredAt, with ownIncarnation of this station.
	// nextCounter is then one above its highest counter.
	isRetired                   bool
	retiredAt                   time.Duration
	ownIncarnation, nextCounter uint64
	// firstLateAt, if it is after retiredAt, is when its first datagram came later than maxOvertakeTime.
	firstLateAt time.Duration
}

func (h *holder) overlapsWith(other *holder) bool {
	return h != other && h.alive.sequence > other.firstSequence && other.alive.sequence > h.firstSequence
}

func (p *peerState) findHolder(incarnation uint64) *holder {
	for _, h := range p.holders {
		if h.incarnation == incarnation {
			return h
		}
	}
	return nil
}

// IsCloned reports whether the key of station has two live holders. For this station itself, that is
// the word of a peer.
func (m *Manager) IsCloned(now time.Duration, station fleet.StationID) bool {
	until, found := m.clonedUntil[station]
	return found && now < until
}

// ListClones returns the stations for which IsCloned is true, in ascending order.
func (m *Manager) ListClones(now time.Duration) []fleet.StationID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.clonedUntil)), func(id fleet.StationID) bool { return !m.IsCloned(now, id) })
}

func (m *Manager) extendConflict(station fleet.StationID, until time.Duration) {
	if previous, found := m.clonedUntil[station]; !found || until > previous {
		m.clonedUntil[station] = until
	}
}

// recordHolder takes the proof that incarnation had started by heardSequence and was running after
// alive. It returns ErrCloned if the peer is in conflict afterwards.
func (m *Manager) recordHolder(now time.Duration, p *peerState, from netip.AddrPort, incarnation, heardSequence uint64, alive moment) (*holder, error) {
	h := p.findHolder(incarnation)
	isNew := h == nil
	if isNew {
		h = &holder{incarnation: incarnation, firstSequence: heardSequence, address: from}
		p.addHolder(h)
	}
	if alive.sequence > h.alive.sequence {
		h.alive, h.address = alive, from
	}
	for _, other := range p.holders {
		isOverlap := h.overlapsWith(other)
		if isOverlap {
			m.extendConflict(p.id, min(h.alive.at, other.alive.at)+conflictTimeout)
		}
		// A restart at the same address, the usual case, needs no probe.
		isNewElsewhere := isNew && other.address != from
		isBackAgain := isOverlap && h.isRetired && other == p.established
		if isNewElsewhere || isBackAgain || isOverlap && m.IsCloned(now, p.id) {
			m.watchAddress(now, p, other.address)
			m.watchAddress(now, p, from)
		}
	}
	if station := m.keys.fleet.FindByID(p.id); isNew && from != station.Address && from != station.Backup.Address {
		m.watchAddress(now, p, station.Address)
	}
	if !m.IsCloned(now, p.id) {
		return h, nil
	}
	if p.current != nil {
		m.renewIncarnation(now, p)
	}
	return h, ErrCloned
}

// addHolder evicts the incarnation with the oldest sign of life, but never the established one.
func (p *peerState) addHolder(h *holder) {
	if len(p.holders) == maxHolders {
		oldest := -1
		for index, other := range p.holders {
			if other != p.established && (oldest < 0 || other.alive.sequence < p.holders[oldest].alive.sequence) {
				oldest = index
			}
		}
		p.holders = slices.Delete(p.holders, oldest, oldest+1)
	}
	p.holders = append(p.holders, h)
}

// retireEstablished keeps the sessions of the established incarnation only to notice its datagrams.
func (m *Manager) retireEstablished(now time.Duration, p *peerState) {
	h := p.established
	h.isRetired, h.retiredAt, h.nextCounter, h.ownIncarnation = true, now, max(p.window.next, p.current.remote.nextCounter), p.incarnation
	for _, s := range p.sessions {
		if s.state == stateConfirmed && s.remote.incarnation == h.incarnation {
			s.state = stateRetired
		}
	}
	for oldest, count := p.findOldest(stateRetired); count > maxRetired; oldest, count = p.findOldest(stateRetired) {
		m.dropSession(oldest)
	}
	p.established, p.current, p.lastDecrypted, p.window, p.isRestartDue = nil, nil, nil, replayWindow{}, true
}

// renewIncarnation ends all sessions with the peer and makes this station look restarted to it. The
// holders share no state, so none may continue a conversation that another has taken part in.
func (m *Manager) renewIncarnation(now time.Duration, p *peerState) {
	if p.current != nil {
		m.retireEstablished(now, p)
	}
	m.dropSessions(p, func(s *session) bool { return s.state != stateRetired })
	p.incarnation++
	// Answers to the probes in flight will echo the old incarnation.
	m.probes.expediteTargets(now, p)
}

// receiveRetired takes an authentic datagram of an incarnation that is no longer established.
func (m *Manager) receiveRetired(now time.Duration, from netip.AddrPort, p *peerState, h *holder, counter uint64) error {
	if counter < h.nextCounter {
		return ErrReplay
	}
	h.nextCounter = counter + 1
	if now < h.retiredAt+maxOvertakeTime {
		return ErrReplay
	}
	if h.firstLateAt <= h.retiredAt {
		h.firstLateAt = now
	}
	if now < h.firstLateAt+minLateSpan && !m.IsCloned(now, p.id) {
		return ErrReplay
	}
	_, err := m.recordHolder(now, p, from, h.incarnation, h.firstSequence, m.takeMoment(now))
	if err == nil {
		return ErrReplay
	}
	return err
}

func (m *Manager) takeMoment(now time.Duration) moment {
	return moment{sequence: m.advanceSequence(), at: now}
}
