package engine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// No two orders share their other member. On the slow path only one round trip fits into the window.
func TestPausedMemberOfALargeTowerExecutesAllOrders(t *testing.T) {
	t.Parallel()
	for _, hopDelay := range []time.Duration{30 * time.Millisecond, 140 * time.Millisecond} {
		require.Zero(t, countMissedAfterLargeTowerPause(t, hopDelay), "missed executions with hopDelay %v", hopDelay)
	}
}

// countMissedAfterLargeTowerPause resumes a tower 0.5 s before 16 orders of one station. Each hop then takes hopDelay more.
func countMissedAfterLargeTowerPause(t *testing.T, hopDelay time.Duration) (missedCount int) {
	f := startFleetFrom(t, "stations: 42, towers: 2", fixThreshold(1))
	f.advance(10 * time.Second)
	tower := f.world.Towers[0].Stations
	var trials []towerTrial
	for index := range 16 {
		trials = append(trials, f.openOrder(fmt.Sprint("close Q", index), 50*time.Second, tower[2], f.world.Towers[1].Stations[2+index]))
	}
	f.advanceToDeadline(trials[0].id, -5500*time.Millisecond)
	f.hooks.OnSend = func(time.Duration, sim.Datagram) sim.Verdict { return sim.Verdict{Delay: hopDelay} }
	f.pauseMachines(rand.New(rand.NewPCG(1, 0)), 5*time.Second, tower...)
	f.advance(20 * time.Second)
	for _, trial := range trials {
		f.requireInsideWindow(trial)
		missedCount += len(trial.members) - len(f.executeTimes[trial.id])
	}
	return missedCount
}
