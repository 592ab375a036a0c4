package relay

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/link"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// offerResendDelay is how long a relay waits for another to show that it has the offer.
const offerResendDelay = 1500 * time.Millisecond

// peerEdge is the relay's side of its exchange with another relay of the route.
type peerEdge struct {
	decision *relayed
	index    int
	link     *link.Link
	stream   *link.Stream
	// cover is the members that the peer last reported to serve, at the level of that report.
	cover protocol.State
	// isOpen means that this relay exchanges with the peer; link is still nil if it is not in the fleet.
	isOpen, hasOffered, hasBound, hasReported bool
	// wasOfferAcked is the state at the last check. isIgnoringOffer means that the peer acknowledged the
	// offer and opened no stream for a further check, as with a wrong clock or at maxDecisions.
	wasOfferAcked, isIgnoringOffer bool
}

// openPeers starts the streams that a healthy run needs. The offer travels from the initiator to
// its relay, the distributor, and from there to the others. Standbys hear only from the distributor.
func (d *relayed) openPeers(now clock.Now, distributor int) {
	isInitiator := d.relay.self == d.id.Initiator()
	for index, assignment := range d.offer.Route {
		switch {
		case index == d.selfIndex:
		case d.selfIndex == distributor:
			d.peers[index].open(now, index != d.upstream)
		case index == distributor:
			d.peers[index].open(now, isInitiator)
		case assignment.Members != 0 && d.route[d.selfIndex].Members != 0:
			d.peers[index].open(now, false)
		}
	}
}

// open starts the stream to the peer, or replaces it with one that carries the offer.
func (e *peerEdge) open(now clock.Now, withOffer bool) {
	d := e.decision
	e.isOpen, e.hasOffered, e.link = true, withOffer, d.relay.transport.GetLink(d.route[e.index].Relay)
	if e.link == nil {
		return
	}
	binding := wire.Binding{Direction: wire.RelayToRelay, ID: d.id}
	if withOffer {
		binding.Offer = d.offer
	}
	if e.wasOfferAcked = false; !e.hasBound {
		d.checkAt = min(d.checkAt, now.Mono+d.getResendDelay())
	}
	e.stream.Close()
	e.stream = e.link.Open(now, binding.Encode(), d.pace.GetRelayInterval(now, e.link), e)
}

// getResendDelay staggers the relays, so that one offer usually makes the others' unnecessary.
func (d *relayed) getResendDelay() time.Duration {
	return offerResendDelay + time.Duration(min(d.selfIndex, 2*maxAdoptionRank))*adoptionStagger
}

// resendOffers covers for a distributor that could not reach a relay, and for a relay that restarted
// or ignored the offer.
func (d *relayed) resendOffers(now clock.Now) {
	d.checkAt = clock.Never
	for index := range d.peers {
		switch e := &d.peers[index]; {
		case !e.isOpen || e.hasBound || !e.link.IsReachable():
		case !e.hasOffered:
			e.open(now, true)
		case e.wasOfferAcked && e.stream.IsBound():
			e.isIgnoringOffer = true
			e.open(now, true)
		default:
			e.wasOfferAcked, d.checkAt = e.stream.IsBound(), min(d.checkAt, now.Mono+offerResendDelay)
		}
	}
}

// reportToPeers tells the other relays once every reachable member has the current level.
func (d *relayed) reportToPeers(now clock.Now) {
	assigned := d.route[d.selfIndex].Members
	var update wire.Update
	switch {
	case !d.state.Seen.Covers(d.reachable) && d.isSettling:
		update = d.getStateUpdate()
	case !d.state.Seen.Covers(d.reachable) && d.state.Level == 0 && d.voted&d.served != 0:
		update = wire.Update{Kind: wire.UpdateVoted, Members: d.voted & d.served}
	case !d.state.Seen.Covers(d.reachable) || d.served == 0 && !d.hasServed:
		return
	case d.reachable == assigned && assigned != 0:
		update = wire.Update{Kind: wire.UpdateLevel, Level: d.state.Level}
	default:
		update = wire.Update{Kind: wire.UpdateCover, Level: d.state.Level, Members: d.reachable}
	}
	for index := range d.peers {
		e := &d.peers[index]
		// A standby is told only that members need it, and the initiator only if it is the only standby.
		isStandbyNeeded := update.Kind == wire.UpdateCover && (index < len(d.offer.Route) || len(d.offer.Route) == 1)
		if e.stream != nil && (d.route[index].Members != 0 || e.cover.Seen != 0 || isStandbyNeeded) {
			e.stream.Set(now, update, d.pace.GetRelayInterval(now, e.link))
		}
	}
}

// peerSink is one inbound stream from another relay. It buffers until the decision has its offer.
type peerSink struct {
	decision *relayed
	inbound  link.Inbound
	edge     *peerEdge
	buffered wire.Update
}

func (d *relayed) bindPeer(now clock.Now, inbound link.Inbound, isRepeatedOffer bool) link.Sink {
	sink := &peerSink{decision: d, inbound: inbound}
	if d.offer == nil {
		if !d.addInbound(inbound, wire.RelayToRelay) {
			return nil
		}
		d.early = slices.DeleteFunc(d.early, func(s *peerSink) bool { return s.inbound.Link == inbound.Link })
		d.early = append(d.early, sink)
		return sink
	}
	sink.attach(now, isRepeatedOffer)
	if d.result.Kind == wire.UpdateVeto || !d.addInbound(inbound, wire.RelayToRelay) {
		return nil
	}
	d.checkCoverage(now)
	return sink
}

func (s *peerSink) attach(now clock.Now, isRepeatedOffer bool) {
	d := s.decision
	index := d.route.FindRelay(s.inbound.Link.Peer().ID)
	if index < 0 || index == d.selfIndex {
		return
	}
	s.edge = &d.peers[index]
	s.edge.hasBound, s.edge.isIgnoringOffer = true, false
	// A peer repeats the offer because it has no stream from this relay, even if it acknowledged one.
	if !s.edge.isOpen || isRepeatedOffer && s.edge.stream.IsBound() {
		s.edge.open(now, false)
		if d.isOver() {
			s.edge.stream.Set(now, d.result, d.pace.GetResultInterval(d.result))
		}
	}
	s.Deliver(now, s.buffered)
}

// Deliver takes the other relay's report.
func (s *peerSink) Deliver(now clock.Now, update wire.Update) {
	d, e := s.decision, s.edge
	if e == nil {
		if s.buffered.Kind == wire.UpdateVoted || s.buffered.Kind == wire.UpdateNone ||
			update.Kind != wire.UpdateVoted && s.buffered.Kind < wire.UpdateAllGo && (update.Kind >= wire.UpdateAllGo || update.Level >= s.buffered.Level) {
			s.buffered = update
		}
		return
	}
	if update.Kind == wire.UpdateResults {
		d.mergeResults(now, update)
	}
	if d.isOver() {
		return
	}
	state := protocol.State{Level: update.Level, Seen: update.Members}
	switch update.Kind {
	case wire.UpdateLevel:
		state.Seen = d.route[e.index].Members
		fallthrough
	case wire.UpdateCover:
		previous := e.cover.Seen
		if !e.hasReported {
			e.cover, e.hasReported = state, true
		}
		e.cover = e.cover.Merge(state)
		d.merge(now, state)
		if e.cover.Seen != previous {
			d.checkCoverage(now)
		}
	case wire.UpdateState:
		d.merge(now, state)
	case wire.UpdateVoted:
		d.mergeVotes(now, update.Members)
	case wire.UpdateAllGo, wire.UpdateVeto:
		d.finish(now, update)
	}
}

// NotePeerChanged starts a failover, or offers the decision again to a relay that restarted.
func (e *peerEdge) NotePeerChanged(now clock.Now, restarted bool) {
	d := e.decision
	switch {
	case restarted:
		e.hasBound = false
		d.checkAt = min(d.checkAt, now.Mono+d.getResendDelay()-offerResendDelay)
	case e.link.IsReachable():
		d.checkAt = min(d.checkAt, now.Mono+d.getResendDelay()+offerResendDelay)
	}
	d.checkCoverage(now)
}
