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

// candidate is one topology for a group. Times are in seconds. An interval is that of the slowest members.
type candidate struct {
	*group
	topology wire.Topology
	// hubs is the route of the levels. area is the candidate of the area route, which may be this one.
	hubs wire.Route
	area *candidate
	// hasRoot means that the area relays report through the initiator's.
	hasRoot bool
	backup  backup
	// edgeCount is the number of directed links that a level crosses.
	edgeCount float64

	// roundTrip and hop bound the slowest member's and the slowest relay's. burst is what a level may wait on a full link.
	roundTrip, hop, burst float64
	// pathTime is the mean time of one level that all relays start at once. With unequal relays, consecutive levels overlap and take less.
	pathTime float64
	// lastHop is the nominal time from an area relay to the slowest member. The first level does not include it.
	lastHop     float64
	relayFactor float64
	// minLevelTime keeps a star or a flood within half of what the towers have left for such traffic.
	minLevelTime float64
	// contactTime is what first contact between the hubs and members adds to the start.
	contactTime float64
	// minInterval is the shortest interval that this decision may reserve.
	minInterval float64
	// fallbackInterval is what a decision reserves on the area route if its levels take another.
	fallbackInterval float64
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
		cell := g.planner.placement.FindAreaCell(assignment.Relay)
		slowest := g.conditions.GetUsualCrossing(slices.MaxFunc(cell.Members, func(a, b *fleet.Station) int { return cmp.Compare(a.Link.Delay, b.Link.Delay) }))
		slowest.Sync = 0
		roundTrip = max(roundTrip, g.tail.BoundRoundTrip(g.conditions.GetUsualCrossing(cell.Relay), slowest))
	}
	return roundTrip
}

// newAreaCandidate paces the group as if it had the slowest link of its cells. A link
// runs at the rate of its most demanding decision, so a group of fast members would otherwise take
// frames from every other decision.
func (g *group) newAreaCandidate() *candidate {
	p := g.planner
	c := &candidate{group: g, topology: wire.TopologyArea, relayFactor: 1}
	c.area, c.hubs = c, slices.DeleteFunc(slices.Clone(g.route), func(a wire.Assignment) bool { return a.Members == 0 })
	c.roundTrip, c.hop = g.boundPaths(c.hubs)
	c.roundTrip = max(c.roundTrip, g.getReferenceRoundTrip(c.hubs))
	hubCount, ownCell := len(c.hubs), p.placement.FindAreaCell(p.self.ID)
	c.edgeCount = float64(2*len(g.memberIDs) + hubCount*(hubCount-1))
	peerCount := min(max(g.conditions.PeerCount, hubCount+hubCount/2, minPeerCount), p.placement.CountAreaRelays()-1)
	// Each kind of link gets frames in proportion to the root of what they gain over what they cost.
	// The factor is the same for neighbouring groups, since a link costs the highest rate of any.
	c.relayFactor = min(max(math.Sqrt(memberWaitRatio*float64(peerCount)/float64(len(ownCell.Members))), 1), maxRelayFactor)
	c.minInterval = max(c.roundTrip, 2*c.hop) / framesPerRoundTrip
	members := make([]*fleet.Station, 0, len(g.memberIDs))
	for _, assignment := range c.hubs {
		relay, cell := p.fleet.FindByID(assignment.Relay), p.placement.FindAreaCell(assignment.Relay)
		members = members[:0]
		for index := range assignment.Members.Indexes() {
			members = append(members, g.request.Members[index])
			if member := g.request.Members[index]; member != relay {
				c.lastHop = max(c.lastHop, relay.Link.GetHopTime(member.Link, scheduler.FrameBytes).Seconds())
			}
			// A level may find a frame on the member's link, and invitations for as much of the time as the relay can send them.
			link := g.request.Members[index].Link
			invitationShare := min(admission.GetMessageShare(fastFrameShare)*cell.Capacity.GetCellRate()/float64(assignment.Members.Count()+hubCount)/link.Rate.BytesPerSecond(), 1)
			c.burst = max(c.burst, link.GetSendTime(scheduler.FrameBytes+int(invitationShare*scheduler.MaxPacketBytes/2)).Seconds())
		}
		own := c.newCellModel(relay, members, hubCount-1)
		c.cells, c.minInterval = append(c.cells, c.newCellModel(relay, cell.Members, peerCount)), max(c.minInterval, own.getInterval(ownFrameShare))
	}
	c.fallbackInterval = c.getInterval(fallbackFrameShare)
	return c
}

// newDirectCandidate returns nil if the fleet or the group does not allow topology.
func (g *group) newDirectCandidate(topology wire.Topology, area *candidate) *candidate {
	p, members := g.planner, g.request.Members
	c := &candidate{group: g, topology: topology, area: area, relayFactor: 1}
	switch hub := g.chooseHub(); {
	case topology == wire.TopologyWired && p.placement.FindWiredCell(p.self.ID) != nil:
		c.hubs = g.buildRoute(func(member *fleet.Station) *fleet.Station { return p.placement.FindWiredCell(member.ID).Relay })
	case topology == wire.TopologyStar && hub != nil && !hub.Link.Metered && len(members) > 2:
		c.hubs = g.buildRoute(func(*fleet.Station) *fleet.Station { return hub })
	case topology == wire.TopologyFlood && len(members) <= maxFloodSize && !slices.ContainsFunc(members, func(s *fleet.Station) bool { return s.Link.Metered }):
		c.hubs = wire.NewFloodRoute(g.memberIDs)
	default:
		return nil
	}
	c.roundTrip, c.hop = g.boundPaths(c.hubs)
	c.edgeCount = float64(len(c.hubs) * (len(c.hubs) - 1))
	for _, assignment := range c.hubs {
		c.edgeCount += 2 * float64(assignment.Members.Count())
		if slices.Contains(g.memberIDs, assignment.Relay) {
			c.edgeCount -= 2
		}
	}
	room := maxTowerShare - g.conditions.RelayedShare
	if !area.isLossCertain() {
		room = min(room, guaranteedDirectShare)
	}
	room = max(room-g.conditions.DirectShare, 1e-6)
	for _, assignment := range area.hubs {
		cell := p.placement.FindAreaCell(assignment.Relay)
		var cellEdgeCount float64
		for index := range assignment.Members.Indexes() {
			edgeCount := 1.0
			if topology != wire.TopologyWired && c.hubs.FindRelay(members[index].ID) >= 0 {
				edgeCount = float64(len(members) - 1)
			}
			// The relay and a hub do not pace their frames together, so a guarantee needs the member's link to queue one of each.
			if !area.isLossCertain() && members[index].Link.GetSendTime(2*scheduler.FrameBytes).Seconds() > maxDirectBurst/2 {
				return nil
			}
			cellEdgeCount += edgeCount
			c.minInterval = max(c.minInterval, edgeCount*scheduler.FrameBytes/scheduler.GetUsableRate(members[index].Link.Rate)/directLinkShare)
		}
		if share := cell.Capacity.TowerShare; share > 0 && topology == wire.TopologyWired {
			// Every member of the cell may be in some decision, and all share the frames of one link each.
			c.minInterval = max(c.minInterval, float64(len(cell.Members))*scheduler.FrameBytes/(wiredShare*share*g.capacityShare))
		} else if share > 0 {
			c.burst = max(c.burst, 2*cellEdgeCount*scheduler.FrameBytes/cell.Capacity.TowerRate)
			// No scheduler paces these links on the tower, so a guarantee needs a level's frames to fit its queue.
			if c.burst > maxDirectBurst {
				return nil
			}
			bytesPerLevel := cellEdgeCount * scheduler.FrameBytes * admission.GetDirectCopies(c.conditions.GetLoss())
			c.minLevelTime = max(c.minLevelTime, bytesPerLevel/(share*room/directRoomDivisor))
		}
	}
	c.minInterval = max(c.minInterval, minFrameInterval, max(c.roundTrip, 2*c.hop)/framesPerRoundTrip)
	if g.conditions.Fade > 0 && topology != wire.TopologyWired {
		// In fades a value repeats until it is acknowledged, which must stay within its reserved copies.
		c.minInterval = max(c.minInterval, max(c.roundTrip, 2*c.hop)/admission.FadeCopies)
	}
	if topology == wire.TopologyWired {
		// The wired relay's own link must not be the bottleneck.
		cell := p.placement.FindWiredCell(p.self.ID)
		c.minInterval = max(c.minInterval, float64(len(cell.Members))*scheduler.FrameBytes/scheduler.GetUsableRate(cell.Relay.Link.Rate)/directLinkShare)
	} else {
		c.contactTime = handshakeTrips*max(c.roundTrip, 2*c.hop) + (c.minInterval+c.burst)*admission.HandshakeBytes/scheduler.FrameBytes
	}
	return c
}

// isCheap reports whether a star or a flood may serve a request that the area route could serve too. The tower must
// have room for one from every member of the cell, since initiators that open together all see an idle area.
func (c *candidate) isCheap() bool {
	return c.countCellMembers()*c.minLevelTime/directRoomDivisor <= c.roundTrip+c.hop && c.conditions.Sharing < quietSharing && c.edgeCount*c.request.Deadline.Seconds() <= maxDirectEdgeSeconds
}

// fitsTowerAtCurrentLoad reports whether the tower could carry a star or a flood for every decision that the
// cell now sees. Otherwise each would gain a little, at the cost of all.
func (c *candidate) fitsTowerAtCurrentLoad() bool {
	cell := c.planner.placement.FindAreaCell(c.planner.self.ID)
	if c.topology == wire.TopologyWired || cell.Capacity.TowerShare == 0 {
		return true
	}
	// The messages' share of the relay shows how many members it invites a second.
	relayRate := cell.Capacity.GetCellRate()
	inviteRate := c.conditions.MessageShare * relayRate * (1 - min(c.conditions.Loss, 0.5)) / invitationBytes
	rounds := float64(c.request.Rounds)
	if rounds == 0 {
		rounds = c.request.Deadline.Seconds() / (c.roundTrip + c.hop)
	}
	bytesPerMember := rounds / 2 * c.edgeCount / float64(len(c.memberIDs)) * admission.GetDirectCopies(c.conditions.GetLoss()) * scheduler.FrameBytes
	return inviteRate*bytesPerMember <= affordableShare*cell.Capacity.TowerShare
}
