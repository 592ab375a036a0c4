package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

func TestRevisionCostsLittleWithOnlyFieldRelays(t *testing.T) {
	const stationCount, maxMeanBytes = 80, 2000
	var byteCounts [2]int
	for index, isPublished := range []bool{false, true} {
		world := expandScenario(t, smallScenario, "fleet.centres=1", "fleet.wired_relays=0", fmt.Sprint("fleet.stations=", stationCount), "network.loss=0")
		world.Decisions = nil
		r := startPublishingRun(t, Config{World: world, Workers: 1})
		if r.runFor(25 * time.Second); isPublished {
			r.removeStation(stationCount)
		}
		r.runFor(30 * time.Second)
		require.Empty(t, r.listLagging())
		for _, st := range r.stations[:stationCount-1] {
			sent, received := st.shard.model.TakeLinkBytes(st.index)
			byteCounts[index] += int(sent + received + st.loadUsage.BytesSent + st.loadUsage.BytesReceived)
		}
	}
	require.Less(t, (byteCounts[1]-byteCounts[0])/stationCount, maxMeanBytes, "mean added bytes")
}

// The centre stops before its first scan, so only the secondary relay can tell the members.
func TestSecondaryRelayAnnouncesForAFieldRelayThatLacksTheRevision(t *testing.T) {
	world := expandScenario(t, smallScenario, "fleet.centres=1", "fleet.wired_relays=0")
	world.Decisions = nil
	declared, err := world.BuildFleet(GetAddress)
	require.NoError(t, err)
	relay := scenario.ToIndex(placement.Get(declared).FindAreaCell(1).Relay.ID)
	r := startPublishingRun(t, Config{World: world, Workers: 1, NewEngine: func(station int, now clock.Now, config engine.Config) (Engine, error) {
		if station == relay {
			config.Snapshot = nil
		}
		return engine.New(now, config)
	}})
	r.runFor(time.Minute)
	r.removeStation(partitionedStationCount)
	r.runFor(time.Second)
	r.Kill(len(r.stations)-1, time.Hour, scenario.DiskKeep)
	r.runFor(30 * time.Second)
	require.Equal(t, []int{relay}, slices.DeleteFunc(r.listLagging(), func(node int) bool { return node == len(r.stations)-1 }))
}

func TestSmallFleetRestartsWithoutItsCentres(t *testing.T) {
	for _, test := range []struct{ centreCount, wiredCount, towerCount int }{{2, 0, 2}, {2, 1, 1}, {2, 2, 1}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			world := expandScenario(t, smallScenario, fmt.Sprint("fleet.centres=", test.centreCount), fmt.Sprint("fleet.wired_relays=", test.wiredCount),
				fmt.Sprint("fleet.towers=", test.towerCount))
			world.Decisions = nil
			r := &partitionedRun{publishingRun: startPublishingRun(t, Config{World: world, Workers: 1})}
			var nodes []int
			for node := range r.stations {
				if node < len(r.stations)-test.centreCount {
					nodes = append(nodes, node)
				} else {
					r.Kill(node, time.Hour, scenario.DiskKeep)
				}
			}
			r.restartNodes(nodes)
			r.runFor(20 * time.Second)
			require.Empty(t, r.listCatchingUp(nodes))
		})
	}
}

// Any one station answers for its tower, although the others there have the revision.
func TestKnownIssueStaleStationsOfTwoTowersMakeEachOtherReady(t *testing.T) {
	world := expandScenario(t, smallScenario, "fleet.centres=2", "fleet.wired_relays=0", "fleet.towers=2")
	world.Decisions = nil
	r := &partitionedRun{publishingRun: startPublishingRun(t, Config{World: world, Workers: 1})}
	stale := []int{world.Towers[0].Stations[0], world.Towers[1].Stations[0]}
	for _, node := range stale {
		r.Kill(node, 30*time.Second, scenario.DiskKeep)
	}
	r.runFor(time.Second)
	r.removeStation(world.Stations[world.Towers[1].Stations[1]].ID)
	r.runFor(25 * time.Second)
	require.ElementsMatch(t, stale, r.listLagging())
	for node := range r.stations {
		if !slices.Contains(stale, node) {
			r.Kill(node, time.Hour, scenario.DiskKeep)
		}
	}
	r.runFor(2 * time.Minute)
	var violation error
	if len(r.listCatchingUp(stale)) < len(stale) {
		violation = errors.New("a station has caught up without the revision that the rest of its tower has")
	}
	testutil.RequireKnownIssue(t, violation)
}
