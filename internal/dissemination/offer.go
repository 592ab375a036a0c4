package dissemination

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/admission"
	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/transport"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// The offer travels from the initiator to its relay, the distributor, and from there to the other
// relays. Each reserves its part and invites its members at once. The distributor collects their
// answers for the initiator, which claims no level before it has the result.

// incoming is a channel that another relay has opened, and what its opening says of that relay.
type incoming struct {
	channel  *transport.Channel
	coverage *wire.Coverage
	offer    *wire.Offer
}

// acceptChannel takes a channel from the initiator or another relay.
func (x *exchange) acceptChannel(now clock.Now, c *transport.Channel, opening *wire.Opening) (isAccepted bool) {
	sender, in := c.Link().Peer().ID, incoming{c, opening.Coverage, opening.Offer}
	switch {
	case opening.Role == wire.RoleInitiator && (sender != x.key.id.Initiator() || x.initiator.IsNewerThan(c)):
		return false
	case opening.Role == wire.RoleInitiator:
		x.initiator.Close()
		x.initiator = c
	case x.phase != phaseUnknown:
		if !x.attachPeer(now, in) {
			// An opening that was overtaken may still hold seals that are needed.
			c.Close()
		}
	case len(x.early) < maxEarlyChannels:
		x.early = append(x.early, in)
	default:
		return false
	}
	if opening.Offer != nil {
		x.takeOffer(now, sender, opening, c)
	} else if x.phase != phaseUnknown {
		x.update(now)
	}
	return true
}

// takeOffer starts the exchange, or adds seals to it. A refusal goes out on c, which may be nil.
func (x *exchange) takeOffer(now clock.Now, sender fleet.StationID, opening *wire.Opening, c *transport.Channel) {
	offer := opening.Offer
	switch {
	case x.key.isDirect:
		if x.phase == phaseUnknown {
			x.startHub(now, offer)
		}
		return
	case x.phase == phaseUnknown:
		if refusal, isStarted := x.startRelay(now, sender, opening); !isStarted {
			x.refuse(now, c, refusal)
			return
		}
	case len(offer.Seals) == len(x.offer.Seals):
		for index := range (offer.Sealed &^ x.offer.Sealed).Indexes() {
			x.offer.Seals[index] = offer.Seals[index]
		}
		x.offer.Sealed |= offer.Sealed
		x.reinviteMembers(now)
	}
	if opening.Role == wire.RoleInitiator {
		x.distribute(now, opening.IsConfirmed)
	}
	x.update(now)
}

// setOffer reports whether the offer is current and names this station in route.
func (x *exchange) setOffer(now clock.Now, offer *wire.Offer, route wire.Route) bool {
	spec, createdAt := &offer.Spec, x.node.host.ToMono(now, x.key.id.CreatedAt())
	selfIndex, endAt := route.FindRelay(x.node.self), createdAt+spec.Deadline
	if !x.key.isDirect && !spec.Test {
		endAt += firstResultTime
	}
	if selfIndex < 0 || endAt <= now.Mono || createdAt > now.Mono+maxCreationLead {
		return false
	}
	x.offer, x.route, x.selfIndex, x.all, x.endAt = offer, route, selfIndex, protocol.AllMembers(len(spec.Members)), endAt
	x.pacer = pacer{Pace: offer.Pace}
	x.pacer.setSpec(spec, createdAt)
	x.pacer.setLevel(now.Mono, 0)
	x.isSettling = now.Mono >= x.pacer.settleAt
	x.members, x.peers = make([]memberEdge, len(spec.Members)), make([]peerEdge, len(route))
	for index := range x.peers {
		x.peers[index] = x.newPeerEdge(index)
	}
	x.root = x.findRoot()
	return true
}

func (x *exchange) startRelay(now clock.Now, sender fleet.StationID, opening *wire.Opening) (refusal wire.Value, isStarted bool) {
	offer, route := opening.Offer, opening.Offer.Route
	if initiator := x.key.id.Initiator(); route.FindRelay(initiator) < 0 {
		route = append(slices.Clip(route), wire.Assignment{Relay: initiator})
	}
	refusal.Kind = wire.KindRefused
	if route.FindRelay(sender) < 0 || !x.setOffer(now, offer, route) {
		return refusal, false
	}
	var grant admission.Grant
	// An offer that a fault has held up runs on spare capacity, so that it causes no refusal of a new one.
	isLate := opening.IsConfirmed && x.pacer.isLate(now.Mono)
	if x.getAssigned() != 0 && !x.isSettling && !isLate {
		grant = x.node.host.Reserve(now, offer, x.selfIndex, opening.IsConfirmed)
		if grant.Reservation == nil {
			return refusal, false
		}
	}
	x.reservation, x.isConfirmed = grant.Reservation, opening.IsConfirmed
	x.isQueued = x.reservation.IsWaiting()
	if isLate && x.getAssigned()&offer.Sealed != 0 && now.Mono < x.pacer.voteBy {
		// A later offer is for a relay that has restarted, and its members have voted.
		x.node.deferStart(now, x)
	}
	x.setPhase(now, phaseVotes)
	reportDueAt := x.partialAt
	if !offer.Pace.IsLossy {
		// A failover forces the offer on a relay, which must not happen while that may still refuse it.
		reportDueAt = max(reportDueAt, x.pacer.commitAt)
	}
	for index, slack := range grant.Slacks {
		x.members[index].slack = slack
	}
	x.attachEarlyChannels(now)
	// Of two relays the earlier one opens their channel, unless one of them has brought the offer. A
	// relay that joins after the opening call may have missed those channels.
	for index := range x.offer.Route {
		x.peers[index].silentAt = reportDueAt + silenceAttempts*x.pacer.getAttemptTimeout()
		x.peers[index].mustOpen = route[index].Members != 0 && (index > x.selfIndex || opening.IsConfirmed || x.getAssigned() == 0)
	}
	x.serveMembers(now, x.getAssigned())
	return refusal, true
}

// StartInvitations takes in that a decision's reservation has been dispatched.
func (n *Node) StartInvitations(now clock.Now, id decision.ID) {
	x := n.exchanges[exchangeKey{id: id}]
	x.isQueued, x.partialAt = false, max(x.partialAt, now.Mono+x.pacer.LevelTime)
	for index := range x.served.Indexes() {
		if e := &x.members[index]; e.channel == nil {
			e.invite(now)
		}
	}
	x.offerToWiredHubs(now)
	if x.phase == phaseVetoed {
		x.releaseReservation()
	}
	x.update(now)
}

func (x *exchange) attachEarlyChannels(now clock.Now) {
	for _, in := range x.early {
		if !in.channel.IsOpen() || !x.attachPeer(now, in) {
			in.channel.Close()
		}
	}
	x.early = nil
}

// refuse answers on the channel of the offer, and forgets the decision.
func (x *exchange) refuse(now clock.Now, c *transport.Channel, refusal wire.Value) {
	x.early = slices.DeleteFunc(x.early, func(in incoming) bool { return in.channel == c })
	c.Set(now, refusal, x.getAnswerDemand())
	c.Finish(now.Mono + placeholderLifetime)
	// The other relays' channels wait on, since the offer may come again, confirmed.
	*x = exchange{node: x.node, key: x.key, early: x.early, timer: x.timer, endAt: now.Mono + placeholderLifetime}
	x.node.timers.Set(&x.timer, x.endAt)
}

// distribute makes this relay the one that passes the offer on.
func (x *exchange) distribute(now clock.Now, isConfirmed bool) {
	wasDistributor := x.isDistributor
	x.isDistributor, x.isConfirmed = true, x.isConfirmed || isConfirmed
	if !wasDistributor {
		x.offerToWiredHubs(now)
	}
}

// offerToWiredHubs waits for the invitations' dispatch, since the hubs at once contact every member.
func (x *exchange) offerToWiredHubs(now clock.Now) {
	if !x.isDistributor || x.isQueued || x.phase == phaseVetoed || x.offer.Pace.Topology != wire.TopologyWired {
		return
	}
	direct := *x.offer
	direct.Sealed = 0
	opening := (&wire.Opening{Role: wire.RolePeer, IsDirect: true, ID: x.key.id, Offer: &direct}).Encode()
	for _, assignment := range x.offer.Hubs {
		x.node.transport.EnsureLink(assignment.Relay).Send(now, opening, x.pacer.getStartDemand(1, 0), x.pacer.settleAt)
	}
}

// isRefusing reports whether a refusal is on its way to the initiator. The relay that refused has not failed.
func (x *exchange) isRefusing() bool {
	return !x.isConfirmed && slices.ContainsFunc(x.peers, func(e peerEdge) bool { return e.refusal.Kind != wire.KindNone })
}

// answerInitiator reports a refusal at once, and acceptance when every relay has answered or failed.
func (x *exchange) answerInitiator(now clock.Now) {
	if !x.initiator.IsOpen() || x.initiator.GetSent().Kind != wire.KindNone {
		return
	}
	answer := wire.Value{Kind: wire.KindAccepted, Failed: x.unreachable}
	for index := range x.peers {
		switch e := &x.peers[index]; {
		case index == x.selfIndex || x.route[index].Members == 0 || x.phase == phaseVetoed:
		case e.refusal.Kind != wire.KindNone && !x.isConfirmed:
			x.initiator.Set(now, e.refusal, x.getAnswerDemand())
			return
		case !e.isHeard && (e.isUsable() || !x.pacer.IsLossy && !x.isConfirmed && e.link.IsReachable()):
			answer = wire.Value{}
		}
	}
	if answer.Kind != wire.KindNone {
		x.isConfirmed = true
		x.initiator.Set(now, answer, x.getAnswerDemand())
	}
}

// startHub starts the exchange of a direct topology.
func (x *exchange) startHub(now clock.Now, offer *wire.Offer) {
	if !x.setOffer(now, offer, offer.Hubs) {
		return
	}
	x.setPhase(now, phaseLevels)
	x.attachEarlyChannels(now)
	x.update(now)
}

// getConnectAt returns when a hub makes contact, or zero at a relay.
func (x *exchange) getConnectAt() time.Duration {
	if !x.key.isDirect {
		return 0
	}
	return x.pacer.commitAt - directLead
}

func (x *exchange) connectHub(now clock.Now) {
	if x.served != 0 || now.Mono < x.getConnectAt() {
		return
	}
	for index := range x.peers {
		e := &x.peers[index]
		if index > x.selfIndex {
			e.mustOpen = true
		} else if !e.isHeard {
			// Behind a NAT the other hub's frames arrive only after one has gone out to it.
			e.link.Probe(now)
		}
	}
	x.setHubSlacks()
	x.serveMembers(now, x.getAssigned())
}

// setHubSlacks gives fewer frames to the members that answer sooner than the hub's slowest. A guarantee
// rests on bounds, of which a mean round trip says nothing.
func (x *exchange) setHubSlacks() {
	if !x.pacer.IsLossy {
		return
	}
	var slowest time.Duration
	for index := range x.getAssigned().Indexes() {
		slowest = max(slowest, x.ensureMemberLink(index).GetRoundTrip())
	}
	for index := range x.getAssigned().Indexes() {
		x.members[index].slack = clock.Scale(slowest-x.ensureMemberLink(index).GetRoundTrip(), hubSlackShare)
	}
}
