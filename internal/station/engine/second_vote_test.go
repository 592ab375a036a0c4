package engine_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// countProposalsAcrossDiskLoss reboots a member's tower with slow clocks, which confirm each other and date the decision after the reboot.
func (f *testFleet) countProposalsAcrossDiskLoss(random *rand.Rand, losesAllDisks bool, outage time.Duration) int {
	f.advance(5 * time.Second)
	tower, initiator := f.world.Towers[0].Stations, f.world.Towers[1].Stations[0]
	lost := drawChoice(random, tower...)
	request := f.buildRequest(initiator, lost)
	request.Deadline, request.VoteTime = time.Minute, 20*time.Second
	id := f.open(initiator, request)
	for timeoutAt := f.Now() + request.VoteTime; f.countEvents(lost, id, decision.EventProposed) == 0; f.advance(5 * time.Millisecond) {
		require.False(f.t, f.Now() > timeoutAt, "the wait for the proposal has timed out")
	}
	f.advance(drawChoice(random, 20*time.Millisecond, 2*time.Second))
	f.stepClocks(-10*time.Second, tower...)
	for _, station := range tower {
		if station == lost || losesAllDisks {
			f.Kill(station, time.Second, scenario.DiskEmpty)
		}
	}
	f.rebootMachines(time.Second, tower...)
	if outage > 0 {
		f.cutTower(tower)
		f.advance(outage)
		f.hooks.OnSend = nil
	}
	f.advance(70 * time.Second)
	return f.countEvents(lost, id, decision.EventProposed)
}

// Such a tower looks like a new one.
func TestRandomLossOfAllDisksInTowerWithSlowClocksNeverVotesAgain(t *testing.T) {
	runSeeds(t, multiTowerFleets, func(f *testFleet, random *rand.Rand) {
		require.Equal(f.t, 1, f.countProposalsAcrossDiskLoss(random, true, 0), "proposed events")
	}, 150, 216, 285, 294, 315, 394)
}

func TestRandomDiskLossInTowerWithSlowClocksNeverVotesAgain(t *testing.T) {
	runSeeds(t, multiTowerFleets, func(f *testFleet, random *rand.Rand) {
		require.Equal(f.t, 1, f.countProposalsAcrossDiskLoss(random, false, 0), "proposed events")
	}, 5334, 5630, 5932)
}

// The relay and the initiator keep running, and their clocks step back with the member's.
func TestRandomDiskLossAfterStepOfAllClocksNeverVotesAgain(t *testing.T) {
	runSeeds(t, []string{"stations: 6, towers: 1", multiTowerFleets[0]}, func(f *testFleet, random *rand.Rand) {
		f.advance(5 * time.Second)
		members := random.Perm(len(f.world.Stations))[:3]
		lost, request := members[1], f.buildRequest(members...)
		request.Deadline, request.VoteTime = time.Minute, 20*time.Second
		f.votes[members[2]] = protocol.VoteNone
		id := f.open(members[0], request)
		// Without its acknowledgement the invitation is repeated.
		f.dropDatagrams(func(datagram sim.Datagram) bool { return datagram.From == lost })
		f.advance(time.Second)
		f.hooks.OnSend = nil
		for timeoutAt := f.Now() + request.VoteTime; f.countEvents(lost, id, decision.EventProposed) == 0; f.advance(5 * time.Millisecond) {
			require.False(f.t, f.Now() > timeoutAt, "the wait for the proposal has timed out")
		}
		f.stepClocks(-10*time.Second, listIndexes(len(f.world.Stations))...)
		f.Kill(lost, time.Second, scenario.DiskEmpty)
		f.advance(70 * time.Second)
		require.Equal(f.t, 1, f.countEvents(lost, id, decision.EventProposed), "proposed events")
		next := f.open(members[0], f.buildRequest(members[:2]...))
		f.advance(5 * time.Second)
		require.Equal(f.t, 1, f.countEvents(lost, next, decision.EventProposed), "proposed events of the next decision")
	}, 143, 181)
}

func TestReplacedDiskJoinsANewDecisionAtOnce(t *testing.T) {
	f := startFleetFrom(t, multiTowerFleets[0], nil)
	_, others := f.splitByRole()
	members := []int{others[0], others[len(others)-1]}
	f.decide(members...)
	f.Kill(members[1], time.Second, scenario.DiskEmpty)
	f.advance(1100 * time.Millisecond)
	f.waitUntilReady(members...)
	f.requireExecuted(f.decide(members...), members...)
}

// After the outage the slow clocks have reached the decision's creation time, so it looks new.
func TestRandomLossOfAllDisksInCutTowerWithSlowClocksNeverVotesAgain(t *testing.T) {
	runSeeds(t, multiTowerFleets, func(f *testFleet, random *rand.Rand) {
		require.Equal(f.t, 1, f.countProposalsAcrossDiskLoss(random, true, drawDuration(random, 5*time.Second, 12*time.Second)), "proposed events")
	}, 714)
}

func TestFirstStartDecidesWithTheOnlyOtherRunningTower(t *testing.T) {
	testutil.SkipIfShort(t)
	for other := 1; other < 40; other += 19 {
		f := startFleetFrom(t, "stations: 80, towers: 40", nil)
		running := slices.Concat(f.world.Towers[0].Stations, f.world.Towers[other].Stations)
		for station := range f.world.Stations {
			downtime := time.Hour
			if slices.Contains(running, station) {
				downtime = time.Second
			}
			f.Kill(station, downtime, scenario.DiskEmpty)
		}
		f.advance(2 * time.Second)
		members := []int{running[0], f.world.Towers[other].Stations[1]}
		f.waitUntilReady(members...)
		f.requireExecuted(f.decide(members...), members...)
	}
}

func TestReplacedDiskGetsTheWholeVoteTime(t *testing.T) {
	f := startFleetFrom(t, multiTowerFleets[0], nil)
	_, others := f.splitByRole()
	members := []int{others[0], others[len(others)-1]}
	f.decide(members...)
	f.Kill(members[1], time.Second, scenario.DiskEmpty)
	f.advance(4 * time.Second)
	f.waitUntilReady(members...)
	// The proposal must need no message from the member.
	f.dropDatagrams(func(datagram sim.Datagram) bool { return datagram.From == members[1] })
	request := f.buildRequest(members...)
	request.Deadline = time.Minute
	id := f.open(members[0], request)
	f.advance(time.Second)
	require.Equal(t, 1, f.countEvents(members[1], id, decision.EventProposed), "proposed events")
}
