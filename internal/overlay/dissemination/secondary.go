package dissemination

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// A wired relay has a secondary relay in another process, which is the only relay that helps it while that works. Any other would
// send to the tower without pacing it, and begin with a handshake for each member.
//
// One process often holds all relays of a route, so each relay hands the offer to its secondary relay at once. That one
// stays idle: it is told only that all members have voted and how the decision has ended, and watches only its own relay. Once
// it serves a member it is a helper like any other, and learns the levels from the members' claims.

// extendRoute appends the relays that have no members and that the offer does not list: the secondary relays, and the
// initiator as the last resort. Relays with different fleet files may differ in these, which changes no scope of a report.
func (n *Node) extendRoute(offer *wire.Offer) wire.Route {
	route := slices.Clip(offer.Route)
	for _, assignment := range offer.Route {
		if secondary := n.host.FindSecondaryRelay(assignment.Relay); secondary != 0 && assignment.Members != 0 && route.FindRelay(secondary) < 0 {
			route = append(route, wire.Assignment{Relay: secondary})
		}
	}
	if initiator := offer.Spec.ID.Initiator(); route.FindRelay(initiator) < 0 {
		route = append(route, wire.Assignment{Relay: initiator})
	}
	return route
}

// pairSecondaries sets the partner of each relay that has a secondary relay, and of that one.
func (r *relay) pairSecondaries() {
	for index, assignment := range r.offer.Route {
		if secondary := r.route.FindRelay(r.node.host.FindSecondaryRelay(assignment.Relay)); secondary >= 0 && assignment.Members != 0 && r.route[secondary].Members == 0 {
			r.peers[index].partner, r.peers[secondary].partner = r.peers[secondary], r.peers[index]
		}
	}
}

func (e *peerEdge) isSecondary() bool { return e.partner != nil && e.getAssigned() == 0 }

// isPartner reports whether the peer is this relay's secondary relay, or the relay whose secondary this one is.
func (e *peerEdge) isPartner() bool { return e.partner != nil && e.partner.isSelf() }

// isIdleSecondary reports whether this is a secondary relay that has yet to serve a member or to distribute the offer.
func (r *relay) isIdleSecondary() bool { return r.peers[r.selfIndex].isSecondary() && !r.isEngaged }

// isIdlePartner reports whether the peer is this relay's secondary relay, and does nothing for it.
func (e *peerEdge) isIdlePartner() bool {
	return e.isSecondary() && e.isPartner() && e.received == wire.Coverage{} && e.sent.Requested&e.relay.failover.missing == 0
}

// needsStandbyOffer reports whether the peer is this relay's secondary relay, and can take the offer now.
func (e *peerEdge) needsStandbyOffer() bool {
	return e.isSecondary() && e.isPartner() && !e.relay.hasReleasedSecondary && e.link.IsReachable()
}

// engage makes an idle secondary relay open its channels to the other relays, and expect their reports.
func (r *relay) engage(now clock.Now) {
	if r.isIdleSecondary() {
		r.isEngaged = true
		r.expectPeers(now.Mono, true)
	}
}

// expectPeers sets when each relay's first report is due, and opens a channel to the later relays of the route or to all.
func (r *relay) expectPeers(reportDueAt time.Duration, opensAll bool) {
	for index, assignment := range r.offer.Route {
		r.peers[index].silentAt = reportDueAt + silenceAttempts*r.pacer.getAttemptTimeout()
		r.peers[index].mustOpen = assignment.Members != 0 && (index > r.selfIndex || opensAll)
	}
}

// getStandbyValue returns what an idle secondary relay is told. With the votes, its invitations need no spec. It ends as
// this relay does, and can then answer one that lacks some results.
func (r *relay) getStandbyValue() wire.Value {
	switch {
	case r.phase == phaseVetoed:
		return r.veto
	case r.switched|r.failed == r.all:
		return wire.Value{Kind: wire.KindResults, Members: r.switched, Failed: r.failed}
	case r.phase == phaseAllGo && r.offer.Spec.Test:
		return wire.Value{Kind: wire.KindAllGo}
	case r.voted == r.all:
		return wire.Value{Kind: wire.KindVotes, Members: r.all}
	default:
		return wire.Value{}
	}
}

// releaseSecondary keeps the secondary relay from resuming a decision that has run out of time. A later request makes a new offer.
func (r *relay) releaseSecondary(now clock.Now) {
	e := r.peers[r.selfIndex].partner
	hasFailed := r.phase < phaseAllGo && (now.Mono >= r.getCloseAt() || r.isVotingOver && r.voted != r.all && !r.isResumed)
	if e == nil || r.hasReleasedSecondary || !e.isSecondary() || e.isServing() || !hasFailed {
		return
	}
	r.hasReleasedSecondary = true
	e.getChannel().Set(now, wire.Value{Kind: wire.KindReleased}, r.pacer.getRelaxedDemand(now.Mono))
	finishChannel(e.opened, now.Mono+finishTimeout)
	finishChannel(e.accepted, now.Mono+finishTimeout)
	e.reset()
}

// takeRelease ends an idle secondary relay, unless another relay has made contact and so relies on it to keep the offer.
func (r *relay) takeRelease(now clock.Now) {
	if !r.isIdleSecondary() {
		return
	}
	r.isResumed = false
	if !slices.ContainsFunc(r.peers, func(e *peerEdge) bool { return !e.isPartner() && e.getChannel() != nil }) {
		r.endAt = now.Mono
	}
}
