package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// partitionedRun is a publishingRun of 40 stations, followed by its wired relays and its centres.
type partitionedRun struct {
	*publishingRun
	// isCut, unless nil, selects the pairs of nodes that lose every datagram. It is called for both orders.
	isCut func(a, b int) bool
}

const partitionedStationCount = 40

func startPartitionedRun(t *testing.T, wiredCount, centreCount int) *partitionedRun {
	world := expandScenario(t, smallScenario, fmt.Sprint("fleet.centres=", centreCount), fmt.Sprint("fleet.wired_relays=", wiredCount), fmt.Sprint("seed=", *publishingSeed))
	world.Decisions = nil
	r := &partitionedRun{}
	r.publishingRun = startPublishingRun(t, Config{World: world, Workers: 1, Hooks: Hooks{OnSend: func(_ time.Duration, datagram Datagram) Verdict {
		return Verdict{Drop: r.isCut != nil && (r.isCut(datagram.From, datagram.To) || r.isCut(datagram.To, datagram.From))}
	}}})
	r.runFor(25 * time.Second) // The announcements that follow a start end.
	return r
}

func (r *partitionedRun) isolateNodes(nodes []int) {
	r.isCut = func(a, b int) bool { return slices.Contains(nodes, a) && !slices.Contains(nodes, b) }
}

func (r *partitionedRun) restartNodes(nodes []int) {
	for _, node := range nodes {
		r.Kill(node, time.Second, scenario.DiskKeep)
	}
	r.runFor(2 * time.Second)
}

func (r *partitionedRun) findTowerAndPlainMember() (tower []int, member int) {
	cell, members := r.listPlainMembers()
	for _, station := range cell.Members {
		tower = append(tower, scenario.ToIndex(station.ID))
	}
	return tower, members[0]
}

// listCatchingUp returns those of nodes that stay out of decisions for their fleet file.
func (r *partitionedRun) listCatchingUp(nodes []int) []int {
	return slices.DeleteFunc(slices.Clone(nodes), func(node int) bool { return r.stations[node].engine.(fleetEngine).FleetSync().HasCaughtUp() })
}

func TestRevisionSpreadsThroughFieldRelays(t *testing.T) {
	isWired := func(node int) bool { return node == partitionedStationCount || node == partitionedStationCount+1 }
	for name, isCut := range map[string]func(r *partitionedRun, a, b int) bool{
		"the wired relays are down": func(_ *partitionedRun, a, _ int) bool { return isWired(a) },
		"a tower has lost them": func(r *partitionedRun, a, b int) bool {
			return isWired(a) && slices.Contains(r.world.Towers[0].Stations, b)
		},
		"the centre is cut off from them": func(_ *partitionedRun, a, b int) bool { return isWired(a) && b > partitionedStationCount+1 },
	} {
		t.Run(name, func(t *testing.T) {
			r := startPartitionedRun(t, 2, 2)
			r.isCut = func(a, b int) bool { return isCut(r, a, b) }
			r.runFor(time.Minute)
			r.removeStation(partitionedStationCount)
			r.runFor(10 * time.Second)
			require.Empty(t, slices.DeleteFunc(r.listLagging(), isWired))
		})
	}
}

func TestRevisionReachesACentreThatHearsOnlyStations(t *testing.T) {
	r := startPartitionedRun(t, 2, 2)
	r.isCut = func(a, b int) bool { return a == partitionedStationCount+2 && b >= partitionedStationCount }
	r.removeStation(partitionedStationCount)
	r.expectSpreadWithin(10 * time.Second)
}

func TestRestartedStationCatchesUpWithANeighbourOnAnIsolatedTower(t *testing.T) {
	for _, wiredCount := range []int{0, 2} {
		t.Run(fmt.Sprint(wiredCount, " wired relays"), func(t *testing.T) {
			r := startPartitionedRun(t, wiredCount, 1)
			tower, member := r.findTowerAndPlainMember()
			restarted := slices.DeleteFunc(slices.Clone(tower), func(node int) bool { return node == member })
			r.isolateNodes(restarted)
			r.removeStation(partitionedStationCount)
			r.runFor(5 * time.Second)
			for _, node := range restarted {
				r.Kill(node, 2*time.Second, scenario.DiskKeep)
			}
			r.runFor(time.Second)
			r.isolateNodes(tower)
			r.runFor(15 * time.Second)
			require.Empty(t, r.listCatchingUp(tower))
			require.Empty(t, r.listLagging())
		})
	}
}

func TestStaleNodesDoNotMakeEachOtherReady(t *testing.T) {
	for name, test := range map[string]struct {
		wiredCount, centreCount int
		otherStaleNodes         []int
	}{
		"a tower with field relays":  {0, 1, nil},
		"a tower with wired relays":  {2, 1, nil},
		"a tower and a wired relay":  {2, 1, []int{partitionedStationCount}},
		"a tower and another centre": {0, 2, []int{partitionedStationCount}},
	} {
		t.Run(name, func(t *testing.T) {
			r := startPartitionedRun(t, test.wiredCount, test.centreCount)
			stale := slices.Concat(r.world.Towers[0].Stations, test.otherStaleNodes)
			r.isolateNodes(stale)
			r.removeStation(r.world.Stations[r.world.Towers[1].Stations[0]].ID)
			r.restartNodes(stale)
			r.runFor(2 * time.Minute)
			require.Equal(t, stale, r.listCatchingUp(stale))
			r.isCut = nil
			r.expectSpreadWithin(time.Minute)
			r.runFor(10 * time.Second)
			require.Empty(t, r.listCatchingUp(stale))
		})
	}
}

func TestConfirmationAtOneStationMakesItsIsolatedTowerReady(t *testing.T) {
	r := startPartitionedRun(t, 2, 1)
	tower, member := r.findTowerAndPlainMember()
	r.isolateNodes(tower)
	r.restartNodes(tower)
	r.runFor(2 * time.Minute)
	require.Equal(t, tower, r.listCatchingUp(tower))
	r.Call(r.Now(), member, func(_ clock.Now, e Engine) { e.(fleetEngine).FleetSync().ConfirmRevision() })
	r.runFor(10 * time.Second)
	require.Empty(t, r.listCatchingUp(tower))
}

func TestWholeFleetRestartsWithoutItsCentres(t *testing.T) {
	for _, wiredCount := range []int{0, 2} {
		t.Run(fmt.Sprint(wiredCount, " wired relays"), func(t *testing.T) {
			r := startPartitionedRun(t, wiredCount, 1)
			var nodes []int
			for node := range partitionedStationCount + wiredCount {
				nodes = append(nodes, node)
			}
			r.isolateNodes(nodes)
			r.restartNodes(nodes)
			r.runFor(15 * time.Second)
			require.Empty(t, r.listCatchingUp(nodes))
		})
	}
}
