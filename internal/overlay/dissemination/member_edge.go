package dissemination

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// memberTable is whom a relay serves. Each served member has a channel, unless its invitation is queued, and has been told published.
type memberTable struct {
	relay *relay
	// edges is indexed like the spec's members.
	edges []memberEdge
	// served is the assigned members plus those taken over; reachable is the part of it that answers.
	served, reachable protocol.MemberSet
	published         wire.Value
}

// memberEdge is a relay's side of its exchange with one member.
type memberEdge struct {
	relay   *relay
	index   int
	link    *transport.Link
	channel *transport.Channel
	slack   time.Duration
	// isSealed means that the channel's invitation carried the member's seal.
	isSealed bool
}

// serveMembers invites members, and from then on sends them each level.
func (t *memberTable) serveMembers(now clock.Now, members protocol.MemberSet) {
	r := t.relay
	t.served |= members
	for index := range members.Indexes() {
		e := &t.edges[index]
		e.relay, e.index, e.link = r, index, t.ensureLink(index)
		e.invite(now)
		e.updateReachable()
	}
}

func (t *memberTable) ensureLink(index int) *transport.Link {
	r := t.relay
	return r.node.transport.EnsureLink(r.offer.Spec.Members[index])
}

// probeMembers returns those of members that answer now, and probes the others. A member that its own relay has lost is
// usually dark, and an idle link would not show that.
func (t *memberTable) probeMembers(now clock.Now, members protocol.MemberSet) protocol.MemberSet {
	for index := range members.Indexes() {
		if l := t.ensureLink(index); !isResponsive(now, l) {
			members &^= protocol.OnlyMember(index)
			l.Probe(now)
		}
	}
	return members
}

// reinviteMembers follows the arrival of further seals.
func (t *memberTable) reinviteMembers(now clock.Now) {
	r := t.relay
	for index := range (t.served & r.offer.Sealed &^ r.voted).Indexes() {
		if e := &t.edges[index]; !e.isSealed {
			e.invite(now)
		}
	}
}

// getSilentMembers returns the assigned members that an answer to the offer names as unreachable.
func (t *memberTable) getSilentMembers(now clock.Now) protocol.MemberSet {
	r := t.relay
	if r.node.transport.IsCellSilent(now.Mono) {
		return r.getAssigned()
	}
	return t.served &^ t.reachable
}

func (e *memberEdge) invite(now clock.Now) {
	r := e.relay
	switch member := r.offer.Spec.Members[e.index]; {
	case member == r.id.Initiator():
		// The initiator's channel carries its NO after a refusal, which saves the other invitations.
		e.sendInvitation(now, 0)
	case !r.isQueued:
		e.sendInvitation(now, r.reservation.GetInvitationAt(member))
	}
}

// sendInvitation replaces the channel of e. The invitation causes no frame before dueAt.
func (e *memberEdge) sendInvitation(now clock.Now, dueAt time.Duration) {
	r := e.relay
	opening := wire.Opening{Role: wire.RoleRelay, ID: r.id, Invitation: wire.Invitation{Pace: r.offer.Pace, Slack: e.slack}}
	e.isSealed = r.offer.Sealed.Has(e.index) && !r.isSpecWithheld
	if isKnown := r.voted.Has(e.index) || r.offer.Spec.Members[e.index] == r.id.Initiator(); e.isSealed && !isKnown {
		opening.Invitation.Spec, opening.Invitation.Seal = &r.offer.Spec, r.offer.Seals[e.index]
	}
	demand := r.pacer.getStartDemand(1, e.slack)
	if r.pacer.isLate(now.Mono) {
		// A failover invites the members of many decisions at once, and copies would only hold up the rest.
		demand.Assurance = min(demand.Assurance, lateAssurance)
	} else if opening.Invitation.Spec != nil && !r.pacer.hasSpareTime() {
		demand.SecondCopyAssurance = demand.Assurance + invitationAssurance
	}
	demand.DueAt = dueAt
	r.members.published = wire.Value{}
	e.channel.Close()
	e.channel = r.node.watchChannel(e.link.Open(now, opening.Encode(), demand), e)
}

func (e *memberEdge) updateReachable() {
	r, member := e.relay, protocol.OnlyMember(e.index)
	r.members.reachable &^= member
	if e.link.IsReachable() {
		r.members.reachable |= member & r.members.served
	}
}

// releaseMembers stops serving members that were taken over.
func (t *memberTable) releaseMembers(now clock.Now, members protocol.MemberSet) {
	t.served, t.reachable = t.served&^members, t.reachable&^members
	for index := range members.Indexes() {
		e := &t.edges[index]
		if e.link.IsReachable() {
			e.channel.Set(now, wire.Value{Kind: wire.KindReleased}, t.relay.pacer.getRelaxedDemand(now.Mono))
			e.channel.Finish(now.Mono + lingerTime)
		} else {
			e.channel.Close()
		}
		e.channel = nil
	}
}

// getLevelValue returns what the members are told of the levels, or the last value if there is no level yet.
func (r *relay) getLevelValue(includesSeen bool) wire.Value {
	switch {
	case includesSeen:
		// From the seen set, a member that ends NO-GO names the members that held the group up.
		return wire.Value{Kind: wire.KindState, Level: r.state.Level, Members: r.state.Seen}
	case r.released > 0:
		return wire.Value{Kind: wire.KindLevel, Level: r.released}
	}
	return r.members.published
}

func (t *memberTable) publishValue(now clock.Now, value wire.Value) (isNew bool) {
	r := t.relay
	value, recipients := r.addAllGo(value, t.published).WithFirstCutoff(r.pacer.schedule.First), t.served
	if value == t.published {
		return false
	}
	t.published = value
	if value.Kind == wire.KindAllGo {
		recipients &^= r.informed
	}
	var demand scheduler.Demand
	for index := range recipients.Indexes() {
		e := &t.edges[index]
		switch {
		case value.Kind == wire.KindLevel || value.Kind == wire.KindState && value.Level != e.channel.GetSent().Level || value.Kind == wire.KindAllGo && r.isSettling,
			r.isExecutingEarly && !r.informed.Has(index):
			// The member's claim is the acknowledgement.
			demand = r.pacer.getLevelDemand(1, e.slack)
			interval := r.pacer.Interval
			if r.isHub() {
				demand, interval = r.pacer.getHubDemand(e.slack), r.pacer.HubInterval
			}
			demand.AckDelay = interval + e.slack + r.node.host.GetSyncTime(e.link)
		case value.Kind == wire.KindVoted:
			demand = r.pacer.getVoteDemand(now.Mono, 1, e.slack)
		case value.Kind == wire.KindVeto && e.link.IsReachable():
			demand = r.pacer.getStartDemand(1, e.slack)
		default:
			demand = r.pacer.getRelaxedDemand(now.Mono)
			// A member outside the seen set may still lack the level.
			demand.IsDiagnostic = value.Kind == wire.KindVotes && value.Failed == 0 || value.Kind == wire.KindState && (value.Level == 0 || value.Members.Has(index))
		}
		e.channel.Set(now, value, demand)
	}
	return true
}

func (e *memberEdge) receiveValue(now clock.Now, c *transport.Channel) {
	r, value, member := e.relay, c.GetReceived(), protocol.OnlyMember(e.index)
	if value.ShowsAllGo() {
		r.informed |= member
		if c.GetSent().Kind == wire.KindLevel {
			c.Withdraw()
		}
	}
	// A member of another area checks its clock against that area, whose relay need not be on the route.
	if value.Kind == wire.KindLevel && value.Level == 0 && r.node.host.IsClockSkewed(now, r.offer.Spec.Members[e.index]) {
		value = wire.Value{Kind: wire.KindVoted}
	}
	// A member speaks for itself alone.
	value.Members, value.Failed = value.Members&member, value.Failed&member
	if r.takeValue(now, value, member) && (value.Kind != wire.KindLevel || r.needsUpdate()) {
		r.update(now)
	}
}

// needsUpdate is false while a level merely waits for more of this relay's members.
func (r *relay) needsUpdate() bool {
	return r.state.Level != r.released || r.state.Seen.Covers(r.members.reachable) || r.isSettling || r.phase != phaseLevels
}

func (e *memberEdge) handleReset(now clock.Now, c *transport.Channel) {
	if r := e.relay; c == e.channel && !r.isFreed {
		r.members.serveMembers(now, protocol.OnlyMember(e.index))
		r.update(now)
	}
}

func (e *memberEdge) handleReachability(now clock.Now) {
	e.updateReachable()
	e.relay.update(now)
}
