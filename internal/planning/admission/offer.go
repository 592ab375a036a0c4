package admission

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

const (
	// valueBytes is the values of one channel that are not a level: vote, result and confirmation.
	valueBytes = 12
	// entryBytes is a level that is sent in full.
	entryBytes = 4
	// starChannelBytes is the opening of a channel of a star, and its last value, with their frames. Its ends also need a session.
	starChannelBytes = 30 + 2*scheduler.FrameBytes
	HandshakeBytes   = 180
	// starHeadroom times its first copies are reserved for a star, which keeps the queue at its hub short.
	starHeadroom = 2
	// FadeCopies is how often a value on a link of its own repeats in one round trip, in fades.
	FadeCopies = 5
)

// Terms is what the cost of an offer depends on besides the offer.
type Terms struct {
	Fleet     *fleet.Fleet
	Initiator fleet.StationID
	Loss      scheduler.Loss
	// GetSlack returns the seconds that a member adds to the reserved interval.
	GetSlack func(member *fleet.Station) float64
}

// GetOfferBytes returns about how long the offer to a relay is, with sealCount seals.
func GetOfferBytes(offer *wire.Offer, sealCount int) float64 {
	return float64(offer.GetOfferBytes(sealCount))
}

// GetMeanCopyCount returns the mean number of frames that a value takes on a link of its own.
func GetMeanCopyCount(loss scheduler.Loss) float64 {
	const assurance = 7.5
	if loss.Fade > 0 {
		return FadeCopies + 2
	}
	return math.Ceil(assurance / -math.Log(min(max(loss.Probability, 1e-9), 0.6)))
}

// CountStarLinks returns how many links of a star of memberCount end at member.
func CountStarLinks(member, hub fleet.StationID, memberCount int) float64 {
	if member == hub {
		return float64(memberCount - 1)
	}
	return 1
}

// addStarCost adds what the star of offer needs of the link's member.
func (l *LinkCost) addStarCost(offer *wire.Offer, loss scheduler.Loss) {
	pace := &offer.Pace
	linkCount, interval, period := CountStarLinks(l.Peer.ID, pace.Hub, len(offer.Spec.Members)), pace.HubInterval.Seconds(), pace.Period.Seconds()
	// The threshold is uniform, so the hub starts with the probability share, and then runs for that share of the time.
	share := pace.GetHubShare(offer.Spec.Rounds)
	bytes := share * linkCount * (starChannelBytes + HandshakeBytes)
	l.Deferred = l.Deferred.add(Bytes{bytes, bytes})
	l.StarMeanRate = linkCount * min(GetMeanCopyCount(loss)/max(period, interval), 1/interval)
	l.StarRate = max(linkCount/max(interval, period/starHeadroom), l.StarMeanRate/starHeadroom)
	l.StarRate, l.StarMeanRate = share*l.StarRate, share*share*l.StarMeanRate
}

// getEntryRate returns LinkCost.EntryRate between two relays. A report is a bit only if the one before it is
// acknowledged, and members that answer sooner than another relay make reports follow each other faster.
func getEntryRate(pace *wire.Pace, memberRoundTrip, peerHop time.Duration) float64 {
	if pace.Hub != 0 || pace.LevelTime == 0 {
		return 0
	}
	peerTime := max(pace.FixedTime-pace.RoundTrip, peerHop) + clock.Scale(pace.AreaInterval, pace.RelayFactor)
	return max(1-float64(memberRoundTrip)/float64(peerTime), 0) * entryBytes / pace.LevelTime.Seconds()
}

// ListLinkCosts is the cost function: it returns what offer needs on each link of the relay with the
// given index in its route.
func ListLinkCosts(offer *wire.Offer, relayIndex int, terms Terms) []LinkCost {
	distributorIndex := offer.FindRelayIndex(terms.Initiator)
	pace, assigned := &offer.Pace, offer.Route[relayIndex].Members
	links := make([]LinkCost, 0, assigned.Count()+len(offer.Route)-1)
	repeats := 1 / (1 - min(terms.Loss.Probability, 0.5))
	reserved, invitationBytes := pace.AreaInterval.Seconds(), float64(offer.GetInvitationBytes())
	relay := terms.Fleet.FindByID(offer.Route[relayIndex].Relay)
	var memberRoundTrip time.Duration
	for index := range assigned.Indexes() {
		member := terms.Fleet.FindByID(offer.Spec.Members[index])
		if member == nil {
			continue
		}
		slack := terms.GetSlack(member)
		if member != relay {
			memberRoundTrip = max(memberRoundTrip, 2*relay.Link.GetHopTime(member.Link, scheduler.FrameBytes)+pace.AreaInterval/2)
		}
		link := LinkCost{Peer: member, IsMember: true, FrameRate: 1 / (reserved + slack), Slack: slack, Deferred: Bytes{repeats * (invitationBytes + valueBytes), repeats * valueBytes}}
		if member.ID == terms.Initiator {
			link.Offer, link.Deferred.Sent = Bytes{repeats * wire.NameBytes, repeats * GetOfferBytes(offer, len(offer.Spec.Members))}, repeats*valueBytes
		}
		if pace.Hub != 0 {
			link.addStarCost(offer, terms.Loss)
		}
		links = append(links, link)
	}
	for index, assignment := range offer.Route {
		peer := terms.Fleet.FindByID(assignment.Relay)
		isBetweenLeaves := pace.HasRoot && relayIndex != distributorIndex && index != distributorIndex
		if index == relayIndex || assignment.Members == 0 || peer == nil || isBetweenLeaves {
			continue
		}
		link := LinkCost{Peer: peer, FrameRate: 1 / (reserved * pace.RelayFactor), EntryRate: getEntryRate(pace, memberRoundTrip, relay.Link.GetHopTime(peer.Link, scheduler.FrameBytes)), Deferred: Bytes{repeats * valueBytes, repeats * valueBytes}}
		switch {
		case relayIndex == distributorIndex:
			link.Offer.Sent = repeats * GetOfferBytes(offer, assignment.Members.Count())
		case index == distributorIndex:
			link.Offer.Received = repeats * GetOfferBytes(offer, assigned.Count())
		case index > relayIndex:
			link.Offer.Sent = repeats * wire.NameBytes
		default:
			link.Offer.Received = repeats * wire.NameBytes
		}
		links = append(links, link)
	}
	levelRate := 1 / max(pace.FixedTime, pace.Interval).Seconds()
	if pace.Hub != 0 {
		levelRate *= min(extraFrameCount/float64(max(offer.Spec.Rounds, 1))+1-pace.GetHubShare(offer.Spec.Rounds), 1)
	}
	for index := range links {
		links[index].LevelRate = levelRate
		links[index].RoundTrip = max(pace.RoundTrip, 3*(relay.Link.Delay+links[index].Peer.Link.Delay)).Seconds()
	}
	return links
}
