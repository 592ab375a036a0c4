package dissemination

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// Two rules cover a dead relay, a cut between two relays and a cut between a member and its relay,
// and need no agreement on who takes over:
//
//   - A relay that cannot hear another says so, and the rest pass that one's news on.
//   - A relay serves every member that it is still waiting for and that no relay it can hear serves.

// failover is the part of an exchange that says whom the relay serves.
type failover struct {
	// served is the assigned members plus those taken over; reachable is the part of it that answers.
	served, reachable protocol.MemberSet
	// published is the last value that the served members were told.
	published wire.Value
	// shared is the members whose seals the relay has passed to the others.
	shared protocol.MemberSet
	// isConfirmed means that the opening call has succeeded.
	isConfirmed bool
	// progressAt is when the phase or the level last changed, and orphanedAt since when orphans exist.
	progressAt, orphanedAt time.Duration
	hasOrphans             bool
	// takeoverAt is this relay's next turn to take orphans over, or clock.Never. retryAt limits it.
	takeoverAt, retryAt time.Duration
	// silenceCheckAt, unless zero, is when every other relay must have shown that it has the offer.
	silenceCheckAt time.Duration
}

func (x *exchange) getStagger() time.Duration {
	return max(minTakeoverStagger, takeoverLevels*x.pacer.LevelTime)
}

// getAwaited returns the members that the current phase is waiting for.
func (x *exchange) getAwaited(now clock.Now) protocol.MemberSet {
	switch {
	case x.phase == phaseResults:
		return x.all &^ x.switched &^ x.failed
	case x.phase >= phaseAllGo || x.isSettling || x.offer.Pace.Topology != wire.TopologyArea && x.state == protocol.State{Level: 1}:
		return 0
	case now.Mono < x.pacer.commitAt:
		return x.all &^ x.voted
	default:
		return x.all &^ x.state.Seen
	}
}

func (x *exchange) checkCoverage(now clock.Now) {
	if x.takeoverAt = clock.Never; x.phase == phaseVetoed {
		return
	}
	if x.silenceCheckAt != 0 && now.Mono >= x.silenceCheckAt {
		x.checkSilence(now)
	}
	assigned := x.getAssigned()
	// disowned members are assigned to a relay that says that it cannot reach them.
	var covered, preferred, disowned, failedOver protocol.MemberSet
	var unreached uint64
	usableCount := 0
	for index := range x.peers {
		e, peerAssigned := &x.peers[index], x.route[index].Members
		switch {
		case index == x.selfIndex:
		case !e.isUsable():
			if failedOver |= peerAssigned; !e.isHeard {
				unreached |= 1 << (index % wire.MaxRelays)
			}
		case peerAssigned != 0 || e.getChannel() != nil:
			usableCount++
			covered, disowned = covered|e.cover, disowned|peerAssigned&^e.cover
			if preferred |= e.cover & peerAssigned; index < x.selfIndex {
				preferred |= e.cover
			}
		}
	}
	own := x.reachable
	if x.node.isDraining {
		own = 0
	}
	if x.served == assigned && own == assigned && covered|assigned == x.all {
		x.hasOrphans = false
		return
	}
	// A relay whose refusal is on its way to the initiator has not failed.
	if !x.isConfirmed && x.initiator.GetSent().Kind == wire.KindRefused {
		return
	}
	x.releaseMembers(now, x.served&^assigned&(preferred|^x.reachable))
	if usableCount == 0 && assigned&^own != 0 {
		x.engageStandby(now)
	}
	x.shareSeals(now, (assigned&^own|failedOver)&^x.voted&x.offer.Sealed, unreached)

	orphans := x.all &^ covered &^ x.served
	if x.node.isDraining {
		orphans = 0
	}
	if orphans != 0 && !x.hasOrphans {
		x.orphanedAt = now.Mono
	}
	x.hasOrphans = orphans != 0
	// A disowned member is needed sooner or later. Another may be heard through a third relay.
	if orphans &= (disowned | x.getAwaited(now)) & (x.voted | x.offer.Sealed); orphans == 0 {
		return
	}
	turnAt := x.orphanedAt
	if orphans&disowned == 0 && usableCount > 0 && x.phase != phaseVotes {
		turnAt = max(turnAt, x.progressAt+x.pacer.getPeriod()*3/2)
	}
	if x.takeoverAt = max(turnAt+x.getTakeoverDelay(orphans), x.retryAt); x.takeoverAt <= now.Mono {
		x.takeOver(now, orphans)
	}
}

// checkSilence offers the decision to the relays that may lack it, and stops relying on them.
func (x *exchange) checkSilence(now clock.Now) {
	x.silenceCheckAt = 0
	for index := range x.peers {
		e := &x.peers[index]
		isExpected := e.getChannel() != nil || x.route[index].Members != 0 && x.getAssigned() != 0
		if index != x.selfIndex && isExpected && !e.isHeard && e.refusal.Kind == wire.KindNone {
			if e.isSilent = true; e.link == nil || e.link.IsReachable() {
				x.isConfirmed = x.isConfirmed || x.voted != 0
				e.open(now, x.all, 0)
			}
		}
	}
}

func (x *exchange) engageStandby(now clock.Now) {
	for index := range x.offer.Route {
		if e := &x.peers[index]; index != x.selfIndex && e.getChannel() == nil {
			e.open(now, x.all, 0)
			x.shared |= x.offer.Sealed
		}
	}
}

// shareSeals lets the other relays invite members that this one cannot get the offer to. A relay
// normally holds its own members' seals alone.
func (x *exchange) shareSeals(now clock.Now, members protocol.MemberSet, unreached uint64) {
	if members&^x.shared == 0 {
		return
	}
	x.shared |= members
	for index := range x.peers {
		if e := &x.peers[index]; index != x.selfIndex && e.isUsable() && (e.getChannel() != nil || x.route[index].Members != 0) {
			e.open(now, x.shared|x.route[index].Members, unreached)
		}
	}
}

// takeOver serves the orphans that may be reachable, and only probes the others. Invitations that
// waited for the members of a dark tower would all be sent at once, by every relay, when it returns.
func (x *exchange) takeOver(now clock.Now, orphans protocol.MemberSet) {
	x.takeoverAt = clock.Never
	for index := range orphans.Indexes() {
		if l := x.node.transport.EnsureLink(x.offer.Spec.Members[index]); !l.IsSteady(now.Mono) {
			orphans &^= protocol.OnlyMember(index)
			l.Probe(now)
			x.retryAt = now.Mono + takeoverRetryDelay
			x.takeoverAt = x.retryAt
		}
	}
	if orphans == 0 {
		return
	}
	for index := range x.offer.Route {
		if e := &x.peers[index]; index != x.selfIndex && x.route[index].Members != 0 && e.getChannel() == nil {
			e.open(now, 0, 0)
		}
	}
	x.serveMembers(now, orphans)
}

// getTakeoverDelay gives the first turn to the first working relay of the route that has not already
// failed to reach the orphans.
func (x *exchange) getTakeoverDelay(orphans protocol.MemberSet) time.Duration {
	rank := 0
	for index := range x.selfIndex {
		if e := &x.peers[index]; e.isUsable() && e.getChannel() != nil && orphans&^x.route[index].Members != 0 {
			rank++
		}
	}
	return time.Duration(min(rank, maxTakeoverRank)) * x.getStagger()
}
