package planner

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

func runOnFleetShapes(t *testing.T, check func(t *testing.T, f *fleet.Fleet, shape fleetShape)) {
	for _, shape := range []fleetShape{
		{2, 0, 0, false}, {2, 2, 3, true}, {7, 1, 1, false}, {200, 0, 0, false}, {200, 0, 0, true}, {200, 5, 0, false}, {203, 5, 2, true}, {70, 70, 0, true},
	} {
		t.Run(fmt.Sprintf("%+v", shape), func(t *testing.T) { check(t, buildFleet(t, shape), shape) })
	}
}

func TestEveryStationHasRelayOnItsTower(t *testing.T) {
	runOnFleetShapes(t, func(t *testing.T, f *fleet.Fleet, shape fleetShape) {
		p, cellSizes := GetPlacement(f), map[fleet.StationID]int{}
		for _, station := range f.Stations()[:shape.stationCount] {
			relays := p.ListRelays(station.ID)
			area := relays[0]
			if area.RelayOnly || area.Tower != station.Tower || p.ListRelays(area.ID)[0] != area || area.Link.Delay > station.Link.Delay {
				t.Fatalf("station %+v has the area relay %+v", station, area)
			}
			if hasWired := len(relays) == 2 && relays[1].RelayOnly; hasWired != (shape.wiredCount > 0) && shape.wiredCount <= shape.stationCount {
				t.Fatalf("station %s has %d relays", station.Name, len(relays))
			}
			for _, relay := range relays {
				cellSizes[relay.ID]++
			}
		}
		for _, station := range f.Stations() {
			if size := cellSizes[station.ID]; p.IsRelay(station.ID) != (size > 0) || !station.RelayOnly && size > protocol.MaxMembers {
				t.Errorf("station %s serves %d stations, and IsRelay is %t", station.Name, size, p.IsRelay(station.ID))
			}
		}
		if !maps.Equal(p.areaRelay, newPlacement(f).areaRelay) {
			t.Error("two placements of one fleet differ")
		}
	})
}

func TestNeighborsAreTheNearestMembers(t *testing.T) {
	runOnFleetShapes(t, func(t *testing.T, f *fleet.Fleet, shape fleetShape) {
		const count = 8
		origin := &f.Stations()[shape.stationCount/2]
		neighbors := GetPlacement(f).ListNeighbors(origin, count)
		if len(neighbors) != min(count, shape.stationCount-1) || slices.Contains(neighbors, origin.ID) {
			t.Fatalf("station ID %d has the neighbours %v", origin.ID, neighbors)
		}
		farthest := f.FindByID(neighbors[len(neighbors)-1])
		for _, other := range f.Stations()[:shape.stationCount] {
			if other.ID != origin.ID && !slices.Contains(neighbors, other.ID) && compareDistance(origin, &other, farthest) < 0 {
				t.Errorf("station %s is nearer than the neighbour %s", other.Name, farthest.Name)
			}
		}
	})
}

func TestRouteAssignsEveryMemberOnce(t *testing.T) {
	runOnFleetShapes(t, func(t *testing.T, f *fleet.Fleet, shape fleetShape) {
		p := newTestPlanner(f)
		for memberCount := 2; memberCount <= min(shape.stationCount, protocol.MaxMembers); memberCount++ {
			for _, topology := range []Topology{TopologyArea, TopologyWired, TopologyStar, TopologyFlood} {
				relays := p.assignRelays(topology, buildRequest(f, memberCount, 0, 0).Members)
				if relays == nil && topology == TopologyWired {
					continue
				}
				route := p.buildRoute(relays)
				var assigned protocol.MemberSet
				for index, assignment := range route {
					if assigned&assignment.Members != 0 || route.FindRelay(assignment.Relay) != index {
						t.Fatalf("%s route %v repeats a member or a relay", topology, route)
					}
					assigned |= assignment.Members
				}
				if assigned != protocol.AllMembers(memberCount) || len(route) < min(2, len(p.placement.relays)) {
					t.Fatalf("%s route %v of %d members lacks a member or a standby", topology, route, memberCount)
				}
			}
		}
	})
}
