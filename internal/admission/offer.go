package admission

import (
	"math"

	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/scheduler"
	"github.com/pelham-grid/gonogo/internal/wire"
)

const (
	// specBytes is an opening's ID, times and pace, and memberBytes what each member adds to its spec.
	specBytes, memberBytes = 42, 1.5
	// nameBytes is an opening that only names its decision.
	nameBytes = 19
	// valueBytes is the values of one channel that are not a level: vote, result and confirmation.
	valueBytes = 12
	// directChannelBytes is the opening of a channel that bypasses the relay, and its last value, with their frames.
	directChannelBytes = 30 + 2*scheduler.FrameBytes
	// FadeCopies is how often a value on a link of its own repeats in one round trip, in fades.
	FadeCopies = 5
	sealBytes  = float64(len(wire.Seal{}))
)

// Terms is what the cost of an offer depends on besides the offer.
type Terms struct {
	Fleet *fleet.Fleet
	Loss  scheduler.Loss
	// GetSlack returns the seconds that a member adds to the reserved interval.
	GetSlack func(member *fleet.Station) float64
}

// GetOfferBytes returns about how long the offer to a relay is, with sealCount seals.
func GetOfferBytes(offer *wire.Offer, sealCount int) float64 {
	memberCount := float64(len(offer.Spec.Members))
	return getInvitationBytes(offer) + 12 + 2*float64(len(offer.Route)) + memberCount/2 + float64(sealCount)*sealBytes
}

func getInvitationBytes(offer *wire.Offer) float64 {
	return specBytes + memberBytes*float64(len(offer.Spec.Members)) + float64(len(offer.Spec.Action)) + sealBytes
}

// GetDirectCopies returns the mean number of frames that a value takes on a link of its own.
func GetDirectCopies(loss scheduler.Loss) float64 {
	const assurance = 7.5
	if loss.Fade > 0 {
		return FadeCopies + 2
	}
	return math.Ceil(assurance / -math.Log(min(max(loss.Probability, 1e-9), 0.6)))
}

// ListLinkCosts is the cost function: it returns what offer needs on each link of the relay with the
// given index in its route. isDistributor means that this relay passes the offer to the others.
func ListLinkCosts(offer *wire.Offer, relayIndex int, isDistributor bool, terms Terms) []LinkCost {
	pace, assigned := &offer.Pace, offer.Route[relayIndex].Members
	links := make([]LinkCost, 0, assigned.Count()+len(offer.Route)-1)
	repeats := 1 / (1 - min(terms.Loss.Probability, 0.5))
	reserved := pace.ReservedInterval.Seconds()
	for index := range assigned.Indexes() {
		member := terms.Fleet.FindByID(offer.Spec.Members[index])
		if member == nil {
			continue
		}
		slack := terms.GetSlack(member)
		link := LinkCost{Peer: member, IsMember: true, FrameRate: 1 / (reserved + slack), MessageBytes: repeats * (getInvitationBytes(offer) + valueBytes)}
		edgeCount := float64(len(offer.Spec.Members) - 1)
		switch {
		case pace.Topology == wire.TopologyWired:
			link.WiredRate, edgeCount = 1/pace.Interval.Seconds(), 0
		case pace.Topology == wire.TopologyArea:
			edgeCount = 0
		case pace.Topology == wire.TopologyStar && offer.Hubs[0].Relay != member.ID:
			edgeCount = 1
		}
		if pace.Topology != wire.TopologyArea {
			link.MessageBytes += max(edgeCount, 1) * directChannelBytes
		}
		if edgeCount > 0 {
			link.DirectMeanRate = edgeCount * min(GetDirectCopies(terms.Loss)/max(pace.Period, pace.Interval).Seconds(), 1/pace.Interval.Seconds())
			if pace.IsGuaranteed {
				link.DirectRate = edgeCount / pace.Interval.Seconds()
			}
		}
		links = append(links, link)
	}
	for index, assignment := range offer.Route {
		peer := terms.Fleet.FindByID(assignment.Relay)
		if index == relayIndex || assignment.Members == 0 || peer == nil {
			continue
		}
		openingBytes := nameBytes / 2.0
		if isDistributor {
			openingBytes = GetOfferBytes(offer, assignment.Members.Count())
		}
		links = append(links, LinkCost{Peer: peer, FrameRate: 1 / (reserved * pace.RelayFactor), MessageBytes: repeats * (openingBytes + valueBytes)})
	}
	if relay := terms.Fleet.FindByID(offer.Route[relayIndex].Relay); relay != nil {
		for index := range links {
			links[index].RoundTrip = max(pace.RoundTrip, 3*(relay.Link.Delay+links[index].Peer.Link.Delay)).Seconds()
		}
	}
	// Each direction has the same capacity, so the offer that came in counts only where less goes out.
	receivedBytes := repeats * GetOfferBytes(offer, len(offer.Spec.Members))
	for _, link := range links {
		if link.Peer.ID != offer.Route[relayIndex].Relay {
			receivedBytes -= link.MessageBytes
		}
	}
	if last := len(links) - 1; receivedBytes > 0 && last >= 0 {
		links[last].MessageBytes += receivedBytes
	}
	return links
}
