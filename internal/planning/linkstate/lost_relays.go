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
//   - A relay serves its tower once it has lost every relay of a higher rank. Its adverts then show that. The secondary relay of
//     a field cell is the last rank, and only measures (secondary_relay.go).
//   - A primary cell node resigns while it is impaired and the secondary one is not (resignation.go). It then counts as lost.
//     So does one that has lost more wired relays than the secondary one, while both serve.
//   - A tower's only cell node resigns when it drains.
//   - A node follows a relay of a lower rank once that serves, and it has lost the one that it has followed. A station that has lost
//     every wired relay of its tower follows its field relay in any case.
//   - It follows a relay of a higher rank again once that is steadily reachable, serves and has measured the tower.
//   - A relay that serves lists the wired relays that it has lost, and its members adopt that list for the other towers.

// ranking applies those rules. It alone writes peer.service and peer.doubtedAt.
type ranking struct {
	*view
	// wiredCells and fieldCell are the cells that home may be, in order of rank. A cell node has no fieldCell.
	wiredCells    []*placement.Cell
	fieldCell     *placement.Cell
	nextPlacement *placement.Placement
	// resignedUntil is resignationTime after the node last had a reason to resign.
	resignedUntil time.Duration
	isDraining    bool
}

// service is what a peer's last advert has shown, unless the peer has been unreachable since.
type service struct {
	isServing, isMeasured, hasResigned bool
	advertAt                           time.Duration
}

// recordReachability takes in that the peer of l has been lost or has returned.
func (r *ranking) recordReachability(l *transport.Link) {
	if state := r.ensurePeer(l.Peer().ID); l.IsReachable() {
		state.doubtedAt = 0
	} else {
		state.service = service{}
	}
}

// reviewLostRelays sets nextPlacement. While isWatching, the result may change without an event.
func (r *ranking) reviewLostRelays(now clock.Now) (isWatching bool) {
	p := r.conditions.Placement
	if !p.HasWiredCells() {
		return false
	}
	rank, lost := r.chooseRank(now), slices.Clone(r.conditions.LostRelays)
	if r.cell != nil || r.isActingSecondary {
		lost = r.listLostByLinks(now)
	}
	lost = slices.DeleteFunc(lost, func(relay fleet.StationID) bool {
		return len(p.ListCellRelays(relay)) == 0 || relay == r.self.ID.GetProcess() || rank < len(r.wiredCells) && relay == r.wiredCells[rank].Relay.ID.GetProcess()
	})
	for _, cell := range r.wiredCells[:rank] {
		lost = append(lost, cell.Relay.ID.GetProcess())
	}
	slices.Sort(lost)
	if lost = slices.Compact(lost); !slices.Equal(lost, p.ListLostRelays()) {
		r.nextPlacement = p.WithLostRelays(lost)
		for id, state := range r.peers {
			if r.nextPlacement.IsLost(id) && !p.IsLost(id) {
				state.service = service{} // An idle link may never show the loss, and its last advert is no sign of a return.
			}
		}
	}
	return r.watchLowerRanks(now) || rank > 0 || r.impairment > loadStep
}

// getRank returns the rank of the relay that the node follows. That of a field relay is the number of wiredCells.
func (r *ranking) getRank() int {
	if rank := slices.Index(r.wiredCells, r.home); rank >= 0 {
		return rank
	}
	return len(r.wiredCells)
}

// listRelays returns the nodes that may serve this one at rank. The secondary relay of a field cell has its relay's rank.
func (r *ranking) listRelays(rank int) []*fleet.Station {
	switch cell := r.fieldCell; {
	case rank < len(r.wiredCells):
		return []*fleet.Station{r.wiredCells[rank].Relay}
	case cell == nil:
		return nil
	case cell.SecondaryRelay == nil:
		return []*fleet.Station{cell.Relay}
	default:
		return []*fleet.Station{cell.Relay, cell.SecondaryRelay}
	}
}

func (r *ranking) chooseRank(now clock.Now) int {
	t, current := r.config.Transport, r.getRank()
	if len(r.wiredCells) > 0 && r.wiredCells[0].Relay.ID == r.self.ID {
		if r.hasResigned = r.checkResignation(now.Mono); r.hasResigned {
			return 1
		}
		return 0
	}
	hasRelayStopped := false
	if r.cell == nil && r.home.IsWired() {
		last := r.ensurePeer(r.home.Relay.ID).service
		hasRelayStopped = last.advertAt > 0 && !last.isServing
	}
	for rank, cell := range r.wiredCells[:current] {
		if l := t.EnsureLink(cell.Relay.ID); r.hasReturned(now.Mono, l) && (rank > 0 || !r.isPrimaryIsolated()) || hasRelayStopped && l.IsReachable() {
			return rank
		}
	}
	relay := t.EnsureLink(r.home.Relay.ID)
	hasResigned := r.ensurePeer(r.home.Relay.ID).service.hasResigned || current == 0 && r.isPrimaryIsolated()
	if current == len(r.wiredCells) || relay.IsReachable() && !hasResigned {
		return current
	}
	confirmLosses := func(rank int) bool {
		areLost := true
		for _, cell := range r.wiredCells[current:rank] {
			areLost = r.confirmLoss(now, t.EnsureLink(cell.Relay.ID)) && areLost
		}
		return areLost
	}
	for rank := current + 1; rank <= len(r.wiredCells); rank++ {
		for _, candidate := range r.listRelays(rank) {
			switch last := r.ensurePeer(candidate.ID).service; {
			case candidate.ID == r.self.ID:
				if hasResigned && rank == current+1 || confirmLosses(rank) {
					return rank
				}
			case last.isServing && (hasResigned || now.Mono-last.advertAt <= relay.GetSilence(now.Mono)),
				!candidate.RelayOnly && isConnected(t.FindLink(candidate.ID)) && confirmLosses(rank):
				return rank
			}
		}
	}
	return current
}

// isPrimaryIsolated reports whether both wired relays serve this station, and the primary one has lost more of the others. Its
// routes would then name relays that the stations of other towers do not follow.
func (r *ranking) isPrimaryIsolated() bool {
	if r.self.RelayOnly || len(r.wiredCells) < 2 {
		return false
	}
	primary, secondary := r.ensurePeer(r.wiredCells[0].Relay.ID), r.ensurePeer(r.wiredCells[1].Relay.ID)
	return secondary.service.isServing && len(primary.advert.LostRelays) > len(secondary.advert.LostRelays)
}

func isConnected(l *transport.Link) bool { return l.IsReachable() && l.HasSession() }

func (r *ranking) hasReturned(now time.Duration, l *transport.Link) bool {
	last := r.ensurePeer(l.Peer().ID).service
	return last.isServing && last.isMeasured && l.HasSession() && l.IsSteady(now)
}

// recordService takes in an advert that the peer of l has just sent.
func (r *ranking) recordService(now clock.Now, l *transport.Link, advert *wire.Advert) {
	if l.IsReachable() {
		r.ensurePeer(l.Peer().ID).service = service{isServing: len(advert.Classes) > 0, isMeasured: advert.IsMeasured, hasResigned: advert.HasResigned, advertAt: now.Mono}
	}
	if role := l.GetRole(); r.self.RelayOnly && !role.HasAdvert {
		role.HasAdvert = true // The sender may be waiting for this wired relay's return.
		l.SetRole(now, role)
	}
	if r.home == nil || !r.home.IsWired() || r.cell != nil {
		return
	}
	isOfLowerRank := r.fieldCell != nil && r.conditions.Placement.FindFieldCell(l.Peer().ID) == r.fieldCell ||
		r.getRank() == 0 && r.home.SecondaryRelay != nil && r.home.SecondaryRelay.ID == l.Peer().ID
	// A lower rank serves, or a member contacts its field relay, only if it has lost the relay. An idle link would show that late.
	if isOfLowerRank && (len(advert.Classes) > 0 || !l.Peer().RelayOnly) {
		r.config.Transport.EnsureLink(r.home.Relay.ID).Probe(now)
	}
}

// confirmLoss reports whether the peer of l has failed. A field station cannot tell that from an outage of its own link or
// tower, unless the peer stays silent while other stations answer.
func (r *ranking) confirmLoss(now clock.Now, l *transport.Link) bool {
	if l.IsReachable() || r.self.RelayOnly {
		return !l.IsReachable()
	}
	t, state := r.config.Transport, r.ensurePeer(l.Peer().ID)
	l.Probe(now)
	if !slices.ContainsFunc(t.ListLinks(), func(l *transport.Link) bool { return l.GetSilence(now.Mono) < lossConfirmationTime/4 }) {
		for _, witness := range r.listWitnesses() {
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
func (r *ranking) listWitnesses() (witnesses []fleet.StationID) {
	for _, member := range r.fieldCell.Members {
		if member.ID != r.self.ID {
			if witnesses = append(witnesses, member.ID); len(witnesses) == witnessCount {
				return witnesses
			}
		}
	}
	return r.conditions.Placement.ListNeighbors(r.self, witnessCount)
}

// listLostByLinks returns the wired relays that this relay's own links show to be lost. The cell node that was heard last
// stands for its process, since another may be idle, or absent from that process's fleet file.
func (r *ranking) listLostByLinks(now clock.Now) (lost []fleet.StationID) {
	type process struct {
		lastHeard                           *transport.Link
		isDoubted, hasReturned, hasResigned bool
	}
	p, processes := r.conditions.Placement, map[fleet.StationID]*process{}
	var order []fleet.StationID
	for _, l := range r.config.Transport.ListLinks() {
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
		state.isDoubted, state.hasReturned = state.isDoubted || !l.IsReachable(), state.hasReturned || r.hasReturned(now.Mono, l)
		last := r.ensurePeer(id).service
		state.hasResigned = state.hasResigned || last.hasResigned && now.Mono-last.advertAt < keepaliveInterval
	}
	lost = slices.Clone(p.ListLostRelays())
	for _, id := range order {
		switch state := processes[id]; {
		case p.IsLost(id):
			if state.hasReturned && !state.hasResigned && state.lastHeard.IsReachable() && state.lastHeard.GetSilence(now.Mono) < returnSilence {
				lost = slices.DeleteFunc(lost, func(relay fleet.StationID) bool { return relay == id })
			}
		case state.hasResigned || r.confirmLoss(now, state.lastHeard):
			lost = append(lost, id)
		case state.isDoubted && state.lastHeard.GetSilence(now.Mono) > returnSilence/2:
			state.lastHeard.Probe(now)
		}
	}
	return lost
}

// watchLowerRanks contacts the next relay of the tower while those above it are unreachable, which opens the path through
// a NAT and prompts that relay to test them too. It reports whether the relay that the node follows is unreachable.
func (r *ranking) watchLowerRanks(now clock.Now) (isWatching bool) {
	if !r.home.IsWired() || r.fieldCell == nil {
		return r.home.IsWired() && !r.config.Transport.EnsureLink(r.home.Relay.ID).IsReachable()
	}
	t, isNeeded := r.config.Transport, true
	for _, cell := range r.wiredCells[r.getRank():] {
		l := t.EnsureLink(cell.Relay.ID)
		if isNeeded && isWatching && l.IsReachable() && l.GetSilence(now.Mono) > returnSilence/2 {
			l.Probe(now)
		}
		isNeeded = isNeeded && (!l.IsReachable() || len(r.wiredCells) == 1 && r.ensurePeer(cell.Relay.ID).service.hasResigned)
		isWatching = isWatching || isNeeded
	}
	for _, relay := range r.listRelays(len(r.wiredCells)) {
		switch l := t.FindLink(relay.ID); {
		case relay.ID == r.self.ID:
			isNeeded = false
		case isNeeded && (l == nil || l.GetRole().Keepalive == 0):
			r.keepOpen(now, relay, getCellRole(r.fieldCell), 0)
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
