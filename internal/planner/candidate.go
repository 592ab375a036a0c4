package planner

import (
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
	// edgeCount is the number of directed links that a level crosses.
	edgeCount float64

	// Without loss a level takes at most roundTrip + hop + burst + waitCount intervals.
	roundTrip, hop, burst, waitCount float64
	relayFactor                      float64
	// minLevelTime keeps a star or a flood within half of what the towers have left for such traffic.
	minLevelTime float64
	// contactTime is what first contact between the hubs and members adds to the start.
	contactTime float64
	// At fullInterval the busiest hub is full when all its links are as demanding as this decision.
	// minInterval is the shortest one that this decision may reserve.
	fullInterval, minInterval float64
	// hubIntervals is each hub's own fullInterval.
	hubIntervals []float64
}

// solveInterval returns the interval at which getShare, which falls as the interval grows, is target.
// Starting from above keeps every step feasible.
func solveInterval(target float64, getShare func(interval float64) float64) float64 {
	const stepCount, start = 6, 3600.0
	interval := start
	for range stepCount {
		interval *= getShare(interval) / target
	}
	return max(interval, minFrameInterval)
}

func (c *candidate) getSlack(relay, member *fleet.Station) float64 {
	return prediction.GetSlack(c.roundTrip, c.boundRoundTrip(relay, member), len(c.memberIDs), c.conditions.Loss)
}

// getCellInterval returns the interval at which members and peerCount other relays take share of a relay.
func (c *candidate) getCellInterval(relay *fleet.Station, members []*fleet.Station, peerCount int, share float64) float64 {
	capacity := admission.NewCapacity(relay.ID, c.planner.placement.FindServedCell(relay.ID).Capacity)
	// Members of one class cost the same, so one entry stands for them all.
	type linkKind struct {
		link         fleet.Link
		slack, count float64
		shares       admission.Shares
	}
	kinds := make([]linkKind, 0, 4)
	for _, member := range members {
		if index := slices.IndexFunc(kinds, func(kind linkKind) bool { return kind.link == member.Link }); member.ID == relay.ID {
			continue
		} else if index >= 0 {
			kinds[index].count++
		} else {
			shares := capacity.GetFrameShares([]admission.LinkCost{{Peer: member, IsMember: true, FrameRate: 1}})
			kinds = append(kinds, linkKind{link: member.Link, slack: c.getSlack(relay, member), count: 1, shares: shares})
		}
	}
	peers := capacity.GetFrameShares([]admission.LinkCost{{Peer: &fleet.Station{}, FrameRate: float64(peerCount) / c.relayFactor}})
	return solveInterval(share, func(interval float64) float64 {
		total := admission.Shares{Link: peers.Link / interval, Tower: peers.Tower / interval}
		for _, kind := range kinds {
			rate := 1 / (interval + kind.slack)
			total.Link, total.Tower = total.Link+kind.count*rate*kind.shares.Link, total.Tower+kind.count*rate*kind.shares.Tower
			total.Member = max(total.Member, rate*kind.shares.Member)
		}
		return total.GetMax()
	})
}

func (g *group) newAreaCandidate() *candidate {
	p := g.planner
	c := &candidate{group: g, topology: wire.TopologyArea, waitCount: boundWaits, relayFactor: 1}
	c.area, c.hubs = c, slices.DeleteFunc(slices.Clone(g.route), func(a wire.Assignment) bool { return a.Members == 0 })
	c.roundTrip, c.hop = g.boundPaths(c.hubs)
	hubCount, ownCell := len(c.hubs), p.placement.FindAreaCell(p.self.ID)
	c.edgeCount = float64(2*len(g.memberIDs) + hubCount*(hubCount-1))
	peerCount := min(max(g.conditions.PeerCount, peerGrowth*hubCount), p.placement.CountAreaRelays()-1)
	// Each kind of link gets frames in proportion to the root of what they gain over what they cost.
	criticalCount := 0.0
	for _, member := range ownCell.Members {
		criticalCount += math.Pow(1-min(c.getSlack(ownCell.Relay, member)*memberWaits/c.roundTrip, 1), 2*memberWaits)
	}
	c.relayFactor = min(max(math.Sqrt(float64(peerCount)/relayWaits*memberWaits/max(criticalCount, 1)), 1), maxRelayFactor)
	if hubCount > 1 {
		c.waitCount += c.relayFactor
	}
	for _, assignment := range c.hubs {
		cell := p.placement.FindServedCell(assignment.Relay)
		members := make([]*fleet.Station, 0, assignment.Members.Count())
		for index := range assignment.Members.Indexes() {
			members = append(members, g.request.Members[index])
			// A level may find an offer on the member's link.
			c.burst = max(c.burst, members[len(members)-1].Link.GetSendTime(2*scheduler.FrameBytes).Seconds())
		}
		interval := c.getCellInterval(cell.Relay, cell.Members, peerCount, 1)
		c.hubIntervals, c.fullInterval = append(c.hubIntervals, interval), max(c.fullInterval, interval)
		c.minInterval = max(c.minInterval, c.getCellInterval(cell.Relay, members, hubCount-1, ownFrameShare))
	}
	return c
}

// newDirectCandidate returns nil if the fleet or the group does not allow topology.
func (g *group) newDirectCandidate(topology wire.Topology, area *candidate) *candidate {
	p, members := g.planner, g.request.Members
	c := &candidate{group: g, topology: topology, area: area, waitCount: boundWaits, relayFactor: 1}
	switch hub := g.chooseHub(); {
	case topology == wire.TopologyWired && p.placement.FindWiredCell(p.self.ID) != nil:
		c.hubs = g.buildRoute(func(member *fleet.Station) *fleet.Station { return p.placement.FindWiredCell(member.ID).Relay })
	case topology == wire.TopologyStar && hub != nil && !hub.Link.Metered && len(members) > 2:
		c.hubs = g.buildRoute(func(*fleet.Station) *fleet.Station { return hub })
	case topology == wire.TopologyFlood && len(members) <= maxFloodSize && !slices.ContainsFunc(members, func(s *fleet.Station) bool { return s.Link.Metered }):
		c.hubs, c.waitCount = wire.NewFloodRoute(g.memberIDs), boundWaits-1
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
			c.fullInterval = max(c.fullInterval, edgeCount*scheduler.FrameBytes/scheduler.GetUsableRate(members[index].Link.Rate))
		}
		if share := cell.Capacity.TowerShare; share > 0 && topology == wire.TopologyWired {
			// Every member of the cell may be in some decision, and all share the frames of one link each.
			c.fullInterval = max(c.fullInterval, float64(len(cell.Members))*scheduler.FrameBytes/(directShare*share))
		} else if share > 0 {
			c.burst = max(c.burst, 2*cellEdgeCount*scheduler.FrameBytes/cell.Capacity.TowerRate)
			bytesPerLevel := cellEdgeCount * scheduler.FrameBytes * admission.GetDirectCopies(g.conditions.Loss)
			c.minLevelTime = max(c.minLevelTime, bytesPerLevel/(share*max(directShare-g.conditions.DirectShare, 1e-6)/2))
		}
	}
	c.fullInterval = max(c.fullInterval, minFrameInterval)
	c.minInterval, c.hubIntervals = c.fullInterval/directLinkShare, slices.Repeat([]float64{c.fullInterval}, len(c.hubs))
	if topology == wire.TopologyWired {
		// The wired relay's own link must not be the bottleneck.
		cell := p.placement.FindWiredCell(p.self.ID)
		c.minInterval = max(c.minInterval, float64(len(cell.Members))*scheduler.FrameBytes/scheduler.GetUsableRate(cell.Relay.Link.Rate)/directLinkShare)
	} else {
		c.contactTime = handshakeTrips*max(c.roundTrip, 2*c.hop) + (2*c.fullInterval+c.burst)*handshakeBytes/scheduler.FrameBytes
	}
	return c
}

// boundLevelTime bounds a level's time without loss.
func (c *candidate) boundLevelTime(interval float64) float64 {
	return max(c.roundTrip+c.hop+c.burst+c.waitCount*interval, c.minLevelTime*periodRounding)
}

func (c *candidate) getLoss() scheduler.Loss {
	return scheduler.Loss{Probability: c.conditions.Loss, Fade: c.conditions.Fade}
}

// sampleLevelTime returns the level time when each hub's intervals are factor times its full one.
func (c *candidate) sampleLevelTime(factor float64) prediction.LevelTime {
	model := prediction.Group{Hubs: make([]prediction.Hub, len(c.hubs)), Members: make([]prediction.Member, len(c.memberIDs))}
	for hubIndex, assignment := range c.hubs {
		hub, interval := c.planner.fleet.FindByID(assignment.Relay), factor*c.hubIntervals[hubIndex]
		model.Hubs[hubIndex] = prediction.Hub{Crossing: c.getCrossing(hub), Interval: interval, PeerInterval: interval * c.relayFactor}
		for index := range assignment.Members.Indexes() {
			station := c.request.Members[index]
			model.Members[index] = prediction.Member{Crossing: c.getCrossing(station), Hub: hubIndex, IsHub: station.ID == hub.ID}
			if c.topology == wire.TopologyArea {
				model.Members[index].Slack = c.getSlack(hub, station)
			}
		}
	}
	levelTime := model.Sample(c.getLoss())
	if c.topology != wire.TopologyArea {
		levelTime.Mean = max(levelTime.Mean+c.burst/2, c.minLevelTime)
	}
	return levelTime
}
