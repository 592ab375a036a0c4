package dissemination

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/admission"
)

// The offer travels from the initiator to its relay, the distributor, and from there to the other
// relays. Each reserves its part and invites its members at once. The distributor collects their
// answers for the initiator, which claims no level before it has the result.

// clockCheckInterval is how often a relay looks for the clock sample that its invitations wait for.
const clockCheckInterval = 20 * time.Millisecond

// incoming is a channel that another relay has opened, and what its opening says of that relay.
type incoming struct {
	channel  *transport.Channel
	coverage *wire.Coverage
	offer    *wire.Offer
}

// acceptPeer takes a channel from a peer.
func (r *relay) acceptPeer(now clock.Now, c *transport.Channel, opening *wire.Opening) (isAccepted bool) {
	sender, in := c.Link().Peer().ID, incoming{c, opening.Coverage, opening.Offer}
	switch {
	case r.phase != phaseUnknown:
		if !r.attachPeer(now, in) {
			// An opening that was overtaken may still hold seals that are needed.
			c.Close()
		}
	case len(r.early) < maxEarlyChannels:
		r.early = append(r.early, in)
	default:
		return false
	}
	if opening.Offer != nil {
		r.takeOffer(now, sender, opening, c)
	} else if r.phase != phaseUnknown {
		r.update(now)
	}
	return true
}

// setOffer reports whether the offer is current and names this station in route.
func (r *relay) setOffer(now clock.Now, offer *wire.Offer, route wire.Route) bool {
	spec, createdAt := &offer.Spec, r.node.host.ToMono(now, r.id.CreatedAt())
	selfIndex, endAt := route.FindRelay(r.node.self), createdAt+spec.Deadline
	if !spec.Test {
		endAt += firstResultTime
	}
	if selfIndex < 0 || endAt <= now.Mono || createdAt > now.Mono+maxCreationLead {
		return false
	}
	r.offer, r.route, r.selfIndex, r.all, r.endAt = offer, route, selfIndex, protocol.AllMembers(len(spec.Members)), endAt
	r.pacer = pacer{Pace: offer.Pace}
	r.pacer.setSpec(spec, createdAt)
	r.pacer.setLevel(now.Mono, 0)
	r.isSettling = now.Mono >= r.pacer.settleAt
	r.members, r.failover = memberTable{relay: r, edges: make([]memberEdge, len(spec.Members))}, failover{relay: r, handoverAt: clock.Never}
	edges := make([]peerEdge, len(route))
	r.peers = make([]*peerEdge, len(route))
	for index := range edges {
		edges[index], r.peers[index] = peerEdge{relay: r, index: index}, &edges[index]
		edges[index].reset()
	}
	r.pairSecondaries()
	r.root = r.findRoot()
	return true
}

func (r *relay) attachEarlyChannels(now clock.Now) {
	for _, in := range r.early {
		if !in.channel.IsOpen() || !r.attachPeer(now, in) {
			in.channel.Close()
		}
	}
	r.early = nil
}

// acceptInitiator takes the channel on which the initiator sends its offer.
func (r *relay) acceptInitiator(now clock.Now, c *transport.Channel, opening *wire.Opening) (isAccepted bool) {
	if c.Link().Peer().ID != r.id.Initiator() || r.initiator.IsNewerThan(c) {
		return false
	}
	r.initiator.Close()
	r.initiator = c
	r.takeOffer(now, r.id.Initiator(), opening, c)
	return true
}

// takeOffer starts the relay, or adds seals to it.
func (r *relay) takeOffer(now clock.Now, sender fleet.StationID, opening *wire.Opening, c *transport.Channel) {
	offer := opening.Offer
	switch {
	case r.phase == phaseUnknown:
		if !r.start(now, sender, opening) {
			r.refuse(now, c)
			return
		}
	case len(offer.Seals) == len(r.offer.Seals):
		for index := range (offer.Sealed &^ r.offer.Sealed).Indexes() {
			r.offer.Seals[index] = offer.Seals[index]
		}
		r.offer.Sealed |= offer.Sealed
		r.members.reinviteMembers(now)
	}
	r.isResumed = r.isResumed || opening.IsResumed
	if opening.Role == wire.RoleInitiator {
		r.isDistributor, r.isConfirmed = true, r.isConfirmed || opening.IsConfirmed
		r.engage(now)
	}
	r.update(now)
}

func (r *relay) start(now clock.Now, sender fleet.StationID, opening *wire.Opening) (isStarted bool) {
	offer, route := opening.Offer, r.node.extendRoute(opening.Offer)
	if offer.KeyDigest != 0 && offer.KeyDigest != r.node.host.ComputeKeyDigest(offer.Spec.Members) {
		// This relay would take the claims of a replaced key, from the member itself or from its relay.
		return false
	}
	owner := offer.Route.FindRelay(sender)
	isFieldHelper := owner >= 0 && sender.IsCell() && offer.Route.FindRelay(r.node.self) < 0 && r.node.isFieldRelay(offer, r.node.self)
	for _, node := range [...]fleet.StationID{r.node.self, sender} {
		// As in ensurePeer.
		if (node.IsCell() || isFieldHelper) && route.FindRelay(node) < 0 {
			route = append(route, wire.Assignment{Relay: node})
		}
	}
	if route.FindRelay(sender) < 0 || !r.setOffer(now, offer, route) {
		return false
	}
	if isFieldHelper {
		r.peers[owner].partner, r.peers[r.selfIndex].partner = r.peers[r.selfIndex], r.peers[owner]
	}
	var grant admission.Grant
	// An offer that a fault has held up runs on spare capacity, so that it causes no refusal of a new one.
	isLate := opening.IsConfirmed && r.pacer.isLate(now.Mono)
	if r.getAssigned() != 0 && !r.isSettling && !isLate {
		grant = r.node.host.Reserve(now, offer, r.selfIndex, opening.IsConfirmed)
		if grant.Reservation == nil {
			return false
		}
	}
	r.reservation, r.isConfirmed = grant.Reservation, opening.IsConfirmed
	r.isQueued = r.reservation.IsWaiting()
	r.setPhase(now, phaseVotes)
	reportDueAt := r.partial.dueAt
	if !offer.Pace.IsLossy {
		// A failover forces the offer on a relay, which must not happen while that may still refuse it.
		reportDueAt = max(reportDueAt, r.pacer.commitAt)
	}
	for index, slack := range grant.Slacks {
		r.members.edges[index].slack = slack
	}
	if opening.IsConfirmed { // No member has claimed a level before that.
		r.clockPeer = sender
		r.checkCreationTime(now)
	}
	r.attachEarlyChannels(now)
	// Of two relays the earlier one opens their channel, unless one of them has brought the offer. A
	// relay that joins after the opening call may have missed those channels.
	if r.isIdleSecondary() {
		r.isResumed = true // The members may hold any level by the time of a takeover.
	} else {
		r.expectPeers(reportDueAt, opening.IsConfirmed || r.getAssigned() == 0)
	}
	r.members.serveMembers(now, r.getAssigned())
	return true
}

// checkCreationTime sets isSpecWithheld, which also holds while the clock of clockPeer is unknown.
func (r *relay) checkCreationTime(now clock.Now) {
	isMisdated, isKnown := r.node.host.CheckCreationTime(now, r.clockPeer, &r.offer.Spec)
	if !isKnown && r.clockCheckAt == 0 {
		r.node.transport.EnsureLink(r.clockPeer).Announce(now)
	}
	r.isSpecWithheld, r.clockCheckAt = isMisdated || !isKnown, 0
	if !isKnown && now.Mono < r.pacer.voteBy {
		r.clockCheckAt = now.Mono + clockCheckInterval
	}
}

// StartInvitations takes in that a decision's reservation has been dispatched.
func (n *Node) StartInvitations(now clock.Now, id decision.ID) {
	r := n.relays[id]
	r.isQueued, r.partial.dueAt = false, max(r.partial.dueAt, now.Mono+r.pacer.LevelTime)
	for index := range r.members.served.Indexes() {
		if e := &r.members.edges[index]; e.channel == nil {
			e.invite(now)
		}
	}
	if r.phase == phaseVetoed {
		r.releaseReservation()
	}
	r.update(now)
}

// refuse answers on the channel of the offer, and forgets the decision.
func (r *relay) refuse(now clock.Now, c *transport.Channel) {
	r.early = slices.DeleteFunc(r.early, func(in incoming) bool { return in.channel == c })
	c.Set(now, wire.Value{Kind: wire.KindRefused}, r.getAnswerDemand())
	c.Finish(now.Mono + placeholderLifetime)
	// The other relays' channels wait on, since the offer may come again, confirmed.
	r.awaitOffer(now)
}

// isRefusing reports whether a refusal is on its way to the initiator. The relay that refused has not failed.
func (r *relay) isRefusing() bool {
	return !r.isConfirmed && slices.ContainsFunc(r.peers, func(e *peerEdge) bool { return e.isRefused && e.getAssigned() != 0 })
}

// answerInitiator reports a refusal at once, and acceptance when every relay has answered or failed.
func (r *relay) answerInitiator(now clock.Now) {
	if !r.initiator.IsOpen() || r.initiator.GetSent().Kind != wire.KindNone {
		return
	}
	answer := wire.Value{Kind: wire.KindAccepted, Failed: r.failover.unreachable | r.members.getSilentMembers(now)}
	for _, e := range r.peers {
		switch {
		case e.isSelf() || e.getAssigned() == 0 || r.phase == phaseVetoed:
		case e.isRefused && !r.isConfirmed:
			r.initiator.Set(now, wire.Value{Kind: wire.KindRefused}, r.getAnswerDemand())
			return
		case !e.isHeard && (e.isUsable() || !r.pacer.IsLossy && !r.isConfirmed && e.link.IsReachable()):
			answer = wire.Value{}
		case answer.Kind != wire.KindNone:
			answer.Failed |= e.silentMembers
		}
	}
	if answer.Kind != wire.KindNone {
		r.isConfirmed = true
		r.initiator.Set(now, answer, r.getAnswerDemand())
	}
}

func (r *relay) getAnswerDemand() scheduler.Demand {
	if r.pacer.LevelTime == 0 {
		return scheduler.Demand{Interval: relaxedInterval, Assurance: relaxedAssurance}
	}
	return r.pacer.limitForCaller(r.pacer.getLevelDemand(1, 0))
}
