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
)

func (f *testFleet) requireExecutedTogether(trial towerTrial) {
	f.t.Helper()
	f.requireExecuted(trial.id, trial.members...)
	if times := f.executeTimes[trial.id]; slices.Max(times)-slices.Min(times) > decision.ExecuteWindow {
		f.t.Fatalf("the executions were at %v, expected them in one window", times)
	}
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
