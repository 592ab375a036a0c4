package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// Whether the interrupted write of level K reaches the disk depends on the seed.
func TestKnownIssueRestartExecutesAfterUnsaved(t *testing.T) {
	var violation error
	for seed := 1; seed <= 40 && violation == nil; seed++ {
		f := startScenario(t, fmt.Sprintf("seed: %d\nfleet: {stations: 5, towers: 1}\nnetwork: {loss: 0}", seed), fixThreshold(1))
		_, members := f.splitByRole()
		stalled := members[1]
		request := f.buildRequest(members[:2]...)
		request.CancelTime = new(3 * time.Second)
		id := f.open(members[0], request)
		f.advanceToCommit(id, -100*time.Millisecond)
		f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDiskStall, For: testDeadline}, stalled)
		f.advanceToDeadline(id, 100*time.Millisecond)
		require.Equal(t, "unsaved events", f.countEvents(stalled, id, decision.EventUnsaved), 1)
		require.Equal(t, "execute events before the restart", f.countEvents(stalled, id, decision.EventExecute), 0)
		f.restartStations(100*time.Millisecond, stalled)
		if f.countEvents(stalled, id, decision.EventExecute) > 0 {
			violation = fmt.Errorf("with seed %d, execute followed unsaved", seed)
		}
	}
	require.KnownIssue(t, violation)
}

func TestKnownIssueCrashDuringStalledSyncLosesFailed(t *testing.T) {
	require.KnownIssue(t, findConfirmationLostInStalledSync(t, decision.ResultFailed, decision.ConfirmationFailed))
}

// This is TestRandomPauseOfSeveralTowersKeepsAlarm with a restart of the paused stations before the cut ends.
func TestKnownIssueRestartForgetsUnheardMembers(t *testing.T) {
	var violation error
	for seed := uint64(1); seed <= 60 && violation == nil; seed++ {
		f := startScenario(t, fmt.Sprintf("seed: %d\nfleet: {%s}\nnetwork: {loss: 0}", seed, multiTowerFleets[0]), nil)
		random := rand.New(rand.NewPCG(seed, 0))
		trial := f.openAcrossTowers(random, false)
		running := trial.local[0]
		paused := slices.Delete(listIndexes(len(f.world.Stations)), running, running+1)
		f.advanceToDeadline(trial.id, -2*time.Second)
		f.cutTower([]int{running})
		f.pauseMachines(random, 4*time.Second, paused...)
		f.advance(20 * time.Second)
		f.requireExecuted(trial.id, trial.members...)
		f.restartStations(time.Second, paused...)
		f.hooks.OnSend = nil
		f.advance(2 * time.Minute)
		hasAlarm := slices.ContainsFunc(trial.members, func(member int) bool { return f.countTimeAlarms(member, trial.id) > 0 })
		if spread := slices.Max(f.executeTimes[trial.id]) - slices.Min(f.executeTimes[trial.id]); spread > decision.ExecuteWindow+2*maxClockError && !hasAlarm {
			violation = fmt.Errorf("with seed %d, members executed %v apart, and none raised missed or time_unverified", seed, spread)
		}
	}
	require.KnownIssue(t, violation)
}
