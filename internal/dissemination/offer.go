package dissemination

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/transport"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// The offer travels from the initiator to its relay, the distributor, and from there to the other
// relays. Each reserves its part and invites its members at once. The distributor collects their
// answers for the initiator, which claims no level before it has the result.

// acceptChannel takes a channel from the initiator or another relay.
func (x *exchange) acceptChannel(now clock.Now, c *transport.Channel, opening *wire.Opening) (isAccepted bool) {
	sender := c.Link().Peer().ID
	switch {
	case opening.Role == wire.RoleInitiator && sender != x.key.id.Initiator():
		return false
	case opening.Role == wire.RoleInitiator:
		x.initiator.Close()
		x.initiator = c
	case x.phase != phaseUnknown:
		if !x.attachPeer(now, c) {
			return false
		}
	case len(x.early) <= wire.MaxRelays:
		x.early = append(x.early, c)
	default:
		return false
	}
	if opening.Offer != nil {
		x.takeOffer(now, sender, opening)
	} else if x.phase != phaseUnknown {
		x.update(now)
	}
	return true
}

func (x *exchange) takeOffer(now clock.Now, sender fleet.StationID, opening *wire.Opening) {
	offer := opening.Offer
	switch {
	case x.key.isDirect:
		if x.phase == phaseUnknown {
			x.startHub(now, offer)
		}
		return
	case x.phase == phaseUnknown:
		if refusal, isStarted := x.startRelay(now, sender, opening); !isStarted {
			x.refuse(now, sender, refusal)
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
	for index := range x.offer.Route {
		if e := &x.peers[index]; opening.Unreached>>index&1 != 0 && index != x.selfIndex && !e.isHeard && e.link.IsReachable() {
			e.open(now, x.offer.Sealed, 0)
		}
	}
	x.update(now)
}

// setOffer reports whether the offer is current and names this station in route.
func (x *exchange) setOffer(now clock.Now, offer *wire.Offer, route wire.Route) bool {
	spec, createdAt := &offer.Spec, x.node.host.ToMono(now, x.key.id.CreatedAt())
	selfIndex, endAt := route.FindRelay(x.node.self), createdAt+spec.Deadline
	if !x.key.isDirect && !spec.Test {
		endAt += confirmationTime
	}
	if selfIndex < 0 || endAt <= now.Mono || createdAt > now.Mono+maxCreationLead {
		return false
	}
	x.offer, x.route, x.selfIndex, x.all, x.endAt = offer, route, selfIndex, protocol.AllMembers(len(spec.Members)), endAt
	x.pacer = pacer{Pace: offer.Pace}
	x.pacer.setSpec(spec, createdAt)
	x.pacer.setLevel(now.Mono, 0)
	x.isSettling, x.takeoverAt = now.Mono >= x.pacer.settleAt, clock.Never
	x.members, x.peers = make([]memberEdge, len(spec.Members)), make([]peerEdge, len(route))
	for index := range x.peers {
		x.peers[index] = peerEdge{exchange: x, index: index, cover: route[index].Members}
	}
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
	grant := Grant{IsAccepted: true}
	if x.getAssigned() != 0 && !x.isSettling {
		grant = x.node.host.Reserve(now, offer, x.selfIndex, opening.Role == wire.RoleInitiator, opening.IsConfirmed)
	}
	if !grant.IsAccepted {
		if grant.Excess > 0 {
			refusal.Level, refusal.Members = protocol.Level(min(grant.Excess.Milliseconds()+1, protocol.MaxRounds)), grant.SlowMembers
		}
		return refusal, false
	}
	x.reservation, x.isConfirmed = grant.Reservation, opening.IsConfirmed
	x.setPhase(now, phaseVotes)
	x.silenceCheckAt = x.partialAt + x.getStagger()
	for index, slack := range grant.Slacks {
		x.members[index].slack = slack
	}
	x.attachEarlyChannels(now)
	if opening.Role == wire.RolePeer {
		x.peers[route.FindRelay(sender)].setValue(now, wire.Value{Kind: wire.KindAccepted}, x.getAnswerDemand())
		// Of two relays the earlier one opens their channel, unless one of them has brought the offer.
		for index := x.selfIndex + 1; index < len(route) && x.getAssigned() != 0; index++ {
			if e := &x.peers[index]; route[index].Members != 0 && e.getChannel() == nil {
				e.open(now, 0, 0)
			}
		}
	}
	x.serveMembers(now, x.getAssigned())
	return refusal, true
}

func (x *exchange) attachEarlyChannels(now clock.Now) {
	for _, c := range x.early {
		if !c.IsOpen() || !x.attachPeer(now, c) {
			c.Close()
		}
	}
	x.early = nil
}

// refuse answers the sender of the offer, and forgets the decision.
func (x *exchange) refuse(now clock.Now, sender fleet.StationID, refusal wire.Value) {
	c := x.initiator
	if index := slices.IndexFunc(x.early, func(c *transport.Channel) bool { return c.Link().Peer().ID == sender }); c == nil && index >= 0 {
		c = x.early[index]
		x.early = slices.Delete(x.early, index, index+1)
	}
	c.Set(now, refusal, x.getAnswerDemand())
	c.Finish(now.Mono + placeholderLifetime)
	// The other relays' channels wait on, since the offer may come again, confirmed.
	*x = exchange{node: x.node, key: x.key, early: x.early, timer: x.timer, endAt: now.Mono + placeholderLifetime}
	x.node.timers.Set(&x.timer, x.endAt)
}

// distribute passes the offer to every relay that has members, with their seals, and to the wired hubs.
func (x *exchange) distribute(now clock.Now, isConfirmed bool) {
	x.isConfirmed = x.isConfirmed || isConfirmed
	for index, assignment := range x.route {
		if e := &x.peers[index]; index != x.selfIndex && assignment.Members != 0 && (!e.isHeard || e.refusal.Kind != wire.KindNone) {
			e.open(now, assignment.Members, 0)
		}
	}
	if x.offer.Pace.Topology != wire.TopologyWired {
		return
	}
	direct := *x.offer
	direct.Sealed = 0
	opening := (&wire.Opening{Role: wire.RolePeer, IsDirect: true, ID: x.key.id, Offer: &direct}).Encode()
	for _, assignment := range x.offer.Hubs {
		x.node.transport.EnsureLink(assignment.Relay).Send(now, opening, x.pacer.getStartDemand(1, 0), x.pacer.settleAt)
	}
}

// answerInitiator reports a refusal at once, and acceptance when every relay has answered or failed.
func (x *exchange) answerInitiator(now clock.Now) {
	if !x.initiator.IsOpen() || x.initiator.GetSent().Kind != wire.KindNone {
		return
	}
	answer := wire.Value{Kind: wire.KindAccepted}
	for index := range x.peers {
		switch e := &x.peers[index]; {
		case index == x.selfIndex || x.route[index].Members == 0 || x.phase == phaseVetoed:
		case e.refusal.Kind != wire.KindNone && !x.isConfirmed:
			x.initiator.Set(now, e.refusal, x.getAnswerDemand())
			return
		case !e.isHeard && (e.isUsable() || x.pacer.IsGuaranteed && !x.isConfirmed && e.link.IsReachable()):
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
	if connectAt := x.pacer.commitAt - directLead; connectAt > now.Mono {
		x.node.timers.Set(&x.timer, connectAt)
		return
	}
	x.connectHub(now)
	x.update(now)
}

func (x *exchange) connectHub(now clock.Now) {
	for index := range x.peers {
		if index > x.selfIndex {
			x.peers[index].open(now, 0, 0)
		} else if l := x.node.transport.EnsureLink(x.route[index].Relay); index < x.selfIndex && !x.peers[index].isHeard {
			// Behind a NAT the other hub's frames arrive only after one has gone out to it.
			l.Probe(now)
		}
	}
	x.serveMembers(now, x.getAssigned())
}
