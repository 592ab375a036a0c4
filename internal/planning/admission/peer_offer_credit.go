package admission

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// A relay's ledger learns of an offer only once it has crossed the relay's link, and each sender paces that link as if
// it were the only one. So the initiator's relay holds a OfferCredit at each other relay, as an initiator does at its own.

// AllowPeers reports whether the initiator's relay has room for offer in its offer credit at each other relay of the route.
// getUnackedBytes returns the message bytes that a relay has yet to acknowledge. A lossy plan needs no offer credit, since
// loss would fill it. Nor does one between wired relays, which crosses no tower.
func (g *Gate) AllowPeers(now time.Duration, offer *wire.Offer, relayIndex int, getUnackedBytes func(fleet.StationID) int) bool {
	if offer.Pace.IsLossy || offer.FindRelayIndex(offer.Spec.ID.Initiator()) != relayIndex {
		return true
	}
	for index, assignment := range offer.Route {
		if index == relayIndex || assignment.Members == 0 || g.self.RelayOnly && assignment.Relay.IsCell() {
			continue
		}
		if offerCredit := g.ensurePeerOfferCredit(offer, assignment.Relay); offerCredit != nil {
			offerCredit.unconfirmedBytes = float64(getUnackedBytes(assignment.Relay))
			if offer.Pace.IsUrgent && !offerCredit.AllowUrgent(now) || !offer.Pace.IsUrgent && !offerCredit.Allow(now, 0) {
				return false
			}
		}
	}
	return true
}

// RecordPeerRefusal takes in that the relay with index peerIndex in the route has refused offer.
func (g *Gate) RecordPeerRefusal(now time.Duration, offer *wire.Offer, peerIndex int) {
	assignment := offer.Route[peerIndex]
	if offerCredit := g.ensurePeerOfferCredit(offer, assignment.Relay); offerCredit != nil {
		offerCredit.recordRefusal(now, offer.GetOfferBytes(assignment.Members.Count()), offer.Pace.IsUrgent)
	}
}

// ensurePeerOfferCredit returns the offer credit at relay, sized for as many senders as this relay has peers. It returns nil if the
// fleet lacks relay.
func (g *Gate) ensurePeerOfferCredit(offer *wire.Offer, relay fleet.StationID) *OfferCredit {
	peer := g.fleet.FindByID(relay)
	if peer == nil {
		return nil
	}
	offerCredit := g.peerOfferCredits[relay]
	if offerCredit == nil {
		offerCredit = &OfferCredit{}
		g.peerOfferCredits[relay] = offerCredit
	}
	capacity, senderCount := NewCapacity(relay, g.conditions.Placement.GetCapacity(peer)), max(g.conditions.PeerCount, len(offer.Route)-1)
	offerCredit.SetCapacity(capacity, senderCount, capacity.cell)
	if g.conditions.IsQueueing {
		// In a surge every sender fills its offer credit, so together they must fit the path and its queue.
		roundTrip := 2 * g.self.Link.GetHopTime(peer.Link, scheduler.FrameBytes)
		offerCredit.limit = min(offerCredit.limit, capacity.cell*(roundTrip+peerQueueTime).Seconds()/float64(senderCount))
	}
	return offerCredit
}
