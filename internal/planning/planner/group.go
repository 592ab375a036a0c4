package planner

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/wire"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/planning/prediction"
)

// group is one request, and what is known of its stations.
type group struct {
	planner    *Planner
	request    Request
	conditions *prediction.Conditions
	placement  *placement.Placement
	initiator  fleet.StationID
	memberIDs  []fleet.StationID
	route      wire.Route
	tail       prediction.Tail
	// capacityShare is the least share of its nominal capacity that a member's cell has, and slowestSync bounds their writes.
	capacityShare, slowestSync float64
	// singleSync bounds one write, whose variation no other round averages out.
	singleSync       float64
	isLossMeasurable bool
	// meanLoss is that of the members' cells. conditions has the highest.
	meanLoss float64
	// fadeWait is the time after which some member is still held up by a fade with fadeMissProbability.
	fadeWait float64
}

func (p *Planner) newGroup(request Request, conditions *prediction.Conditions) *group {
	g := &group{
		planner: p, request: request, conditions: conditions, placement: conditions.Placement, initiator: p.self.ID, capacityShare: 1, memberIDs: make([]fleet.StationID, len(request.Members)),
	}
	g.applyCellLosses(conditions)
	g.fadeWait = g.conditions.GetFadeWait(request.Members, fadeMissProbability)
	g.isLossMeasurable = g.meanLoss >= minCertainLoss || request.Rounds > 0 && request.Deadline > 0
	g.tail = prediction.NewTail(len(request.Members), g.getRounds())
	singleTail := prediction.NewTail(len(request.Members), 1)
	for index, member := range request.Members {
		g.memberIDs[index] = member.ID
		g.capacityShare = max(min(g.capacityShare, 1-conditions.GetAnomaly(member.ID).LostCapacity), 1e-3)
		g.isLossMeasurable = g.isLossMeasurable && g.placement.FindAreaCell(member.ID).Capacity.GetCellRate() >= minLossyRate
		crossing := conditions.GetCrossing(member)
		g.slowestSync, g.singleSync = max(g.slowestSync, g.tail.BoundSync(crossing)), max(g.singleSync, singleTail.BoundSync(crossing))
	}
	g.route = g.buildRoute()
	if len(g.route) == 1 {
		if standby := g.findStandby(); standby != nil {
			g.route = append(g.route, wire.Assignment{Relay: standby.ID})
		}
	}
	return g
}

// applyCellLosses plans for the loss of the group's worst cell, since each level waits for it.
func (g *group) applyCellLosses(pooled *prediction.Conditions) {
	g.meanLoss = pooled.Loss
	for _, member := range g.request.Members {
		anomaly := pooled.GetAnomaly(member.ID)
		g.meanLoss += max(anomaly.Loss-pooled.Loss, 0) / float64(len(g.request.Members))
		if anomaly.Loss > g.conditions.Loss {
			g.conditions = new(*g.conditions)
			g.conditions.Loss, g.conditions.Fade = anomaly.Loss, max(anomaly.Fade, g.conditions.Fade)
		}
	}
}

// getRounds returns the least number of rounds that the plan can have.
func (g *group) getRounds() int { return max(g.request.Rounds, g.request.MinRounds) }

// buildRoute orders the relays by their number of members, so that the most central one takes over
// first. It includes relays that are down: the others serve their members, and give them back on their return.
func (g *group) buildRoute() (route wire.Route) {
	for member, station := range g.request.Members {
		relay := g.conditions.ChooseRelay(station).ID
		index := route.FindRelay(relay)
		if index < 0 {
			index, route = len(route), append(route, wire.Assignment{Relay: relay})
		}
		route[index].Members |= protocol.OnlyMember(member)
	}
	slices.SortStableFunc(route, func(a, b wire.Assignment) int { return b.Members.Count() - a.Members.Count() })
	return route
}

// findStandby returns the station that takes over from a route's only relay: the nearest other relay, or else the
// member with the best link. It is nil for a wired relay with a secondary relay, which the route need not name.
func (g *group) findStandby() *fleet.Station {
	cell := g.placement.FindAreaCell(g.route[0].Relay)
	if cell.IsWired() && cell.SecondaryRelay != nil {
		return nil
	}
	if nearest := g.placement.ListNearestRelays(cell.Relay, 1); len(nearest) > 0 && nearest[0].ID.GetProcess() != cell.Relay.ID.GetProcess() {
		return nearest[0]
	}
	return g.chooseMemberStandby()
}

// chooseMemberStandby returns the member with the best link that is not an area relay, or nil.
func (g *group) chooseMemberStandby() *fleet.Station {
	candidates := slices.DeleteFunc(slices.Clone(g.request.Members), func(member *fleet.Station) bool {
		return g.route.FindRelay(member.ID) == 0 || !g.canRelay(member)
	})
	if len(candidates) == 0 {
		return nil
	}
	return placement.ChooseRelay(candidates)
}

// canRelay reports whether member is reachable and has no cell of its own to serve.
func (g *group) canRelay(member *fleet.Station) bool {
	return g.placement.FindServedCell(member.ID) == nil && !g.conditions.GetAnomaly(member.ID).IsUnreachable
}

// boundRoundTrip bounds the time from a frame of relay to the saved answer of member.
func (g *group) boundRoundTrip(relay, member *fleet.Station) float64 {
	if relay.ID == member.ID {
		return g.tail.BoundSync(g.conditions.GetCrossing(member))
	}
	return g.tail.BoundRoundTrip(g.conditions.GetCrossing(relay), g.conditions.GetCrossing(member)) + 2*g.getPathDelay(relay, member)
}

func (g *group) getPathDelay(a, b *fleet.Station) float64 {
	return g.conditions.GetPathDelay(g.planner.self, a, b).Seconds()
}

// getRelayPathDelay returns prediction.Relay.PathDelay for a relay of route.
func (g *group) getRelayPathDelay(relay *fleet.Station, route wire.Route) float64 {
	delay := g.getPathDelay(g.planner.self, relay)
	if g.conditions.GetRemoteDelay(g.planner.self, relay) == 0 {
		return delay
	}
	for _, assignment := range route {
		if assignment.Members != 0 && assignment.Relay != relay.ID {
			delay = max(delay, g.getPathDelay(relay, g.planner.fleet.FindByID(assignment.Relay)))
		}
	}
	return delay
}

// boundPaths returns bounds on the slowest member's round trip, and on the slowest hop between relays.
func (g *group) boundPaths(route wire.Route) (roundTrip, hop float64) {
	var slowest [2]prediction.Crossing
	var pathDelay float64
	relayCount := 0
	for _, assignment := range route {
		if assignment.Members == 0 {
			continue
		}
		relay := g.planner.fleet.FindByID(assignment.Relay)
		for index := range assignment.Members.Indexes() {
			roundTrip = max(roundTrip, g.boundRoundTrip(relay, g.request.Members[index]))
		}
		relayCount, pathDelay = relayCount+1, max(pathDelay, g.getRelayPathDelay(relay, route))
		crossing, none := g.conditions.GetCrossing(relay), prediction.Crossing{}
		for index := range slowest {
			if g.tail.BoundHop(crossing, none) > g.tail.BoundHop(slowest[index], none) {
				slowest[index], crossing = crossing, slowest[index]
			}
		}
	}
	if relayCount > 1 {
		hop = prediction.NewTail(relayCount-1, g.getRounds()).BoundHop(slowest[0], slowest[1]) + pathDelay
	}
	return roundTrip, hop
}
