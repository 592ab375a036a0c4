package dissemination

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// memberEdge is a relay's side of its exchange with one member.
type memberEdge struct {
	exchange *exchange
	index    int
	link     *transport.Link
	channel  *transport.Channel
	slack    time.Duration
	// isSealed means that the channel's invitation carried the member's seal.
	isSealed bool
}

// serveMembers invites members, and from then on sends them each level.
func (x *exchange) serveMembers(now clock.Now, members protocol.MemberSet) {
	x.served |= members
	for index := range members.Indexes() {
		e := &x.members[index]
		e.exchange, e.index, e.link = x, index, x.ensureMemberLink(index)
		x.role.invite(now, e)
		e.updateReachable()
	}
}

func (x *exchange) ensureMemberLink(index int) *transport.Link {
	return x.node.transport.EnsureLink(x.offer.Spec.Members[index])
}

// sendInvitation replaces the channel of e. The invitation causes no frame before dueAt.
func (x *exchange) sendInvitation(now clock.Now, e *memberEdge, dueAt time.Duration) {
	opening := wire.Opening{Role: wire.RoleRelay, IsDirect: x.isDirect, ID: x.id, Invitation: wire.Invitation{Pace: x.offer.Pace, Slack: e.slack}}
	if x.offer.Pace.HasStar() {
		opening.Invitation.Hub = x.offer.Hubs[0].Relay
	}
	e.isSealed = x.offer.Sealed.Has(e.index) && !x.isSpecWithheld
	if isKnown := x.voted.Has(e.index) || x.offer.Spec.Members[e.index] == x.id.Initiator(); e.isSealed && !isKnown {
		opening.Invitation.Spec, opening.Invitation.Seal = &x.offer.Spec, x.offer.Seals[e.index]
	}
	demand := x.pacer.getStartDemand(1, e.slack)
	if x.pacer.isLate(now.Mono) {
		// A failover invites the members of many decisions at once, and copies would only hold up the rest.
		demand.Assurance = min(demand.Assurance, lateAssurance)
	} else if opening.Invitation.Spec != nil && !x.pacer.hasSpareTime() {
		demand.SecondCopyAssurance = demand.Assurance + invitationAssurance
	}
	demand.DueAt = dueAt
	x.published = wire.Value{}
	e.channel.Close()
	e.channel = x.node.watchChannel(e.link.Open(now, opening.Encode(), demand), e)
}

func (e *memberEdge) updateReachable() {
	x, member := e.exchange, protocol.OnlyMember(e.index)
	x.reachable &^= member
	if e.link.IsReachable() {
		x.reachable |= member & x.served
	}
}

// releaseMembers stops serving members that were taken over.
func (x *exchange) releaseMembers(now clock.Now, members protocol.MemberSet) {
	x.served, x.reachable = x.served&^members, x.reachable&^members
	for index := range members.Indexes() {
		e := &x.members[index]
		if e.link.IsReachable() {
			e.channel.Set(now, wire.Value{Kind: wire.KindReleased}, x.pacer.getRelaxedDemand(now.Mono))
			e.channel.Finish(now.Mono + lingerTime)
		} else {
			e.channel.Close()
		}
		e.channel = nil
	}
}

// getLevelValue returns what the members are told of the levels, or the last value if there is no level yet.
func (x *exchange) getLevelValue(includesSeen bool) wire.Value {
	switch {
	case includesSeen:
		// From the seen set, a member that ends NO-GO names the members that held the group up.
		return wire.Value{Kind: wire.KindState, Level: x.state.Level, Members: x.state.Seen}
	case x.released > 0:
		return wire.Value{Kind: wire.KindLevel, Level: x.released}
	}
	return x.published
}

func (x *exchange) publishToMembers(now clock.Now, value wire.Value) (isNew bool) {
	value, recipients := value.WithFirstCutoff(x.pacer.schedule.First), x.served
	if value == x.published {
		return false
	}
	x.published = value
	if value.Kind == wire.KindAllGo {
		recipients &^= x.informed
	}
	var demand scheduler.Demand
	for index := range recipients.Indexes() {
		e := &x.members[index]
		switch {
		case value.Kind == wire.KindLevel || value.Kind == wire.KindState && value.Level != e.channel.GetSent().Level || value.Kind == wire.KindAllGo && x.isSettling:
			// The member's claim is the acknowledgement.
			demand = x.pacer.getLevelDemand(1, e.slack, x.isDirect)
			demand.AckDelay = x.pacer.Interval + e.slack + x.node.host.GetSyncTime(e.link)
		case value.Kind == wire.KindVoted:
			demand = x.pacer.getVoteDemand(now.Mono, 1, e.slack)
		case value.Kind == wire.KindVeto && e.link.IsReachable():
			demand = x.pacer.getStartDemand(1, e.slack)
		default:
			demand = x.pacer.getRelaxedDemand(now.Mono)
			// A member outside the seen set may still lack the level.
			demand.IsDiagnostic = value.Kind == wire.KindVotes && value.Failed == 0 || value.Kind == wire.KindState && (value.Level == 0 || value.Members.Has(index))
		}
		e.channel.Set(now, value, demand)
	}
	return true
}

func (e *memberEdge) receiveValue(now clock.Now, c *transport.Channel) {
	x, value, member := e.exchange, c.GetReceived(), protocol.OnlyMember(e.index)
	if value.Kind == wire.KindAllGo {
		x.informed |= member
		if c.GetSent().Kind == wire.KindLevel {
			c.Withdraw()
		}
	}
	// A member of another area checks its clock against that area, whose relay need not be on the route.
	if value.Kind == wire.KindLevel && value.Level == 0 && x.node.host.IsClockSkewed(now, x.offer.Spec.Members[e.index]) {
		value = wire.Value{Kind: wire.KindVoted}
	}
	// A member speaks for itself alone.
	value.Members, value.Failed = value.Members&member, value.Failed&member
	if x.role.takeValue(now, value, member) && (value.Kind != wire.KindLevel || x.needsUpdate()) {
		x.role.update(now)
	}
}

// needsUpdate is false while a level merely waits for more of this relay's members.
func (x *exchange) needsUpdate() bool {
	return x.state.Level != x.released || x.state.Seen.Covers(x.reachable) || x.isSettling || x.phase != phaseLevels
}

func (e *memberEdge) handleReset(now clock.Now, c *transport.Channel) {
	if x := e.exchange; c == e.channel && !x.isFreed {
		x.serveMembers(now, protocol.OnlyMember(e.index))
		x.role.update(now)
	}
}

func (e *memberEdge) handleReachability(now clock.Now) {
	e.updateReachable()
	e.exchange.role.update(now)
}
