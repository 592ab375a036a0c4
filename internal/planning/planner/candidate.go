package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/scheduler"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/admission"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

// candidate is the model of a group on its route. Times are in seconds. An interval is that of the slowest members.
type candidate struct {
	*group
	// relays is the route without its standby.
	relays wire.Route
	// edgeCount is the number of directed links of field stations that a level crosses. lossyEdgeCount counts those with a
	// wired relay half, since they have half the loss.
	edgeCount, lossyEdgeCount float64
	// isWired means that the route has no field relay, and hasSecondaryRelays also that each relay has a secondary one.
	isWired, hasSecondaryRelays bool
	// hasWiredRelay means that it has at least one wired relay.
	hasWiredRelay bool
	// hasRoot is wire.Pace.HasRoot.
	hasRoot bool

	// roundTrip and hop bound the slowest member's and the slowest relay's. burst is what a level may wait on a full link.
	roundTrip, hop, burst float64
	// pathTime is the mean time of one level that all relays start at once. With unequal relays, consecutive levels overlap and take less.
	pathTime float64
	// lastHop is the nominal time from an area relay to the slowest member. The first level does not include it.
	lastHop     float64
	relayFactor float64
	// minInterval is the shortest interval that this decision may reserve.
	minInterval float64
	// spacingFloor is the shortest interval that the spare capacity of a wired relay gives its slowest member.
	spacingFloor float64
	// cells models each area relay with all its links as demanding as this decision.
	cells []cellModel

	// expected is the level time under the measured conditions, at the interval that the relays can give.
	// lossFree is that for a bound, at sampledInterval.
	expected, lossFree                prediction.LevelTime
	expectedInterval, sampledInterval float64
}

func (c *candidate) getSlack(relay, member *fleet.Station) float64 {
	return prediction.GetSlack(c.roundTrip, c.boundRoundTrip(relay, member), len(c.memberIDs), c.conditions.Loss)
}

// getSharedInterval returns the interval at which all links of the busiest area relay take share of it.
func (c *candidate) getSharedInterval(share float64) (interval float64) {
	for index := range c.cells {
		interval = max(interval, c.cells[index].getInterval(share/admission.GetFrameGrowth(c.conditions.Sharing)))
	}
	return interval
}

// getReferenceRoundTrip returns the round trip of the slowest link in the cells of route.
func (g *group) getReferenceRoundTrip(route wire.Route) (roundTrip float64) {
	for _, assignment := range route {
		cell := g.placement.FindAreaCell(assignment.Relay)
		slowest := g.conditions.GetUsualCrossing(slices.MaxFunc(cell.Members, func(a, b *fleet.Station) int { return cmp.Compare(a.Link.Delay, b.Link.Delay) }))
		slowest.Sync = 0
		roundTrip = max(roundTrip, g.tail.BoundRoundTrip(g.conditions.GetUsualCrossing(cell.Relay), slowest))
	}
	return roundTrip
}

// newCandidate paces the group as if it had the slowest link of its cells. A link
// runs at the rate of its most demanding decision, so a group of fast members would otherwise take
// frames from every other decision.
func (g *group) newCandidate() *candidate {
	p := g.planner
	c := &candidate{group: g, relayFactor: 1}
	c.relays = slices.DeleteFunc(slices.Clone(g.route), func(a wire.Assignment) bool { return a.Members == 0 })
	c.roundTrip, c.hop = g.boundPaths(c.relays)
	c.roundTrip = max(c.roundTrip, g.getReferenceRoundTrip(c.relays))
	relayCount, ownCell := len(c.relays), g.placement.FindAreaCell(p.self.ID)
	c.countEdges()
	peerCount := min(max(g.conditions.PeerCount, relayCount+relayCount/2, minPeerCount), g.placement.CountAreaRelays()-1)
	// Each kind of link gets frames in proportion to the root of what they gain over what they cost.
	// The factor is the same for neighbouring groups, since a link costs the highest rate of any.
	c.relayFactor = min(max(math.Sqrt(memberWaitRatio*float64(peerCount)/float64(len(ownCell.Members))), 1), maxRelayFactor)
	c.minInterval = max(c.roundTrip, 2*c.hop) / framesPerRoundTrip
	members := make([]*fleet.Station, 0, len(g.memberIDs))
	for _, assignment := range c.relays {
		relay, cell := p.fleet.FindByID(assignment.Relay), g.placement.FindAreaCell(assignment.Relay)
		members = members[:0]
		for index := range assignment.Members.Indexes() {
			members = append(members, g.request.Members[index])
			c.addMemberLink(relay, g.request.Members[index], cell.Capacity.GetCellRate()/float64(assignment.Members.Count()+relayCount))
		}
		own := c.newCellModel(relay, members, relayCount-1)
		c.cells, c.minInterval = append(c.cells, c.newCellModel(relay, cell.Members, peerCount)), max(c.minInterval, own.getInterval(ownFrameShare))
	}
	return c
}

// addMemberLink takes in the link from relay to member, on which the relay can send invitations at bytesPerSecond.
func (c *candidate) addMemberLink(relay, member *fleet.Station, bytesPerSecond float64) {
	hopTime := relay.Link.GetHopTime(member.Link, scheduler.FrameBytes).Seconds()
	if member != relay {
		c.lastHop = max(c.lastHop, hopTime)
	}
	if relay.RelayOnly {
		c.spacingFloor = max(c.spacingFloor, 2*hopTime/scheduler.SpareFramesPerRoundTrip)
	}
	// A level may find a frame on the link, and invitations for as much of the time as the relay can send them.
	invitationShare := min(admission.GetMessageShare(fastFrameShare)*bytesPerSecond/member.Link.Rate.BytesPerSecond(), 1)
	c.burst = max(c.burst, member.Link.GetSendTime(scheduler.FrameBytes+int(invitationShare*scheduler.MaxPacketBytes/2)).Seconds())
}

func (c *candidate) countEdges() {
	var wiredCount, fieldCount float64
	for _, assignment := range c.relays {
		memberCount := float64(assignment.Members.Count())
		if assignment.Relay.IsCell() {
			wiredCount, c.lossyEdgeCount = wiredCount+1, c.lossyEdgeCount+memberCount
		} else {
			fieldCount, c.lossyEdgeCount = fieldCount+1, c.lossyEdgeCount+2*memberCount
		}
	}
	c.isWired, c.hasWiredRelay = fieldCount == 0, wiredCount > 0
	c.hasSecondaryRelays = c.isWired && !slices.ContainsFunc(c.relays, func(a wire.Assignment) bool { return c.placement.FindAreaCell(a.Relay).SecondaryRelay == nil })
	c.edgeCount = float64(2*len(c.memberIDs)) + fieldCount*(fieldCount-1+2*wiredCount)
	c.lossyEdgeCount += fieldCount * (fieldCount - 1 + wiredCount)
}
