package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// openWithoutRelays opens an order of two members of the first tower and one of the second, which is the last member.
func openWithoutRelays(t *testing.T) (*testFleet, towerTrial) {
	f := startFleetFrom(t, "stations: 6, towers: 2", fixThreshold(1))
	f.advance(10 * time.Second)
	_, others := f.splitByRole()
	local := slices.DeleteFunc(slices.Clone(others), func(station int) bool { return slices.Contains(f.world.Towers[1].Stations, station) })
	remote := slices.DeleteFunc(others, func(station int) bool { return slices.Contains(local, station) })
	return f, f.openOrder("close Q1", 50*time.Second, local[0], local[1], remote[0])
}

// pauseSecondTower pauses it for 5 s, and then corrects its wall clocks.
func (f *testFleet) pauseSecondTower() {
	for _, station := range f.world.Towers[1].Stations {
		f.PauseMachine(station, 5*time.Second)
	}
	f.advance(5 * time.Second)
	f.stepClocks(5*time.Second, f.world.Towers[1].Stations...)
}

func TestRestartWithSavedResultsIgnoresALaterPauseOfAnotherTower(t *testing.T) {
	t.Parallel()
	f, trial := openWithoutRelays(t)
	f.advanceToDeadline(trial.id, 900*time.Millisecond)
	f.Kill(trial.members[0], time.Minute, scenario.DiskKeep)
	f.advance(30 * time.Second)
	f.pauseSecondTower()
	f.advance(2 * time.Minute)
	f.requireExecuted(trial.id, trial.members...)
	f.requireNoTimeAlarm(trial)
}

func TestDrainWaitsForTheAnswersOfUnverifiedTimerMembers(t *testing.T) {
	t.Parallel()
	f, trial := openWithoutRelays(t)
	drained := trial.members[0]
	f.advanceToDeadline(trial.id, -500*time.Millisecond)
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDrain, For: time.Hour}, drained)
	f.cutTower([]int{drained})
	f.advance(4500 * time.Millisecond)
	f.hooks.OnSend = nil
	f.advance(time.Minute)
	record, _ := f.ReadRecord(drained, trial.id)
	require.Equal(t, len(trial.members), f.countResults(drained, trial.id), "saved results")
	require.Zero(t, record.UnverifiedTimerMembers, "UnheardMembers at the exit")
}

// One exchange for each pair across the cut would still be running at the pause.
func TestPauseAfterACutOfManyOrdersRaisesNoTimeAlarm(t *testing.T) {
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

// The cut-off member compares its timers only after the pause, which the other members' relay has shared.
func TestPauseBeforeACutOffMemberComparesRaisesNoTimeAlarm(t *testing.T) {
	t.Parallel()
	f, trial := openWithoutRelays(t)
	f.advanceToDeadline(trial.id, -500*time.Millisecond)
	f.cutTower(trial.members[:1])
	f.advance(5 * time.Second)
	f.hooks.OnSend = nil
	remote := trial.members[2]
	for timeoutAt := f.Now() + time.Minute; f.countResults(remote, trial.id) < len(trial.members); f.advance(5 * time.Millisecond) {
		require.False(t, f.Now() > timeoutAt, "the wait for the results has timed out")
	}
	f.cutTower(trial.members[:1])
	f.advance(20 * time.Second)
	record, _ := f.ReadRecord(remote, trial.id)
	require.True(t, record.Finished, "the record is finished before the pause")
	f.pauseSecondTower()
	f.advance(10 * time.Second)
	f.hooks.OnSend = nil
	f.advance(2 * time.Minute)
	f.requireInsideWindow(trial)
	f.requireNoTimeAlarm(trial)
}
