package dissemination

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/scheduler"
	"github.com/pelham-grid/gonogo/internal/transport"
	"github.com/pelham-grid/gonogo/internal/wire"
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
		// A member that is not in this relay's fleet file has no link; another relay may know it.
		e.exchange, e.index, e.link = x, index, x.ensureMemberLink(index)
		e.invite(now)
		e.updateReachable()
	}
}

func (x *exchange) ensureMemberLink(index int) *transport.Link {
	return x.node.transport.EnsureLink(x.offer.Spec.Members[index])
}

func (e *memberEdge) invite(now clock.Now) {
	x := e.exchange
	member := x.offer.Spec.Members[e.index]
	// The initiator's channel carries its NO after a refusal, which saves the other invitations.
	isInitiator := member == x.key.id.Initiator()
	if x.isDeferred || x.isQueued && !isInitiator {
		return
	}
	opening := wire.Opening{Role: wire.RoleRelay, IsDirect: x.key.isDirect, ID: x.key.id, Invitation: wire.Invitation{Pace: x.offer.Pace, Slack: e.slack}}
	if x.offer.Pace.Topology == wire.TopologyStar {
		opening.Invitation.Hub = x.offer.Hubs[0].Relay
	}
	e.isSealed = x.offer.Sealed.Has(e.index)
	if isKnown := x.voted.Has(e.index) || isInitiator; e.isSealed && !isKnown {
		opening.Invitation.Spec, opening.Invitation.Seal = &x.offer.Spec, x.offer.Seals[e.index]
	}
	demand := x.pacer.getStartDemand(1, e.slack)
	if x.pacer.isLate(now.Mono) {
		// A failover invites the members of many decisions at once, and copies would only hold up the rest.
		demand.Assurance = min(demand.Assurance, lateAssurance)
	}
	if !isInitiator {
		demand.DueAt = x.reservation.GetMemberTurn(member)
	}
	x.published = wire.Value{}
	e.channel.Close()
	e.channel = x.node.watchChannel(e.link.Open(now, opening.Encode(), demand), e)
}

// reinviteMembers follows the arrival of further seals.
func (x *exchange) reinviteMembers(now clock.Now) {
	for index := range (x.served & x.offer.Sealed &^ x.voted).Indexes() {
		if e := &x.members[index]; !e.isSealed {
			e.invite(now)
		}
	}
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

// getMemberValue returns what the members are told now.
func (x *exchange) getMemberValue(now clock.Now) wire.Value {
	isOverdue := now.Mono >= x.partialAt
	switch {
	case x.phase == phaseVetoed:
		return x.veto
	case x.phase == phaseResults && x.switched == x.all:
		return wire.Value{Kind: wire.KindSwitched}
	case x.phase == phaseResults && x.switched|x.failed == x.all:
		return wire.Value{Kind: wire.KindResults, Members: x.switched, Failed: x.failed}
	case x.phase == phaseResults && (isOverdue || x.failed != 0):
		return wire.Value{Kind: wire.KindResults, Members: x.partial.switched, Failed: x.failed}
	case x.phase == phaseAllGo && (isOverdue || x.isSettling || x.key.isDirect):
		return wire.Value{Kind: wire.KindAllGo}
	case x.phase == phaseResults:
		return x.published
	case x.isSettling && x.phase < phaseAllGo && !x.areLevelsDirect():
		// From the seen set, a member that ends NO-GO names the members that held the group up.
		return wire.Value{Kind: wire.KindState, Level: x.state.Level, Members: x.state.Seen}
	case x.released > 0:
		return wire.Value{Kind: wire.KindLevel, Level: x.released}
	case x.phase == phaseVotes && (x.unreachable != x.publishedUnreachable || x.unreachable != 0 && isOverdue):
		return wire.Value{Kind: wire.KindVotes, Members: x.partial.voted, Failed: x.unreachable}
	case x.unreachable != 0:
		return x.published
	case x.voted == x.all && (x.pacer.hasSpareTime() && now.Mono < x.pacer.commitAt || isOverdue) && x.phase == phaseVotes:
		return wire.Value{Kind: wire.KindVoted}
	case isOverdue && x.partial.voted != 0 && x.phase == phaseVotes:
		return wire.Value{Kind: wire.KindVotes, Members: x.partial.voted}
	default:
		return x.published
	}
}

// publishVotesToInitiator tells an initiator that has not claimed level 0 that all have voted, since it may wait for that.
func (x *exchange) publishVotesToInitiator(now clock.Now) {
	if x.phase != phaseVotes || x.voted != x.all || x.unreachable != 0 || x.isSettling || x.offer.Spec.CutoffSpan == 0 {
		return
	}
	if index, _ := x.offer.Spec.FindMember(x.key.id.Initiator()); !x.state.Seen.Has(index) {
		e := &x.members[index]
		e.channel.Set(now, wire.Value{Kind: wire.KindVoted}, x.pacer.getLevelDemand(1, e.slack, false))
	}
}

func (x *exchange) publishToMembers(now clock.Now) {
	value, recipients := x.getMemberValue(now).WithFirstCutoff(x.pacer.schedule.First), x.served
	if value == x.published {
		return
	}
	x.published, x.publishedUnreachable = value, x.unreachable
	if value.Kind == wire.KindAllGo {
		recipients &^= x.informed
	}
	var demand scheduler.Demand
	for index := range recipients.Indexes() {
		e := &x.members[index]
		switch {
		case value.Kind == wire.KindLevel || value.Kind == wire.KindState && value.Level != e.channel.GetSent().Level || value.Kind == wire.KindAllGo && x.isSettling:
			// The member's claim is the acknowledgement.
			demand = x.pacer.getLevelDemand(1, e.slack, x.key.isDirect)
			demand.AckDelay = x.pacer.Interval + e.slack + x.node.host.GetSyncTime(e.link)
		case value.Kind == wire.KindVeto && e.link.IsReachable():
			demand = x.pacer.getStartDemand(1, e.slack)
		default:
			demand = x.pacer.getRelaxedDemand(now.Mono)
		}
		e.channel.Set(now, value, demand)
	}
}

func (e *memberEdge) receiveValue(now clock.Now, c *transport.Channel) {
	x, value, member := e.exchange, c.GetReceived(), protocol.OnlyMember(e.index)
	if value.Kind == wire.KindAllGo {
		x.informed |= member
		if c.GetSent().Kind == wire.KindLevel {
			c.Withdraw()
		}
	}
	// A member speaks for itself alone.
	value.Members, value.Failed = value.Members&member, value.Failed&member
	if x.takeValue(now, value, member) && (value.Kind != wire.KindLevel || x.needsUpdate()) {
		x.update(now)
	}
}

// needsUpdate is false while a level merely waits for more of this relay's members.
func (x *exchange) needsUpdate() bool {
	return x.state.Level != x.released || x.state.Seen.Covers(x.reachable) || x.isSettling || x.phase != phaseLevels
}

func (e *memberEdge) handleReset(now clock.Now, c *transport.Channel) {
	if x := e.exchange; c == e.channel && x.isLive() {
		x.serveMembers(now, protocol.OnlyMember(e.index))
		x.update(now)
	}
}

func (e *memberEdge) handleReachability(now clock.Now) {
	e.updateReachable()
	e.exchange.update(now)
}

// isLive is false once the exchange has been freed.
func (x *exchange) isLive() bool { return x.node.exchanges[x.key] == x }
