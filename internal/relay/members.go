package relay

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/link"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// memberEdge is the relay's side of its exchange with one member.
type memberEdge struct {
	decision *relayed
	index    int
	link     *link.Link
	stream   *link.Stream
	// releasing is an earlier stream that may still be delivering UpdateRelease.
	releasing *link.Stream
}

// serveMembers offers the decision to members, and from then on sends them each level.
func (d *relayed) serveMembers(now clock.Now, members protocol.MemberSet) {
	d.served |= members
	d.hasServed = d.served != 0
	for index := range members.Indexes() {
		station := d.offer.Spec.Members[index]
		edge := &d.members[index]
		edge.decision, edge.index, edge.link = d, index, d.relay.transport.GetLink(station)
		if edge.link == nil {
			continue // The member is not in this relay's fleet file; another relay may know it.
		}
		binding := wire.Binding{Direction: wire.RelayToMember, ID: d.id}
		if station != d.id.Initiator() {
			binding.Offer = &wire.Offer{Spec: d.offer.Spec, Seals: d.offer.Seals[index : index+1]}
		}
		edge.stream = edge.link.Open(now, binding.Encode(), edge.getInterval(now), edge)
		if edge.link.IsReachable() {
			d.reachable |= protocol.OnlyMember(index)
		}
	}
	if d.state.Level > 0 || d.isSettling || d.voted != 0 {
		d.reportToMembers(now, members)
	}
}

func (e *memberEdge) getInterval(now clock.Now) time.Duration {
	return e.decision.pace.GetMemberInterval(now, e.link, e.link.Peer())
}

// releaseMembers stops serving adopted members.
func (d *relayed) releaseMembers(now clock.Now, members protocol.MemberSet) {
	d.served &^= members
	d.reachable &^= members
	for index := range members.Indexes() {
		edge := &d.members[index]
		edge.releasing.Close()
		edge.stream.Retract(now, wire.Update{Kind: wire.UpdateRelease})
		edge.stream, edge.releasing = nil, edge.stream
	}
}

// reportToMembers sends the current level. While settling it adds the seen set, from which a
// member that ends NO-GO names the members that held the group up.
func (d *relayed) reportToMembers(now clock.Now, members protocol.MemberSet) {
	update := wire.Update{Kind: wire.UpdateLevel, Level: d.state.Level}
	if d.isSettling {
		update = d.getStateUpdate()
	} else if d.state.Level == 0 {
		update = wire.Update{Kind: wire.UpdateVoted, Members: d.voted}
	}
	for index := range members.Indexes() {
		if edge := &d.members[index]; edge.stream != nil {
			edge.stream.Set(now, update, edge.getInterval(now))
		}
	}
}

func (d *relayed) bindMember(inbound link.Inbound) link.Sink {
	index, isMember := d.offer.Spec.FindMember(inbound.Link.Peer().ID)
	if !isMember || d.members[index].decision == nil || d.result.Kind == wire.UpdateVeto || !d.addInbound(inbound, wire.MemberToRelay) {
		return nil
	}
	return &d.members[index]
}

// Deliver takes the member's claim.
func (e *memberEdge) Deliver(now clock.Now, update wire.Update) {
	switch update.Kind {
	case wire.UpdateLevel:
		e.decision.merge(now, protocol.State{Level: update.Level, Seen: protocol.OnlyMember(e.index)})
	case wire.UpdateAllGo, wire.UpdateVeto:
		e.decision.finish(now, update)
	case wire.UpdateVoted:
		e.decision.mergeVotes(now, update.Members)
	case wire.UpdateResults:
		e.decision.mergeResults(now, update)
	}
}

// NotePeerChanged tells the other relays which members this one can no longer reach, or can again.
func (e *memberEdge) NotePeerChanged(now clock.Now, _ bool) {
	d, member := e.decision, protocol.OnlyMember(e.index)
	d.reachable &^= member
	if e.link.IsReachable() {
		d.reachable |= member & d.served
	}
	d.checkCoverage(now)
}
