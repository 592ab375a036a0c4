package dissemination

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// This file is when a relay opens a channel to another, and what the opening holds: the offer, seals and the relay's coverage.

// getRequested returns the members that this relay now asks the peer for.
func (e *peerEdge) getRequested() protocol.MemberSet {
	return e.requested & (e.relay.failover.missing | e.relay.getLeavingMembers())
}

// getCoverage returns what this relay should now declare to the peer.
func (e *peerEdge) getCoverage(now clock.Now) wire.Coverage {
	r := e.relay
	if r.getAwaited() == 0 || r.node.isolation.isRecovering(now) {
		return e.sent
	}
	if r.isRoot() && e.getAssigned() != 0 {
		return e.getRootCoverage()
	}
	coverage := wire.Coverage{Served: r.getCover(), Requested: e.getRequested()}
	for index := 0; e.isPartner() && index < len(r.peers); index++ {
		// A relay reports no levels to its secondary relay until that needs them, here to forward them.
		coverage.Requested |= r.peers[index].received.Requested & e.received.Served & e.getAssigned() &^ coverage.Served
	}
	requested := e.received.Requested &^ e.received.Served &^ coverage.Served
	for index := 0; requested != 0 && index < len(r.peers); index++ {
		// Passing on what is itself forwarded would let two relays each rely on the other.
		source := r.peers[index]
		switch members := requested & source.received.Served; {
		case members == 0 || !source.isUsable():
		case e.sent.Forwarded&members != 0 || isResponsive(now, source.link):
			coverage.Forwarded |= members
		default:
			// The peer may only be the first to notice that source is dead.
			source.link.Probe(now)
			r.needsReview = true
		}
	}
	return coverage
}

// needsOffer reports whether it falls to this relay to pass the offer to the peer.
func (e *peerEdge) needsOffer(now clock.Now) bool {
	r := e.relay
	switch {
	case r.getAwaited() == 0:
		return false
	case e.isRefused:
		return r.isConfirmed && e.offerState == offerRefusable
	case e.isHeard || e.offerState != offerUnsent:
		return false
	case now.Mono > r.pacer.voteBy && e.getAssigned()&^r.voted != 0 && !r.isResumed:
		return false // A member that it invited now could no longer vote YES.
	case e.getAssigned() == 0:
		return e.getRequested() != 0 || e.needsStandbyOffer()
	case r.isIdleSecondary():
		return false
	case e.isSilent && r.members.served&e.getAssigned() != 0:
		return true // It has restarted since the takeover, and nobody else would watch this relay.
	}
	for _, other := range r.peers {
		if other.isUsable() && other.received.Requested&e.getAssigned() != 0 {
			return true
		}
	}
	return r.isDistributor
}

// getDueSeals returns the seals that the peer needs from this relay: those of the members that it serves
// or is asked for, until they have voted. A relay normally holds its own members' seals alone.
func (e *peerEdge) getDueSeals() protocol.MemberSet {
	r := e.relay
	return (e.received.Served | e.getRequested()) & r.offer.Sealed & r.getAwaited() &^ r.voted &^ e.heldSeals
}

// maintainChannel opens a channel if the peer lacks the offer, a seal or this relay's coverage.
func (e *peerEdge) maintainChannel(now clock.Now) {
	r := e.relay
	needsOffer, hasChannel := e.needsOffer(now), e.getChannel() != nil
	if !needsOffer && !hasChannel && (e.getAssigned() == 0 && !e.mustOpen || r.getAwaited() == 0 || e.isBehindRoot) {
		return
	}
	coverage := e.getCoverage(now)
	isCoverageNew := coverage.Served != e.sent.Served || coverage.Forwarded != e.sent.Forwarded || !e.sent.Requested.Covers(coverage.Requested)
	// Forwarding adds a hop to every level, so a request for it is withdrawn once the members are no longer missing.
	isCoverageNew = isCoverageNew || e != r.root && e.received.Forwarded&e.sent.Requested&^coverage.Requested != 0
	switch {
	case !needsOffer && !isCoverageNew && (hasChannel || !e.mustOpen) && e.sentSeals.Covers(e.getDueSeals()):
	case !needsOffer && !e.isUsable(), !e.link.IsReachable():
		// A message that waited for a lost relay would be obsolete on its return.
		r.needsReview = true
		e.link.Probe(now)
	case needsOffer && e.mayOffer(now), !needsOffer && e.mayDeclare(now):
		e.sendCoverage(now, coverage, needsOffer)
	default:
		r.needsReview = true
	}
}

// mayOffer reports whether an offer goes out now.
func (e *peerEdge) mayOffer(now clock.Now) bool {
	r := e.relay
	if e.isSecondary() {
		return true
	}
	if e.getAssigned() == 0 {
		// A relay that is losing its own link must not engage standbys.
		e.link.Probe(now)
		return isResponsive(now, e.link)
	}
	if !r.pacer.isLate(now.Mono) || !r.pacer.IsLossy && !r.isConfirmed {
		return true
	}
	// The offers that an outage has held up leave room on the link for new ones.
	return e.link.GetQueuedBytes() < lateOfferBacklog
}

// mayDeclare reports whether a new coverage goes out now. A relay whose own link fails or returns sees
// its members do so one by one, which must not make the others take them over.
func (e *peerEdge) mayDeclare(now clock.Now) bool {
	switch {
	case e.getChannel() == nil:
		return true
	case e.offerState != offerUnsent && !e.isHeard:
		return false // Its answer comes on the channel of the offer.
	case now.Mono < e.reopenAt || !e.link.IsSteady(now.Mono):
		return false
	}
	e.link.Probe(now)
	return isResponsive(now, e.link)
}

// sendCoverage replaces the channel that this relay has opened.
func (e *peerEdge) sendCoverage(now clock.Now, coverage wire.Coverage, isOffer bool) {
	r := e.relay
	// Only the distributor can pass a refusal on.
	opening := wire.Opening{IsConfirmed: r.isConfirmed || !r.isDistributor || e.isSecondary(), IsResumed: r.isResumed || r.voted == r.all && coverage.Served&coverage.Requested != 0}
	demand := r.pacer.getStartDemand(r.pacer.RelayFactor, 0)
	if isOffer {
		e.heldSeals, e.isRefused, e.offerState = 0, false, offerRefusable
		if opening.IsConfirmed {
			e.offerState = offerConfirmed
		} else {
			demand = r.pacer.limitForCaller(demand)
			demand.Assurance = max(demand.Assurance, relaxedAssurance) // The caller waits for the answer.
		}
		if opening.IsConfirmed && r.pacer.isLate(now.Mono) {
			demand.Assurance = min(demand.Assurance, lateAssurance)
		}
	}
	// The previous opening may never arrive, so its seals are sent again.
	if e.sentSeals = e.getDueSeals(); isOffer && e.isPartner() {
		e.sentSeals = r.offer.Sealed &^ r.voted
	}
	if isOffer || e.sentSeals != 0 {
		offer := *r.offer
		offer.Sealed, opening.Offer = e.sentSeals, &offer
	}
	e.open(now, opening, coverage, demand)
}
