package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/require"
)

// The only member that kept running is cut off, delivers its result, and is cut off again before its relay has sampled
// its clock. Loss decides that race, so the test runs trials until one loses it.
func TestKnownIssueSecondCutHidesAPauseOfAllButOneMember(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := 0; seed < 1000 && violation == nil; seed++ {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		f := startScenario(t, fmt.Sprintf("seed: %d\nfleet: {%s}\nnetwork: {loss: 0.1}", seed+1, multiTowerFleets[0]), fixThreshold(1))
		trial := f.openAcrossTowers(random, false)
		running := trial.local[0]
		paused := slices.Delete(listIndexes(len(f.world.Stations)), running, running+1)
		f.advanceToDeadline(trial.id, -2*time.Second)
		f.cutTower([]int{running})
		for _, station := range paused {
			f.PauseMachine(station, 4*time.Second)
		}
		f.advance(4 * time.Second)
		f.stepClocks(4*time.Second, paused...)
		f.advance(drawDuration(random, 2*time.Second, 8*time.Second))
		f.hooks.OnSend = nil
		for timeoutAt := f.Now() + time.Minute; f.Now() < timeoutAt && slices.Contains(toIndexes(f.getView(trial.local[1], trial.id).Unreported), running); {
			f.advance(5 * time.Millisecond)
		}
		f.advance(drawDuration(random, 0, 500*time.Millisecond))
		f.cutTower([]int{running})
		f.advance(20 * time.Second)
		f.hooks.OnSend = nil
		f.advance(2 * time.Minute)
		if times := f.executeTimes[trial.id]; len(times) > 0 && slices.Max(times) > trial.executeAt+3*time.Second && f.countTimeAlarms(running, trial.id) == 0 {
			violation = fmt.Errorf("with seed %d, members have executed over 3 s late, and the one that kept running has no alarm", seed)
		}
	}
	require.KnownIssue(t, violation)
}
