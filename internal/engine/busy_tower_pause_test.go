package engine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

// countLateExecutionsAfterTowerPause pauses a tower across the windows of decisionCount decisions, which are opened within 2.4 s.
func countLateExecutionsAfterTowerPause(t *testing.T, decisionCount int) (lateCount int) {
	f := startScenario(t, fmt.Sprintf("seed: %d\nfleet: {stations: 20, towers: 4}\nnetwork: {loss: 0}", decisionCount), fixThreshold(1))
	f.advance(15 * time.Second)
	tower := f.world.Towers[3].Stations
	var trials []towerTrial
	for index := range decisionCount {
		remote := []int{f.world.Towers[index%3].Stations[index%4], f.world.Towers[(index+1)%3].Stations[1]}
		request := f.buildRequest(append(remote, tower[1:]...)...)
		request.Action, request.Deadline = fmt.Sprint("close Q", index), 40*time.Second
		executeAt := f.Now() + request.Deadline
		id, err := f.tryOpen(remote[0], request)
		require.NoError(t, err)
		trials = append(trials, towerTrial{id: id, executeAt: executeAt})
		f.advance(2400 * time.Millisecond / time.Duration(decisionCount))
	}
	f.advance(trials[0].executeAt - f.Now() - 500*time.Millisecond)
	f.pauseMachines(rand.New(rand.NewPCG(1, 0)), 5500*time.Millisecond, tower...)
	f.advance(20 * time.Second)
	for _, trial := range trials {
		require.Equal(t, "both remote members have executed", len(f.executeTimes[trial.id]) >= 2, true)
		for _, executedAt := range f.executeTimes[trial.id] {
			if executedAt > trial.executeAt+decision.ExecuteWindow+maxClockError {
				lateCount++
			}
		}
	}
	return lateCount
}

// Each decision asks for its age after the pause, which is more than the budget for control messages allows.
func TestPausedTowerWithManyDecisionsDoesNotExecuteLate(t *testing.T) {
	for _, decisionCount := range []int{30, 80} {
		require.Equal(t, fmt.Sprintf("late executions of %d decisions", decisionCount), countLateExecutionsAfterTowerPause(t, decisionCount), 0)
	}
}
