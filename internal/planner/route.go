package planner

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// Topology is a policy for assigning members to relays.
type Topology string

// Topologies.
const (
	// TopologyArea gives each member to its area relay. A level takes three hops, but a station
	// has one link however many decisions it is in, so the cost barely grows with load.
	TopologyArea Topology = "area"
	// TopologyWired gives each member to its wired relay.
	TopologyWired Topology = "wired"
	// TopologyStar gives every member to the member with the best link. A level takes two hops.
	TopologyStar Topology = "star"
	// TopologyFlood makes every member its own relay. A level takes one hop, the least possible,
	// and the cost grows with the square of the group.
	TopologyFlood Topology = "flood"
)

// isShared reports whether the topology's links carry all the decisions of an area together.
func (t Topology) isShared() bool { return t == TopologyArea || t == TopologyWired }

// assignRelays returns each member's relay under topology, or nil if the fleet does not allow it.
// It includes relays that are down: the others adopt their members, and give them back on their return.
func (p *Planner) assignRelays(topology Topology, members []*fleet.Station) []*fleet.Station {
	switch topology {
	case TopologyFlood:
		return members
	case TopologyStar:
		// The initiator goes first, so that it wins a tie and the offer saves a hop.
		return slices.Repeat([]*fleet.Station{chooseRelay(append([]*fleet.Station{p.self}, members...))}, len(members))
	}
	relayOf := p.placement.areaRelay
	if topology == TopologyWired {
		relayOf = p.placement.wiredRelay
	}
	relays := make([]*fleet.Station, len(members))
	for index, member := range members {
		if relays[index] = relayOf[member.ID]; relays[index] == nil {
			return nil
		}
	}
	return relays
}

// buildRoute orders the relays by their number of members, so that the most central one adopts first.
func (p *Planner) buildRoute(relays []*fleet.Station) wire.Route {
	var route wire.Route
	for member, relay := range relays {
		index := route.FindRelay(relay.ID)
		if index < 0 {
			index, route = len(route), append(route, wire.Assignment{Relay: relay.ID})
		}
		route[index].Members |= protocol.OnlyMember(member)
	}
	slices.SortStableFunc(route, func(a, b wire.Assignment) int { return b.Members.Count() - a.Members.Count() })
	if only := relays[0]; len(route) == 1 {
		if standby := p.placement.findStandby(p.self, only); standby != nil {
			route = append(route, wire.Assignment{Relay: standby.ID})
		}
	}
	return route
}
