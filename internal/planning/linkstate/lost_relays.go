package linkstate

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
)

// A tower's relays have ranks: its primary cell node, its secondary one, and then its field relays. These rules choose the
// placement.Placement of a node, and need no agreement, since two relays that serve one tower are safe:
//
//   - A relay serves its tower once it has lost every relay of a higher rank. Its adverts then show that.
//   - A node follows a relay of a lower rank once that serves, and the one that the node has followed is unreachable.
//   - It follows a relay of a higher rank again once that is steadily reachable, serves and has measured the tower.
//   - A relay that serves lists the wired relays that it has lost, and its members adopt that list for the other towers.

// service is what a peer's last advert has shown, unless the peer has been unreachable since.
type service struct {
	isServing, isMeasured bool
	advertAt              time.Duration
}

// TakePlacement returns the placement that should replace that of SetFleet, or nil.
func (s *Monitor) TakePlacement() (next *placement.Placement) {
	next, s.nextPlacement = s.nextPlacement, nil
	return next
}

// reviewLostRelays sets nextPlacement. While isWatching, the result may change without an event.
func (s *Monitor) reviewLostRelays(now clock.Now) (isWatching bool) {
	p := s.conditions.Placement
	if !p.HasWiredCells() {
		return false
	}
	for _, l := range s.config.Transport.ListLinks() {
		if state := s.ensurePeer(l.Peer().ID); l.IsReachable() {
			state.doubtedAt = 0
		} else {
			state.service = service{}
		}
	}
	rank, lost := s.chooseRank(now), slices.Clone(s.conditions.LostRelays)
	if s.cell != nil || s.isActingSecondaryRelay() {
		lost = s.listLostByLinks(now)
	}
	lost = slices.DeleteFunc(lost, func(relay fleet.StationID) bool {
		return len(p.ListCellRelays(relay)) == 0 || relay == s.self.ID.GetProcess() || rank < len(s.wiredCells) && relay == s.wiredCells[rank].Relay.ID.GetProcess()
	})
	for _, cell := range s.wiredCells[:rank] {
		lost = append(lost, cell.Relay.ID.GetProcess())
	}
	slices.Sort(lost)
	if lost = slices.Compact(lost); !slices.Equal(lost, p.ListLostRelays()) {
		s.nextPlacement = p.WithLostRelays(lost)
		for id, state := range s.peers {
			if s.nextPlacement.IsLost(id) && !p.IsLost(id) {
				state.service = service{} // An idle link may never show the loss, and its last advert is no sign of a return.
			}
		}
	}
	return s.watchLowerRanks(now) || rank > 0
}

// getRank returns the rank of the relay that the node follows. That of a field relay is the number of wiredCells.
func (s *Monitor) getRank() int {
	if rank := slices.Index(s.wiredCells, s.home); rank >= 0 {
		return rank
	}
	return len(s.wiredCells)
}

// listRelays returns the nodes that may serve this one at rank. The secondary relay of a field cell has its relay's rank.
func (s *Monitor) listRelays(rank int) []*fleet.Station {
	switch cell := s.fieldCell; {
	case rank < len(s.wiredCells):
		return []*fleet.Station{s.wiredCells[rank].Relay}
	case cell == nil:
		return nil
	case cell.SecondaryRelay == nil:
		return []*fleet.Station{cell.Relay}
	default:
		return []*fleet.Station{cell.Relay, cell.SecondaryRelay}
	}
}

func (s *Monitor) chooseRank(now clock.Now) int {
	t, current := s.config.Transport, s.getRank()
	hasRelayStopped := false
	if s.cell == nil && s.home.IsWired() {
		last := s.ensurePeer(s.home.Relay.ID).service
		hasRelayStopped = last.advertAt > 0 && !last.isServing
	}
	for rank, cell := range s.wiredCells[:current] {
		if l := t.EnsureLink(cell.Relay.ID); s.hasReturned(now.Mono, l) || hasRelayStopped && l.IsReachable() {
			return rank
		}
	}
	relay := t.EnsureLink(s.home.Relay.ID)
	if current == len(s.wiredCells) || relay.IsReachable() {
		return current
	}
	areHigherRanksLost := true
	for rank := current + 1; rank <= len(s.wiredCells); rank++ {
		for _, candidate := range s.listRelays(rank) {
			if candidate.ID == s.self.ID {
				for _, cell := range s.wiredCells[current:rank] {
					areHigherRanksLost = s.confirmLoss(now, t.EnsureLink(cell.Relay.ID)) && areHigherRanksLost
				}
				if areHigherRanksLost {
					return rank
				}
			} else if last := s.ensurePeer(candidate.ID).service; last.isServing && now.Mono-last.advertAt <= relay.GetSilence(now.Mono) {
				return rank
			}
		}
	}
	return current
}

func (s *Monitor) hasReturned(now time.Duration, l *transport.Link) bool {
	last := s.ensurePeer(l.Peer().ID).service
	return last.isServing && last.isMeasured && l.HasSession() && l.IsSteady(now)
}

// recordService takes in an advert that the peer of l has just sent.
func (s *Monitor) recordService(now clock.Now, l *transport.Link, advert *wire.Advert) {
	s.ensurePeer(l.Peer().ID).service = service{isServing: len(advert.Classes) > 0, isMeasured: advert.IsMeasured, advertAt: now.Mono}
	if role := l.GetRole(); s.self.RelayOnly && !role.HasAdvert {
		role.HasAdvert = true // The sender may be waiting for this wired relay's return.
		l.SetRole(now, role)
	}
	if s.home == nil || !s.home.IsWired() || s.cell != nil {
		return
	}
	isOfLowerRank := s.fieldCell != nil && s.conditions.Placement.FindFieldCell(l.Peer().ID) == s.fieldCell ||
		s.getRank() == 0 && s.home.SecondaryRelay != nil && s.home.SecondaryRelay.ID == l.Peer().ID
	// A lower rank serves, or a member contacts its field relay, only if it has lost the relay. An idle link would show that late.
	if isOfLowerRank && (len(advert.Classes) > 0 || !l.Peer().RelayOnly) {
		s.config.Transport.EnsureLink(s.home.Relay.ID).Probe(now)
	}
}

// confirmLoss reports whether the peer of l has failed. A field station cannot tell that from an outage of its own link or
// tower, unless the peer stays silent while other stations answer.
func (s *Monitor) confirmLoss(now clock.Now, l *transport.Link) bool {
	if l.IsReachable() || s.self.RelayOnly {
		return !l.IsReachable()
	}
	t, state := s.config.Transport, s.ensurePeer(l.Peer().ID)
	l.Probe(now)
	if !slices.ContainsFunc(t.ListLinks(), func(l *transport.Link) bool { return l.GetSilence(now.Mono) < lossConfirmationTime/4 }) {
		for _, witness := range s.listWitnesses() {
			t.EnsureLink(witness).Probe(now)
		}
	}
	if !slices.ContainsFunc(t.ListLinks(), func(l *transport.Link) bool { return l.GetSilence(now.Mono) < lossConfirmationTime*3/4+l.GetTimeout() }) {
		state.doubtedAt = 0
	} else if state.doubtedAt == 0 {
		state.doubtedAt = now.Mono
	}
	return state.doubtedAt > 0 && now.Mono-state.doubtedAt >= lossConfirmationTime+2*l.GetTimeout()
}

// listWitnesses returns the stations whose answers show that this one is not cut off.
func (s *Monitor) listWitnesses() (witnesses []fleet.StationID) {
	for _, member := range s.fieldCell.Members {
		if member.ID != s.self.ID {
			if witnesses = append(witnesses, member.ID); len(witnesses) == witnessCount {
				return witnesses
			}
		}
	}
	return s.conditions.Placement.ListNeighbors(s.self, witnessCount)
}

// listLostByLinks returns the wired relays that this relay's own links show to be lost. The cell node that was heard last
// stands for its process, since another may be idle, or absent from that process's fleet file.
func (s *Monitor) listLostByLinks(now clock.Now) (lost []fleet.StationID) {
	type process struct {
		lastHeard              *transport.Link
		isDoubted, hasReturned bool
	}
	p, processes := s.conditions.Placement, map[fleet.StationID]*process{}
	var order []fleet.StationID
	for _, l := range s.config.Transport.ListLinks() {
		id := l.Peer().ID
		if !id.IsCell() {
			continue
		}
		state := processes[id.GetProcess()]
		if state == nil {
			state = &process{lastHeard: l}
			processes[id.GetProcess()], order = state, append(order, id.GetProcess())
		}
		if silence, least := l.GetSilence(now.Mono), state.lastHeard.GetSilence(now.Mono); silence < least || silence == least && !l.IsReachable() {
			state.lastHeard = l
		}
		state.isDoubted, state.hasReturned = state.isDoubted || !l.IsReachable(), state.hasReturned || s.hasReturned(now.Mono, l)
	}
	lost = slices.Clone(p.ListLostRelays())
	for _, id := range order {
		switch state := processes[id]; {
		case p.IsLost(id):
			if state.hasReturned && state.lastHeard.IsReachable() && state.lastHeard.GetSilence(now.Mono) < returnSilence {
				lost = slices.DeleteFunc(lost, func(relay fleet.StationID) bool { return relay == id })
			}
		case s.confirmLoss(now, state.lastHeard):
			lost = append(lost, id)
		case state.isDoubted && state.lastHeard.GetSilence(now.Mono) > returnSilence/2:
			state.lastHeard.Probe(now)
		}
	}
	return lost
}

// watchLowerRanks contacts the next relay of the tower while those above it are unreachable, which opens the path through
// a NAT and prompts that relay to test them too. It reports whether the relay that the node follows is unreachable.
func (s *Monitor) watchLowerRanks(now clock.Now) (isWatching bool) {
	if !s.home.IsWired() || s.fieldCell == nil {
		return s.home.IsWired() && !s.config.Transport.EnsureLink(s.home.Relay.ID).IsReachable()
	}
	t, isNeeded := s.config.Transport, true
	for _, cell := range s.wiredCells[s.getRank():] {
		l := t.EnsureLink(cell.Relay.ID)
		if isNeeded && isWatching && l.IsReachable() && l.GetSilence(now.Mono) > returnSilence/2 {
			l.Probe(now)
		}
		isNeeded = isNeeded && !l.IsReachable()
		isWatching = isWatching || isNeeded
	}
	for _, relay := range s.listRelays(len(s.wiredCells)) {
		switch l := t.FindLink(relay.ID); {
		case relay.ID == s.self.ID:
			isNeeded = false
		case isNeeded && (l == nil || l.GetRole().Keepalive == 0):
			s.keepOpen(now, relay, getCellRole(s.fieldCell), 0)
			t.EnsureLink(relay.ID).Announce(now)
			isNeeded = false
		case isNeeded:
			isNeeded = !l.IsReachable()
		case l != nil:
			l.SetRole(now, transport.Role{})
		}
	}
	return isWatching
}
