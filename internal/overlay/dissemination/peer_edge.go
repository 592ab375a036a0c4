package dissemination

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// A relay's report speaks for a scope, which is fixed for the life of a channel: for the opener, the
// members that its opening serves or forwards, and for the other side its assigned members. A relay
// changes its scope by opening another channel. So a level costs one bit under any failover, and no
// loss or reordering can attach it to the wrong members.

// peerEdge is a relay's side of its exchange with another relay of the route.
type peerEdge struct {
	relay *relay
	index int
	link  *transport.Link
	// partner is the secondary relay of a relay, the relay of a secondary one, or nil.
	partner *peerEdge
	// opened and accepted are the newest channels that each side has opened. Either may be nil.
	opened, accepted *transport.Channel
	// sent is the coverage of opened and received that of accepted. Without a channel it is the assigned members.
	sent, received wire.Coverage
	// leaving is the part of received.Served that the peer asks this relay to take over.
	leaving protocol.MemberSet
	// reopenAt is the earliest time at which opened is replaced.
	reopenAt time.Duration

	// isHeard means that the peer has shown that it has the offer, and isSilent that it failed to in time or restarted.
	isHeard, isSilent bool
	silentAt          time.Duration
	// mustOpen means that the peer will not open a channel by itself.
	mustOpen bool
	// isBehindRoot means that this relay relies on the root for the peer's members.
	isBehindRoot bool
	// awaitsAnswer means that the peer has brought an offer.
	awaitsAnswer bool
	isRefused    bool
	// silentMembers is those that its answer to this relay's offer has named as unreachable.
	silentMembers protocol.MemberSet
	// offerState is about this relay's offer to the peer.
	offerState offerState
	// heldSeals are those that the peer is taken to have from others, and sentSeals those in opened.
	heldSeals, sentSeals protocol.MemberSet

	// requested is every member that this relay has asked the peer for.
	requested protocol.MemberSet
	// orphanedAt is since when some of the peer's assigned members are orphans, or clock.Never.
	// areaHeardAt is when any of its members first answered this relay after that.
	orphanedAt, areaHeardAt time.Duration
}

type offerState uint8

const (
	offerUnsent offerState = iota
	offerRefusable
	offerConfirmed
)

func (e *peerEdge) isSelf() bool                    { return e.index == e.relay.selfIndex }
func (e *peerEdge) getRelay() fleet.StationID       { return e.relay.route[e.index].Relay }
func (e *peerEdge) getAssigned() protocol.MemberSet { return e.relay.route[e.index].Members }

// isServing is false for a standby that has no members.
func (e *peerEdge) isServing() bool { return e.getAssigned()|e.received.Served != 0 }

// isUsable reports whether the peer is another relay whose coverage can be relied on.
func (e *peerEdge) isUsable() bool {
	return !e.isSelf() && !e.isSilent && !e.isRefused && e.link.IsReachable()
}

// getChannel returns the channel that carries this relay's reports, or nil.
func (e *peerEdge) getChannel() *transport.Channel {
	if e.opened != nil {
		return e.opened
	}
	return e.accepted
}

func getScope(coverage wire.Coverage) protocol.MemberSet { return coverage.Served | coverage.Forwarded }

// open replaces the channel that this side has opened. It completes opening.
func (e *peerEdge) open(now clock.Now, opening wire.Opening, coverage wire.Coverage, demand scheduler.Demand) {
	r := e.relay
	opening.Role, opening.ID = wire.RolePeer, r.id
	if coverage != (wire.Coverage{Served: r.getAssigned()}) {
		opening.Coverage = &coverage
	}
	e.opened.Close()
	e.opened = r.node.watchChannel(e.link.Open(now, opening.Encode(), demand), e)
	e.sent, e.reopenAt = coverage, now.Mono+reviewInterval
	if e.opened == nil {
		e.sent, e.isSilent = wire.Coverage{Served: r.getAssigned()}, true
	}
}

// attachPeer takes a channel that another relay has opened.
func (r *relay) attachPeer(now clock.Now, in incoming) (isAccepted bool) {
	c := in.channel
	e := r.ensurePeer(c.Link().Peer().ID)
	if e == nil || e.isSelf() || e.accepted.IsNewerThan(c) {
		return false
	}
	if !e.isUsable() && !e.isHeard {
		// The peer has got the offer late, and may have dropped the channel that waited for it.
		e.opened.Close()
		e.opened, e.sent, e.sentSeals = nil, wire.Coverage{Served: r.getAssigned()}, 0
	}
	e.accepted.Close()
	e.accepted, e.received, e.awaitsAnswer = r.node.watchChannel(c, e), wire.Coverage{Served: e.getAssigned()}, e.awaitsAnswer || in.offer != nil
	if in.offer != nil {
		// The peer could not deliver these seals itself, and their relay may have got the offer without them. A secondary
		// relay gets all seals in any case.
		for index := 0; !e.isPartner() && index < len(r.peers); index++ {
			r.peers[index].heldSeals &^= in.offer.Sealed & r.peers[index].getAssigned()
		}
		e.heldSeals |= in.offer.Sealed
	}
	if e.leaving = 0; in.coverage != nil {
		coverage := in.coverage
		e.leaving = coverage.Served & coverage.Requested & r.all
		e.received = wire.Coverage{Served: coverage.Served & r.all, Forwarded: coverage.Forwarded & r.all, Requested: coverage.Requested & r.all &^ e.leaving}
	}
	e.markHeard()
	e.takeValue(now, c)
	return true
}

func (e *peerEdge) markHeard() {
	if !e.isHeard {
		e.heldSeals |= e.sentSeals & e.getAssigned()
	}
	e.isHeard, e.isSilent, e.isRefused = true, false, false
}

func (e *peerEdge) takeValue(now clock.Now, c *transport.Channel) (isNew bool) {
	value, scope, wasUsable := c.GetReceived(), e.getAssigned(), e.isHeard && e.isUsable()
	switch {
	case value.Kind == wire.KindNone:
		return false
	case value.Kind == wire.KindRefused:
		if r := e.relay; !e.isRefused && e.offerState == offerRefusable && e.index < len(r.offer.Route) {
			r.node.host.RecordRefusal(now, r.offer, e.index)
		}
		e.isRefused, e.isHeard = true, false
		return true
	case value.Kind == wire.KindReleased:
		e.relay.takeRelease(now)
		return true
	case value.Kind == wire.KindAccepted:
		e.silentMembers = value.Failed & scope
	case c == e.accepted:
		scope = getScope(e.received)
	}
	e.markHeard()
	return e.relay.takeValue(now, value, scope) || !wasUsable
}

func (e *peerEdge) receiveValue(now clock.Now, c *transport.Channel) {
	if e.takeValue(now, c) {
		e.relay.update(now)
	}
}

// handleReset forgets a relay that restarted. Its members are then missing, so a helper offers it the
// decision again.
func (e *peerEdge) handleReset(now clock.Now, c *transport.Channel) {
	r := e.relay
	if c != e.opened && c != e.accepted || r.isFreed {
		return
	}
	previous := *e
	e.reset()
	e.isSilent = previous.isHeard || previous.isSilent
	if !e.isSilent {
		// The restart may precede the decision, and then only this side's channel is lost.
		e.mustOpen, e.silentAt = previous.mustOpen, previous.silentAt
	}
	r.update(now)
}

func (e *peerEdge) handleReachability(now clock.Now) {
	r := e.relay
	// Those that lost the peer together with this relay will have it back too, and need no forwarding.
	for index := 0; e.link.IsReachable() && e.orphanedAt != clock.Never && index < len(r.peers); index++ {
		r.peers[index].received.Requested &^= e.getAssigned()
	}
	r.update(now)
}

// reset forgets everything that the two relays have exchanged.
func (e *peerEdge) reset() {
	r, assigned := e.relay, e.getAssigned()
	*e = peerEdge{
		relay: r, index: e.index, partner: e.partner, link: r.node.transport.EnsureLink(e.getRelay()), heldSeals: assigned,
		orphanedAt: clock.Never, silentAt: clock.Never, sent: wire.Coverage{Served: r.getAssigned()}, received: wire.Coverage{Served: assigned},
	}
}
