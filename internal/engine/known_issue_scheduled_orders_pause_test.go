package engine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

// After a pause, the age requests of decisions that execute much later compete with those of the decisions that are due.
func TestKnownIssuePausedTowerWithManyLaterOrdersExecutesLate(t *testing.T) {
	t.Parallel()
	const laterCount, dueCount = 200, 5
	f := startScenario(t, "seed: 2\nfleet: {stations: 20, towers: 4}\nnetwork: {loss: 0}", fixThreshold(1))
	f.advance(15 * time.Second)
	tower := f.world.Towers[3].Stations
	var trials []towerTrial
	for index := range laterCount + dueCount {
		remote := []int{f.world.Towers[index%3].Stations[index%4], f.world.Towers[(index+1)%3].Stations[1]}
		request := f.buildRequest(append(remote, tower[1:]...)...)
		request.Action, request.Deadline = fmt.Sprint("close Q", index), 30*time.Minute
		if index >= laterCount {
			request.Deadline = 40 * time.Second
		}
		executeAt := f.Now() + request.Deadline
		id, err := f.tryOpen(remote[0], request)
		require.NoError(t, err)
		if index >= laterCount {
			trials = append(trials, towerTrial{id: id, executeAt: executeAt})
		}
		f.advance(100 * time.Millisecond)
	}
	f.advance(trials[0].executeAt - f.Now() - 500*time.Millisecond)
	f.pauseMachines(rand.New(rand.NewPCG(1, 0)), 5500*time.Millisecond, tower...)
	f.advance(20 * time.Second)
	var violation error
	for _, trial := range trials {
		require.Equal(t, "both remote members have executed", len(f.executeTimes[trial.id]) >= 2, true)
		for _, executedAt := range f.executeTimes[trial.id] {
			if executedAt > trial.executeAt+decision.ExecuteWindow+maxClockError {
				violation = fmt.Errorf("decision %v executed %v after execute_at", trial.id, executedAt-trial.executeAt)
			}
		}
	}
	require.KnownIssue(t, violation)
}
