package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

func (f *testFleet) requireExecutedTogether(trial towerTrial) {
	f.t.Helper()
	f.requireExecuted(trial.id, trial.members...)
	if times := f.executeTimes[trial.id]; slices.Max(times)-slices.Min(times) > decision.ExecuteWindow {
		f.t.Fatalf("the executions were at %v, expected them in one window", times)
	}
}

// Only the relay has clock samples of another tower.
func TestPausedGroupOfOneTowerFollowsItsRelay(t *testing.T) {
	t.Parallel()
	f := startFleetFrom(t, "stations: 16, towers: 2", fixThreshold(1))
	f.advance(10 * time.Second)
	trial := f.openOrder("close Q1", 50*time.Second, f.world.Towers[0].Stations...)
	f.advanceToDeadline(trial.id, -14*time.Second)
	f.pauseMachines(rand.New(rand.NewPCG(1, 0)), 5*time.Second, trial.members...)
	f.advance(30 * time.Second)
	f.requireExecutedTogether(trial)
}

func TestTwoPausedTowersFollowTheOnlyMemberThatKeptRunning(t *testing.T) {
	t.Parallel()
	f := startFleetFrom(t, "stations: 18, towers: 3", fixThreshold(1))
	f.advance(10 * time.Second)
	paused := slices.Concat(f.world.Towers[0].Stations, f.world.Towers[1].Stations)
	trial := f.openOrder("close Q1", 50*time.Second, slices.Concat(paused[1:6], paused[7:], f.world.Towers[2].Stations[1:2])...)
	f.advanceToDeadline(trial.id, -16*time.Second)
	f.pauseMachines(rand.New(rand.NewPCG(1, 0)), 5*time.Second, paused...)
	f.advance(30 * time.Second)
	f.requireExecutedTogether(trial)
}

// The newer order follows the relay, which is no member of the older one. One member's downlink returns late.
func TestOrderWithTheRelayMovesNoOtherOrderOfItsTower(t *testing.T) {
	t.Parallel()
	f := startFleetFrom(t, "stations: 10, towers: 2", fixThreshold(1))
	f.advance(10 * time.Second)
	_, others := f.splitByRole()
	tower := f.world.Towers[0].Stations
	members := slices.DeleteFunc(others, func(station int) bool { return !slices.Contains(tower, station) })
	local := f.openOrder("close Q1", 50*time.Second, members...)
	f.advance(500 * time.Millisecond)
	f.openOrder("close Q2", 45*time.Second, slices.DeleteFunc(slices.Clone(tower), func(station int) bool { return station == members[3] })...)
	f.advanceToDeadline(local.id, -20*time.Second)
	f.dropDatagrams(func(datagram sim.Datagram) bool { return datagram.To == members[0] })
	f.pauseMachines(rand.New(rand.NewPCG(1, 0)), 5*time.Second, tower...)
	f.advance(2 * time.Second)
	f.hooks.OnSend = nil
	f.advance(30 * time.Second)
	f.requireExecutedTogether(local)
}

// openSeededTrial repeats the start of one run of runSeeds with a fixed time.
func openSeededTrial(t *testing.T, seed int, threshold protocol.Level) (*testFleet, *rand.Rand, towerTrial) {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	text := fmt.Sprintf("seed: %d\nfleet: {%s}\nnetwork: {loss: %v}", seed+1, drawChoice(random, multiTowerFleets[0]), drawChoice(random, 0, 0.1))
	f := startScenario(t, text, fixThreshold(threshold))
	return f, random, f.openAcrossTowers(random, false)
}

// One seed of TestRandomPauseOfSeveralTowersKeepsAlarm.
func TestPauseOfAllButOneMemberRaisesAlarm(t *testing.T) {
	t.Parallel()
	f, random, trial := openSeededTrial(t, 3307, 8)
	running := trial.local[0]
	f.advanceToDeadline(trial.id, -2*time.Second)
	f.cutTower([]int{running})
	f.pauseMachines(random, 4*time.Second, slices.Delete(listIndexes(len(f.world.Stations)), running, running+1)...)
	f.advance(drawDuration(random, 5*time.Second, drawChoice(random, 12*time.Second, time.Minute)))
	f.hooks.OnSend = nil
	f.advance(2 * time.Minute)
	f.requireAlarmIfOutsideWindow(trial)
}

// One seed of TestRandomPauseLongAfterUnverifiedExecutionIsNotMissed.
func TestOldClockSampleDoesNotDateAPauseBeforeTheExecution(t *testing.T) {
	t.Parallel()
	f, random, trial := openSeededTrial(t, 1623, 4)
	require.Zero(t, f.pauseDuringLongCheck(random, trial, trial.local[0]), "missed events")
}
