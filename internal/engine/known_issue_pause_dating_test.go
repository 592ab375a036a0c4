package engine_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/require"
)

// openSeededTrial repeats the start of one run of runSeeds with a fixed time.
func openSeededTrial(t *testing.T, seed int, threshold protocol.Level) (*testFleet, *rand.Rand, towerTrial) {
	random := rand.New(rand.NewPCG(uint64(seed), 0))
	text := fmt.Sprintf("seed: %d\nfleet: {%s}\nnetwork: {loss: %v}", seed+1, drawChoice(random, multiTowerFleets[0]), drawChoice(random, 0, 0.1))
	f := startScenario(t, text, fixThreshold(threshold))
	return f, random, f.openAcrossTowers(random, false)
}

// One seed of TestRandomPauseOfSeveralTowersKeepsAlarm.
func TestKnownIssuePauseOfAllButOneMemberRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	f, random, trial := openSeededTrial(t, 3307, 8)
	running := trial.local[0]
	f.advanceToDeadline(trial.id, -2*time.Second)
	f.cutTower([]int{running})
	f.pauseMachines(random, 4*time.Second, slices.Delete(listIndexes(len(f.world.Stations)), running, running+1)...)
	f.advance(drawDuration(random, 5*time.Second, drawChoice(random, 12*time.Second, time.Minute)))
	f.hooks.OnSend = nil
	f.advance(2 * time.Minute)
	var violation error
	if slices.Max(f.executeTimes[trial.id]) > trial.executeAt+3*time.Second && f.countTimeAlarms(running, trial.id) == 0 {
		violation = errors.New("members have executed over 3 s late, and the one that kept running has no alarm")
	}
	require.KnownIssue(t, violation)
}

// One seed of TestRandomPauseLongAfterUnverifiedExecutionIsNotMissed.
func TestKnownIssueOldClockSampleDatesAPauseBeforeTheExecution(t *testing.T) {
	t.Parallel()
	f, random, trial := openSeededTrial(t, 1623, 4)
	var violation error
	if count := f.pauseDuringLongCheck(random, trial, trial.local[0]); count > 0 {
		violation = fmt.Errorf("a timely execution gave %d missed events, expected time_unverified", count)
	}
	require.KnownIssue(t, violation)
}
