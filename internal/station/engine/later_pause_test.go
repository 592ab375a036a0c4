package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

// pauseSecondTower pauses it for 5 s, and then corrects its wall clocks.
func (f *testFleet) pauseSecondTower() {
	for _, station := range f.world.Towers[1].Stations {
		f.PauseMachine(station, 5*time.Second)
	}
	f.advance(5 * time.Second)
	f.stepClocks(5*time.Second, f.world.Towers[1].Stations...)
}

// One exchange for each pair across the cut would still be running at the pause.
func TestPauseAfterACutOfManyOrdersRaisesNoTimeAlarm(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, orderCount := range []int{1, 20, 40} {
		t.Run(fmt.Sprint("orders=", orderCount), func(t *testing.T) { runPauseAfterTowerCut(t, orderCount) })
	}
}

func runPauseAfterTowerCut(t *testing.T, orderCount int) {
	t.Parallel()
	f := startFleetFrom(t, "stations: 16, towers: 2", fixThreshold(1))
	f.advance(10 * time.Second)
	_, members := f.splitByRole()
	var trials []towerTrial
	for index := range orderCount {
		first := index % len(members)
		trials = append(trials, f.openOrder(fmt.Sprint("close Q", index), 50*time.Second-time.Duration(index)*50*time.Millisecond, slices.Concat(members[first:], members[:first])...))
		f.advance(100 * time.Millisecond)
	}
	f.advanceToDeadline(trials[0].id, -500*time.Millisecond)
	f.cutTower(f.world.Towers[1].Stations)
	f.advance(6500 * time.Millisecond)
	f.hooks.OnSend = nil
	f.advance(12 * time.Second)
	f.pauseSecondTower()
	f.advance(time.Minute)
	alarmedCount := 0
	for _, trial := range trials {
		f.requireExecuted(trial.id, members...)
		alarmedCount += min(f.countTimeAlarms(members[0], trial.id), 1)
	}
	require.Zero(t, alarmedCount, "orders with a time alarm")
}
