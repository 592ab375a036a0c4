package planner

import (
	"cmp"
	"math"
	"slices"

	"github.com/pelham-grid/gonogo/internal/admission"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/prediction"
	"github.com/pelham-grid/gonogo/internal/scheduler"
	"github.com/pelham-grid/gonogo/internal/wire"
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
	// edgeCount is the number of directed links that a level crosses.
	edgeCount float64

	// Without loss a level takes at most roundTrip + hop + burst, and waitCount waits for a frame.
	roundTrip, hop, burst, waitCount float64
	relayFactor                      float64
	// minLevelTime keeps a star or a flood within half of what the towers have left for such traffic.
	minLevelTime float64
	// contactTime is what first contact between the hubs and members adds to the start.
	contactTime float64
	// minInterval is the shortest interval that this decision may reserve.
	minInterval float64
	// cells models each area relay with all its links as demanding as this decision, and ownCells
	// with only this decision's links.
	cells, ownCells []cellModel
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
		cell := g.planner.placement.FindServedCell(assignment.Relay)
		slowest := g.getCrossing(slices.MaxFunc(cell.Members, func(a, b *fleet.Station) int { return cmp.Compare(a.Link.Delay, b.Link.Delay) }))
		slowest.Sync = 0
		roundTrip = max(roundTrip, g.tail.BoundRoundTrip(g.getCrossing(cell.Relay), slowest))
	}
	return roundTrip
}

// newAreaCandidate paces the group as if it had the slowest link of its cells, unless isUrgent. A link
// runs at the rate of its most demanding decision, so a group of fast members would otherwise take
// frames from every other decision.
func (g *group) newAreaCandidate(isUrgent bool) *candidate {
	p := g.planner
	c := &candidate{group: g, topology: wire.TopologyArea, waitCount: 2, relayFactor: 1}
	c.area, c.hubs = c, slices.DeleteFunc(slices.Clone(g.route), func(a wire.Assignment) bool { return a.Members == 0 })
	c.roundTrip, c.hop = g.boundPaths(c.hubs)
	if reference := g.getReferenceRoundTrip(c.hubs); !isUrgent {
		c.roundTrip = max(c.roundTrip, reference)
	} else if reference < c.roundTrip*directGain {
		return nil
	}
	hubCount, ownCell := len(c.hubs), p.placement.FindAreaCell(p.self.ID)
	c.edgeCount = float64(2*len(g.memberIDs) + hubCount*(hubCount-1))
	peerCount := min(max(g.conditions.PeerCount, peerGrowth*hubCount, minPeerCount), p.placement.CountAreaRelays()-1)
	// Each kind of link gets frames in proportion to the root of what they gain over what they cost.
	// A member with slack gets fewer, so it counts for less.
	criticalCount := 0.0
	c.cells = append(make([]cellModel, 0, hubCount), c.newCellModel(ownCell.Relay, ownCell.Members, 0))
	fullInterval := c.cells[0].getInterval(0.5)
	for _, kind := range c.cells[0].members {
		urgency := fullInterval / (fullInterval + kind.slack)
		criticalCount += kind.count * urgency * urgency
	}
	c.relayFactor = min(max(math.Sqrt(float64(peerCount)/relayWaits*memberWaits/max(criticalCount, 1)), 1), maxRelayFactor)
	if c.cells = c.cells[:0]; hubCount > 1 {
		c.waitCount += c.relayFactor
	}
	c.minInterval = max(c.roundTrip, 2*c.hop) / framesPerRoundTrip
	members := make([]*fleet.Station, 0, len(g.memberIDs))
	for _, assignment := range c.hubs {
		cell := p.placement.FindServedCell(assignment.Relay)
		members = members[:0]
		for index := range assignment.Members.Indexes() {
			members = append(members, g.request.Members[index])
			// A level may find an offer on the member's link.
			c.burst = max(c.burst, g.request.Members[index].Link.GetSendTime(2*scheduler.FrameBytes).Seconds())
		}
		own := c.newCellModel(cell.Relay, members, hubCount-1)
		c.ownCells = append(c.ownCells, own)
		c.cells, c.minInterval = append(c.cells, c.newCellModel(cell.Relay, cell.Members, peerCount)), max(c.minInterval, own.getInterval(ownFrameShare))
	}
	return c
}

// newDirectCandidate returns nil if the fleet or the group does not allow topology.
func (g *group) newDirectCandidate(topology wire.Topology, area *candidate) *candidate {
	p, members := g.planner, g.request.Members
	c := &candidate{group: g, topology: topology, area: area, waitCount: 2, relayFactor: 1}
	switch hub := g.chooseHub(); {
	case topology == wire.TopologyWired && p.placement.FindWiredCell(p.self.ID) != nil:
		c.hubs = g.buildRoute(func(member *fleet.Station) *fleet.Station { return p.placement.FindWiredCell(member.ID).Relay })
	case topology == wire.TopologyStar && hub != nil && !hub.Link.Metered && len(members) > 2:
		c.hubs = g.buildRoute(func(*fleet.Station) *fleet.Station { return hub })
	case topology == wire.TopologyFlood && len(members) <= maxFloodSize && !slices.ContainsFunc(members, func(s *fleet.Station) bool { return s.Link.Metered }):
		c.hubs, c.waitCount = wire.NewFloodRoute(g.memberIDs), 1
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
	for _, assignment := range area.hubs {
		cell := p.placement.FindServedCell(assignment.Relay)
		var cellEdgeCount float64
		for index := range assignment.Members.Indexes() {
			edgeCount := 1.0
			if topology != wire.TopologyWired && c.hubs.FindRelay(members[index].ID) >= 0 {
				edgeCount = float64(len(members) - 1)
			}
			cellEdgeCount += edgeCount
			c.minInterval = max(c.minInterval, edgeCount*scheduler.FrameBytes/scheduler.GetUsableRate(members[index].Link.Rate)/directLinkShare)
		}
		if share := cell.Capacity.TowerShare; share > 0 && topology == wire.TopologyWired {
			// Every member of the cell may be in some decision, and all share the frames of one link each.
			c.minInterval = max(c.minInterval, float64(len(cell.Members))*scheduler.FrameBytes/(wiredShare*share))
		} else if share > 0 {
			c.burst = max(c.burst, 2*cellEdgeCount*scheduler.FrameBytes/cell.Capacity.TowerRate)
			// No scheduler paces these links on the tower, so a guarantee needs a level's frames to fit its queue.
			if !g.conditions.IsLossy && c.burst > maxDirectBurst {
				return nil
			}
			bytesPerLevel := cellEdgeCount * scheduler.FrameBytes * admission.GetDirectCopies(c.getLoss())
			c.minLevelTime = max(c.minLevelTime, bytesPerLevel/(share*max(directShare-g.conditions.DirectShare, 1e-6)/2))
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
		c.contactTime = handshakeTrips*max(c.roundTrip, 2*c.hop) + (c.minInterval+c.burst)*handshakeBytes/scheduler.FrameBytes
	}
	return c
}

// isAffordable reports whether the tower could carry a star or a flood for every decision that the
// cell now sees. Otherwise each would gain a little, at the cost of all.
func (c *candidate) isAffordable() bool {
	cell := c.planner.placement.FindAreaCell(c.planner.self.ID)
	if c.topology == wire.TopologyWired || cell.Capacity.TowerShare == 0 {
		return true
	}
	// The messages' share of the relay shows how many members it invites a second.
	relayRate := admission.NewCapacity(cell.Relay.ID, cell.Capacity).GetCellRate()
	inviteRate := c.conditions.MessageShare * relayRate * (1 - min(c.conditions.Loss, 0.5)) / invitationBytes
	rounds := float64(c.request.Rounds)
	if rounds == 0 {
		rounds = c.request.Deadline.Seconds() / (c.roundTrip + c.hop)
	}
	bytesPerMember := rounds / 2 * c.edgeCount / float64(len(c.memberIDs)) * admission.GetDirectCopies(c.getLoss()) * scheduler.FrameBytes
	return inviteRate*bytesPerMember <= affordableShare*cell.Capacity.TowerShare
}

// getWaitBound returns the part of an interval that a bound allows for each wait for a frame. A level takes
// the longest of its n members' waits, which is n/(n+1) on average.
func (c *candidate) getWaitBound() float64 {
	return max(minBoundWait, 1-1/float64(len(c.memberIDs)+1))
}

// boundLevelTime bounds a level's time without loss.
func (c *candidate) boundLevelTime(interval float64) float64 {
	return max(c.roundTrip+c.hop+c.burst+c.getWaitBound()*c.waitCount*interval, c.minLevelTime*periodRounding)
}

// getSharing returns the number of other decisions in the frames of the candidate's links.
func (c *candidate) getSharing() float64 {
	if c.topology == wire.TopologyStar || c.topology == wire.TopologyFlood {
		return 0
	}
	return c.conditions.Sharing
}

func (c *candidate) getLoss() scheduler.Loss {
	return scheduler.Loss{Probability: c.conditions.Loss, Fade: c.conditions.Fade}
}

// sampleLevelTime returns the level time when the area relays' links take share of each, or other links
// have minInterval.
func (c *candidate) sampleLevelTime(share float64) prediction.LevelTime {
	model := prediction.Group{Sharing: c.getSharing(), Hubs: make([]prediction.Hub, len(c.hubs)), Members: make([]prediction.Member, len(c.memberIDs))}
	for hubIndex, assignment := range c.hubs {
		hub, interval := c.planner.fleet.FindByID(assignment.Relay), c.minInterval
		if c.topology == wire.TopologyArea {
			interval = c.cells[hubIndex].getInterval(share / admission.GetFrameGrowth(c.conditions.Sharing))
		}
		model.Hubs[hubIndex] = prediction.Hub{Crossing: c.getCrossing(hub), Interval: interval, PeerInterval: interval * c.relayFactor}
		for index := range assignment.Members.Indexes() {
			station := c.request.Members[index]
			model.Members[index] = prediction.Member{Crossing: c.getCrossing(station), Hub: hubIndex, IsHub: station.ID == hub.ID}
			if c.topology == wire.TopologyArea {
				model.Members[index].Slack = c.getSlack(hub, station)
			}
		}
	}
	if model.HasRoot = c.hasRoot; c.hasRoot {
		model.Root = c.hubs.FindRelay(c.planner.placement.FindAreaCell(c.planner.self.ID).Relay.ID)
	}
	levelTime := model.Sample(c.getLoss())
	if c.topology != wire.TopologyArea {
		levelTime.Mean = max(levelTime.Mean+c.burst/2, c.minLevelTime)
	}
	return levelTime
}
