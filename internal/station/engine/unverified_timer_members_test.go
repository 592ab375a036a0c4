package engine_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// One host has both relays and all members but one. Some of its stations restart before or just after the cut ends.
func TestRandomRestartAfterPauseOfSeveralTowersKeepsAlarm(t *testing.T) {
	runSeeds(t, multiTowerFleets[:1], func(f *testFleet, random *rand.Rand) {
		trial := f.openAcrossTowers(random, false)
		running := trial.local[0]
		relays, _ := f.splitByRole()
		paused := slices.Delete(listIndexes(len(f.world.Stations)), running, running+1)
		f.advanceToDeadline(trial.id, -2*time.Second)
		f.cutTower([]int{running})
		f.pauseMachines(random, 4*time.Second, paused...)
		f.advance(drawChoice(random, 20*time.Second, drawDuration(random, 3*time.Second, 20*time.Second)))
		if random.IntN(3) == 0 {
			f.hooks.OnSend = nil
			f.advance(drawDuration(random, 0, 3*time.Second))
		}
		f.restartStations(time.Second, drawChoice(random, paused, paused, relays, []int{trial.relay})...)
		f.hooks.OnSend = nil
		f.advance(2 * time.Minute)
		f.requireAlarmIfOutsideWindow(trial)
		for _, member := range trial.members {
			require.False(f.t, slices.Contains(toIndexes(f.getView(member, trial.id).MissedBy), running), "the timely member is in missed_by")
		}
	})
}

func TestRandomLateResultAfterTimelyExecutionRaisesNoTimeAlarm(t *testing.T) {
	runSeeds(t, multiTowerFleets, func(f *testFleet, random *rand.Rand) {
		trial := f.openAcrossTowers(random, false)
		late, other := trial.local[0], trial.local[1]
		f.advanceToDeadline(trial.id, -10*time.Millisecond)
		f.hangController(late)
		f.advanceToDeadline(trial.id, drawDuration(random, 30*time.Second, time.Minute))
		switch drawChoice(random, "restart", "reboot", "pause") {
		case "restart":
			f.restartStations(time.Second, drawChoice(random, trial.members, trial.tower)...)
		case "reboot":
			f.rebootMachines(time.Second, drawChoice(random, trial.members, trial.tower)...)
		case "pause":
			f.pauseMachines(random, 5*time.Second, other)
		}
		f.advance(20 * time.Second)
		require.NoError(f.t, f.reportResult(late, trial.id, decision.ResultSwitched))
		f.advance(2 * time.Minute)
		f.requireNoTimeAlarm(trial)
		for _, member := range trial.members {
			record, _ := f.ReadRecord(member, trial.id)
			require.True(f.t, record.Finished, "the record is finished")
		}
	})
}
