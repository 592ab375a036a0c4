package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// Two to five cuts, pauses, restarts and reboots hit single members or whole towers around three executions.
func TestRandomSequenceOfClockFaultsLeavesNoSilentOrUnfinishedCheck(t *testing.T) {
	// In these seeds a member compares its timers before its result arrives.
	regressionSeeds := []int{356, 855}
	runFewSeeds(t, []string{"stations: 9, towers: 3", "stations: 12, towers: 2"}, func(f *testFleet, random *rand.Rand) {
		f.advance(drawDuration(random, 8*time.Second, 15*time.Second))
		trials := make([]towerTrial, 3)
		for index := range trials {
			members := random.Perm(len(f.world.Stations))[:2+random.IntN(4)]
			request := f.buildRequest(members...)
			request.Action, request.Deadline, request.RideThrough = fmt.Sprint("q", index), time.Duration(50+index)*time.Second, 30*time.Second
			trials[index] = towerTrial{executeAt: f.Now() + request.Deadline, members: members}
			trials[index].id = f.open(members[0], request)
		}
		f.advance(6 * time.Second)
		for index, trial := range trials {
			record, _ := f.ReadRecord(trial.members[0], trial.id)
			trials[index].executeAt -= record.GetLead()
		}
		f.advance(max(trials[0].executeAt-f.Now()-drawDuration(random, 0, drawChoice(random, 3*time.Second, 14*time.Second)), 1))
		paused := f.applyRandomClockFaults(random, trials[0].members)
		f.hooks.OnSend = nil
		f.advance(150 * time.Second)
		for _, trial := range trials {
			for _, at := range f.executeTimes[trial.id] {
				require.GreaterOrEqual(f.t, at, trial.executeAt-2*maxClockError, "time of an execution")
			}
			isCompleted := true
			for _, member := range trial.members {
				record, _ := f.ReadRecord(member, trial.id)
				require.Zero(f.t, record.UnverifiedTimerMembers, "UnverifiedTimerMembers at station %d", member)
				isCompleted = isCompleted && record.Confirmation == decision.ConfirmationCompleted
			}
			// The pauses of all members can cancel each other, which is a documented limit.
			if isCompleted && slices.ContainsFunc(trial.members, func(member int) bool { return !slices.Contains(paused, member) }) {
				f.requireAlarmIfOutsideWindow(trial)
			}
		}
	}, regressionSeeds...)
}

// applyRandomClockFaults returns the stations that it has paused.
func (f *testFleet) applyRandomClockFaults(random *rand.Rand, members []int) (paused []int) {
	const downtime = 500 * time.Millisecond
	for range 2 + random.IntN(4) {
		var stations []int
		if random.IntN(4) < 2 {
			stations = []int{drawChoice(random, members...)}
		} else {
			stations = drawChoice(random, f.world.Towers...).Stations
		}
		switch kind := drawChoice(random, "cut", "cut", "heal", "pause", "pause", "restart", "reboot"); kind {
		case "cut":
			f.cutTower(stations)
		case "heal":
			f.hooks.OnSend = nil
		case "pause":
			f.pauseMachines(random, drawDuration(random, 3*time.Second, 7*time.Second), stations...)
			paused = append(paused, stations...)
		default:
			for _, station := range stations {
				if kind == "reboot" {
					f.RebootMachine(station, downtime)
				} else {
					f.Kill(station, downtime, scenario.DiskKeep)
				}
			}
			f.advance(downtime + 100*time.Millisecond)
		}
		f.advance(drawDuration(random, time.Millisecond, drawChoice(random, 2*time.Second, 12*time.Second)))
	}
	return paused
}
