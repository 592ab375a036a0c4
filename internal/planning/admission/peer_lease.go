package admission

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

// A relay's ledger learns of an offer only once it has crossed the relay's link, and each sender paces that link as if
// it were the only one. So the initiator's relay holds a Lease at each other relay, as an initiator does at its own.

// AllowPeers reports whether the initiator's relay has room for offer in its lease at each other relay of the route.
// getUnackedBytes returns the message bytes that a relay has yet to acknowledge. A lossy plan needs no lease, since
// loss would fill it.
func (g *Gate) AllowPeers(now time.Duration, offer *wire.Offer, relayIndex int, getUnackedBytes func(fleet.StationID) int) bool {
	if offer.Pace.IsLossy || offer.FindRelayIndex(offer.Spec.ID.Initiator()) != relayIndex {
		return true
	}
	for index, assignment := range offer.Route {
		if index == relayIndex || assignment.Members == 0 {
			continue
		}
		if lease := g.ensurePeerLease(offer, assignment.Relay); lease != nil {
			lease.unconfirmedBytes = float64(getUnackedBytes(assignment.Relay))
			if offer.Pace.IsUrgent && !lease.AllowUrgent(now) || !offer.Pace.IsUrgent && !lease.Allow(now, 0) {
				return false
			}
		}
	}
	return true
}

// RecordPeerRefusal takes in that the relay with index peerIndex in the route has refused offer.
func (g *Gate) RecordPeerRefusal(now time.Duration, offer *wire.Offer, peerIndex int) {
	assignment := offer.Route[peerIndex]
	if lease := g.ensurePeerLease(offer, assignment.Relay); lease != nil {
		lease.recordRefusal(now, offer.GetOfferBytes(assignment.Members.Count()), offer.Pace.IsUrgent)
	}
}

// ensurePeerLease returns the lease at relay, sized for as many senders as this relay has peers. It returns nil if the
// fleet lacks relay.
func (g *Gate) ensurePeerLease(offer *wire.Offer, relay fleet.StationID) *Lease {
	peer := g.fleet.FindByID(relay)
	if peer == nil {
		return nil
	}
	lease := g.peerLeases[relay]
	if lease == nil {
		lease = &Lease{}
		g.peerLeases[relay] = lease
	}
	capacity, senderCount := NewCapacity(relay, g.conditions.Placement.GetCapacity(peer)), max(g.conditions.PeerCount, len(offer.Route)-1)
	lease.SetCapacity(capacity, senderCount, capacity.cell)
	if g.conditions.IsQueueing {
		// In a surge every sender fills its lease, so together they must fit the path and its queue.
		roundTrip := 2 * g.self.Link.GetHopTime(peer.Link, scheduler.FrameBytes)
		lease.limit = min(lease.limit, capacity.cell*(roundTrip+peerQueueTime).Seconds()/float64(senderCount))
	}
	return lease
}
