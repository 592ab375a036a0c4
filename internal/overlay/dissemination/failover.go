package dissemination

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/transport"
)

// A member is missing at a relay if neither that relay nor one that it can hear serves it. These rules
// cover a dead relay, a cut between two relays and a cut between a member and its relay, and need no
// agreement on who takes over:
//
//   - A relay requests its missing members from a helper, and from one more after each attempt timeout.
//   - A helper that hears the relay of a requested member forwards that relay's reports.
//   - A missing member that nobody forwards is an orphan. The helpers invite it, one in each attempt.
//   - A helper releases a member once its own relay, or an earlier helper, serves it.

// failover is the part of a relay that says whom it takes over.
type failover struct {
	relay *relay
	// missing is as of the last reviewCoverage, and unreachable is the part of it that no relay forwards.
	missing, unreachable protocol.MemberSet
	// missingAt is when a member was last missing.
	missingAt time.Duration
	// probedAt is when the relay last probed the stations that a level was waiting for.
	probedAt time.Duration
	// handoverAt is when the relay first asked for a handover, or clock.Never.
	handoverAt time.Duration
}

// getCover returns the members that the other relays may rely on this one for.
func (r *relay) getCover() protocol.MemberSet {
	if r.isWithdrawn() {
		return 0
	}
	return r.members.reachable
}

// getSelfMember returns the set of this station as a member, which may be empty.
func (r *relay) getSelfMember() protocol.MemberSet {
	if index, isMember := r.offer.Spec.FindMember(r.node.self); isMember {
		return protocol.OnlyMember(index)
	}
	return 0
}

// getAwaited returns the members that the decision still needs a path to.
func (r *relay) getAwaited() protocol.MemberSet {
	switch {
	case r.phase == phaseResults:
		return r.all &^ r.switched &^ r.failed
	case r.phase == phaseVotes && r.isResumed && (r.isSettling || r.isVotingOver):
		return r.all &^ r.state.Seen
	case r.areLevelsAtHub() || r.state.Level == 0 && r.isVotingOver && r.voted != r.all:
		return 0
	}
	return r.getLevelAwaited()
}

// reviewCoverage applies the failover rules. publishToPeers then sends the resulting requests.
func (f *failover) reviewCoverage(now clock.Now) {
	r := f.relay
	f.missing = 0
	if r.getAwaited() == 0 || r.isRefusing() {
		return
	}
	if r.node.isolation.isRecovering(now) {
		f.restartAttempts(now)
		return
	}
	f.checkSilence(now)
	f.releaseDuplicates(now)
	f.acceptHandover(now)
	f.requestHandover(now)
	var covered, forwarded protocol.MemberSet
	hasLostPeer := false
	for _, e := range r.peers {
		if e.isBehindRoot || r.isIdleSecondary() && !e.isPartner() {
			covered |= e.getAssigned()
		} else if e.isUsable() {
			covered, forwarded = covered|e.received.Served, forwarded|e.received.Forwarded
		} else if !e.isSelf() && e.isServing() {
			hasLostPeer, r.needsReview = true, true
			// Without a channel nothing else would notice its return.
			e.link.Probe(now)
		}
	}
	f.missing = r.getAwaited() &^ covered &^ r.getCover()
	if f.missing != 0 {
		f.missingAt = now.Mono
	}
	for _, owner := range r.peers {
		if orphans := f.missing & owner.getAssigned() &^ forwarded; orphans != 0 {
			f.handleOrphans(now, owner, orphans, hasLostPeer)
		} else {
			owner.orphanedAt = clock.Never
		}
	}
	f.missing &^= r.getCover()
	f.unreachable = f.missing &^ forwarded
}

// handleOrphans requests and takes over orphans, which are assigned to owner, as the attempts time out.
func (f *failover) handleOrphans(now clock.Now, owner *peerEdge, orphans protocol.MemberSet, hasLostPeer bool) {
	r := f.relay
	r.needsReview = true
	if owner.orphanedAt == clock.Never {
		owner.orphanedAt, owner.areaHeardAt = now.Mono, clock.Never
	}
	attempt := int((now.Mono - owner.orphanedAt) / r.pacer.getAttemptTimeout())
	// If no member of a lost relay answers anyone, its area is dark, and further helpers would not help.
	isAreaAlive := owner.isSelf() || owner.isUsable() || r.getAwaited()&owner.getAssigned() != orphans
	helpers := f.listHelpers(owner, isAreaAlive || r.getAssigned() == 0)
	switch {
	case r.isRoot() && owner.isUsable():
		requestMembers(helpers, attempt, orphans)
	case !owner.isSelf() && !hasLostPeer && (owner.partner == nil || r.getAssigned() != 0 || owner.isPartner()):
		// With every relay in reach, the helpers see for themselves whom the owner has given up. A secondary relay then
		// reports to the relays that have assigned members, so any other must ask it.
	case isAreaAlive:
		requestMembers(helpers, attempt+1, orphans)
	default:
		requestMembers(helpers, 1, orphans)
	}
	if owner.isSelf() && attempt > 0 && owner.getRelay().IsCell() {
		f.requestFromFieldRelays(now, orphans&^r.members.reachable) // A relay that has withdrawn still serves the others.
	}
	switch {
	case !isOwnAttemptDue(helpers, owner, orphans, attempt):
	case owner.isPartner() && owner.isUsable():
		// A tower that returns from an outage may answer this relay before its own has declared the members again.
		if responsive := r.members.probeMembers(now, orphans); responsive != 0 {
			if owner.areaHeardAt = min(owner.areaHeardAt, now.Mono); hasWaitedForReturn(now, owner.orphanedAt, owner.areaHeardAt, r.pacer.getAttemptTimeout()) {
				f.takeOver(now, responsive)
			}
		}
	case owner.isUsable() || owner.isPartner() || f.confirmArea(now, owner):
		f.takeOver(now, orphans)
	default:
		f.takeOver(now, orphans&r.getSelfMember())
	}
}

// restartAttempts forgets how long the relay has waited for others, since it could not have heard them.
func (f *failover) restartAttempts(now clock.Now) {
	r := f.relay
	r.needsReview = true
	for _, e := range r.peers {
		e.orphanedAt, e.requested, e.silentAt = clock.Never, 0, max(e.silentAt, now.Mono+silenceAttempts*r.pacer.getAttemptTimeout())
	}
}

// checkSilence stops relying on the relays that have not shown that they have the offer.
func (f *failover) checkSilence(now clock.Now) {
	r := f.relay
	for _, e := range r.peers {
		switch {
		case e.isHeard || e.isSelf() || e.isBehindRoot || e.getAssigned() == 0:
			e.silentAt = clock.Never
		case !e.link.IsReachable() || r.node.IsCongested(now, e.link):
			// The offer is waiting behind others, and a takeover would only add to them.
			e.silentAt = max(e.silentAt, now.Mono+recoveryTime+silenceAttempts*r.pacer.getAttemptTimeout())
		case now.Mono >= e.silentAt:
			e.isSilent = true
		}
	}
}

// compareHelpers orders the helpers for the members of owner: the root, relays by their IDs, starting
// after owner's, and then the standbys. Most decisions thus choose the same one, and share its links.
func (f *failover) compareHelpers(owner, a, b *peerEdge) int {
	getPosition := func(e *peerEdge) uint64 {
		switch {
		case e.getAssigned() == 0:
			return uint64(fleet.MaxNodeID) + 2 + uint64(e.index)
		case e == owner:
			return 0
		case e == f.relay.root:
			return 1
		default:
			return 1 + uint64((e.getRelay()-owner.getRelay())&fleet.MaxNodeID)
		}
	}
	return cmp.Compare(getPosition(a), getPosition(b))
}

// listHelpers returns the first relays, this one included, that could serve or forward the members of owner.
func (f *failover) listHelpers(owner *peerEdge, includesStandbys bool) (helpers []*peerEdge) {
	r := f.relay
	if e := owner.partner; e != nil && (e.isSelf() && !r.isWithdrawn() || e.isUsable()) {
		return []*peerEdge{e}
	}
	for _, e := range r.peers {
		switch {
		case e.getRelay().GetProcess() == owner.getRelay().GetProcess() && (!e.isSelf() || owner.isSelf() || owner.link.IsReachable()):
		// A process that runs lacks a cell node only if the fleet file has renamed it.
		case e.isSecondary() && !e.isServing() && !e.isSelf():
		case e.isSelf() && !r.isWithdrawn(),
			e.isUsable() && e.received.Served != 0,
			e.isUsable() && e.getAssigned() == 0 && includesStandbys:
			helpers = append(helpers, e)
		}
	}
	slices.SortFunc(helpers, func(a, b *peerEdge) int { return f.compareHelpers(owner, a, b) })
	return helpers[:min(len(helpers), maxHelperCount)]
}

// requestMembers asks the first helperCount other helpers for members.
func requestMembers(helpers []*peerEdge, helperCount int, members protocol.MemberSet) {
	for _, e := range helpers {
		if helperCount > 0 && !e.isSelf() {
			e.requested |= members
			helperCount--
		}
	}
}

// isOwnAttemptDue reports whether this relay invites the orphans now. Forwarding needs no new links, so a
// relay that has lost their owner first lets another helper answer, unless that one has lost it too.
func isOwnAttemptDue(helpers []*peerEdge, owner *peerEdge, orphans protocol.MemberSet, attempt int) bool {
	rank := slices.IndexFunc(helpers, (*peerEdge).isSelf)
	if rank == 0 && !owner.isUsable() && len(helpers) > 1 && helpers[1].getAssigned() != 0 && helpers[1].received.Requested&orphans == 0 {
		return attempt > 0
	}
	return rank >= 0 && attempt >= rank
}

// takeOver invites the orphans that are not known to be out of reach.
func (f *failover) takeOver(now clock.Now, orphans protocol.MemberSet) {
	r := f.relay
	for index := range orphans.Indexes() {
		if l := r.members.ensureLink(index); !l.IsSteady(now.Mono) {
			orphans &^= protocol.OnlyMember(index)
			l.Probe(now)
		}
	}
	if orphans != 0 {
		r.engage(now)
	}
	r.members.serveMembers(now, orphans)
}

// confirmArea reports whether the members of a lost relay answer without it. In a dark tower,
// invitations would cost a handshake with each member, and all arrive at once on its return.
func (f *failover) confirmArea(now clock.Now, owner *peerEdge) bool {
	r := f.relay
	if r.members.reachable&owner.getAssigned()&^r.getSelfMember() != 0 || owner.isSilent && owner.link.IsReachable() {
		return true
	}
	if owner.areaHeardAt == clock.Never {
		if !r.node.probeAny(now, r.offer.Spec.ListMembers(owner.getAssigned()&^r.getSelfMember()), owner.link) {
			return false
		}
		owner.areaHeardAt = now.Mono
	}
	return hasWaitedForReturn(now, owner.orphanedAt, owner.areaHeardAt, r.pacer.getAttemptTimeout())
}

// hasWaitedForReturn reports whether a relay that was lost at lostAt is given up, now that stations around it
// have answered at heardAt. If they were slow to, an outage may be ending, and it gets as long again to return.
func hasWaitedForReturn(now clock.Now, lostAt, heardAt, attemptTimeout time.Duration) bool {
	return now.Mono-heardAt >= min(heardAt-lostAt-attemptTimeout, recoveryTime)
}

// probeAny reports whether any of stations answers, and otherwise probes the first few but lost.
func (n *Node) probeAny(now clock.Now, stations []fleet.StationID, lost *transport.Link) (isAlive bool) {
	probeCount := 0
	for _, station := range stations {
		l := n.transport.EnsureLink(station)
		if l.IsSteady(now.Mono) && isResponsive(now, l) {
			return true
		}
		if l != lost && probeCount < areaProbeCount {
			probeCount++
			if n.AllowAlternatePeer(now) && n.AllowHandshake(now, l) {
				l.Probe(now)
			}
		}
	}
	return false
}

// IsCongested reports whether the peer of l has recently said that it is short of capacity, or an outage
// of this station has just ended, so that it cannot have said so yet.
func (n *Node) IsCongested(now clock.Now, l *transport.Link) bool {
	load, age := l.GetLoad(now.Mono)
	return load.IntervalScale > 1 && age < recoveryTime || n.isolation.isRecovering(now)
}

// isResponsive reports whether the peer of l has been heard so recently that the path works now.
func isResponsive(now clock.Now, l *transport.Link) bool {
	return l.IsReachable() && l.GetSilence(now.Mono) <= l.GetTimeout()+reviewInterval
}

// releaseDuplicates stops serving the members taken over that this relay waits for in vain, or that their
// own relay or an earlier helper serves.
func (f *failover) releaseDuplicates(now clock.Now) {
	r := f.relay
	takenOver := r.members.served &^ r.getAssigned()
	released := takenOver &^ r.members.reachable & r.getAwaited()
	for index := range takenOver.Indexes() {
		owner := r.peers[r.route.FindAssignment(index)]
		for _, e := range r.peers {
			if e.getRetainedMembers().Has(index) && f.compareHelpers(owner, e, r.peers[r.selfIndex]) < 0 {
				released |= protocol.OnlyMember(index)
			}
		}
	}
	r.members.releaseMembers(now, released)
}
