package relay_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/planner"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const (
	// Each tower is small enough to be one cell.
	fourCells    = "stations: 32, towers: 4"
	testDeadline = 90 * time.Second
)

var seedCount = flag.Int("seeds", 1, "seeds for each failover case; odd seeds have 10% loss and even seeds none")

// relayFaults act on a relay of the route, on one of its members, and on another relay.
var relayFaults = map[string]func(f *testFleet, relay, member, otherRelay int){
	"dead":      func(f *testFleet, relay, _, _ int) { f.kill(relay) },
	"restarted": func(f *testFleet, relay, _, _ int) { f.Kill(relay, 100*time.Millisecond, scenario.DiskKeep) },
	"restarted_after_failover": func(f *testFleet, relay, _, _ int) {
		f.Kill(relay, 5*time.Second, scenario.DiskEmpty)
	},
	"paused": func(f *testFleet, relay, _, _ int) {
		f.applyFault(relay, scenario.FaultSpec{Kind: scenario.FaultPause, For: 5 * time.Second})
	},
	"drained": func(f *testFleet, relay, _, _ int) {
		f.applyFault(relay, scenario.FaultSpec{Kind: scenario.FaultDrain, For: time.Hour})
	},
	"cut_from_relay":     func(f *testFleet, relay, _, other int) { f.cutBothWays(relay, other) },
	"cut_towards_relay":  func(f *testFleet, relay, _, other int) { f.cutOneWay(relay, other) },
	"cut_from_member":    func(f *testFleet, relay, member, _ int) { f.cutBothWays(relay, member) },
	"cut_towards_member": func(f *testFleet, relay, member, _ int) { f.cutOneWay(relay, member) },
	"cut_at_member":      func(f *testFleet, relay, member, _ int) { f.cutOneWay(member, relay) },
}

func TestGoDespiteRelayFault(t *testing.T) {
	routes := []struct {
		name, fleetKeys string
		// The fault hits the member at memberIndex, and its relay. The initiator has index 0.
		cellCount, memberIndex int
		topology               planner.Topology
	}{
		{"initiator", fourCells, 3, 0, planner.TopologyArea},
		{"distributor", fourCells, 3, 1, planner.TopologyArea},
		{"other_relay", fourCells, 3, 4, planner.TopologyArea},
		{"single_relay_with_standby", fourCells, 1, 1, planner.TopologyArea},
		{"single_relay_without_standby", "stations: 8, towers: 1", 1, 1, planner.TopologyArea},
		{"one_wired_relay", fourCells + ", wired_relays: 1", 3, 1, planner.TopologyWired},
		{"two_wired_relays", fourCells + ", wired_relays: 2", 4, 1, planner.TopologyWired},
	}
	for _, route := range routes {
		for name, applyFault := range relayFaults {
			// At level 0 the fault precedes the offer.
			for _, level := range []protocol.Level{0, 5} {
				for seed := 1; seed <= *seedCount; seed++ {
					t.Run(fmt.Sprintf("%s/%s/level_%d/seed_%d", route.name, name, level, seed), func(t *testing.T) {
						t.Parallel()
						f := startFleet(t, seed, route.fleetKeys)
						members := f.listMembers(route.cellCount, 4)
						member := members[route.memberIndex]
						relays := planner.GetPlacement(f.GetFleet()).ListRelays(f.GetFleet().Stations()[member].ID)
						relay, otherRelay := scenario.ToIndex(relays[len(relays)-1].ID), f.relays[min(2, len(f.relays)-1)]
						if level == 0 {
							applyFault(f, relay, member, otherRelay)
						}
						f.open(members, testDeadline, route.topology)
						if level > 0 {
							f.waitForLevel(member, level)
							applyFault(f, relay, member, otherRelay)
						}
						f.requireGo(members)
					})
				}
			}
		}
	}
}

func TestInitiatorRelaysWhenEveryRelayIsDead(t *testing.T) {
	f := startFleet(t, 1, fourCells)
	members := f.listMembers(3, 3)
	f.open(members, testDeadline, planner.TopologyArea)
	f.waitForLevel(members[0], 5)
	for _, relay := range f.relays {
		f.kill(relay)
	}
	f.requireGo(members)
}

// An idle relay has no clock samples to correct its clock with, so it takes the offer for an expired one.
func TestGoWhenRelayAcknowledgesAndIgnoresOffer(t *testing.T) {
	for relayIndex := range 2 {
		f := startFleet(t, 2, fourCells)
		f.advance(2 * time.Minute)
		f.applyFault(f.relays[relayIndex], scenario.FaultSpec{Kind: scenario.FaultClockSkew, For: time.Hour, Offset: time.Hour})
		f.advance(time.Second)
		members := f.listMembers(2, 3)
		f.open(members, testDeadline, planner.TopologyArea)
		f.requireGo(members)
	}
}
