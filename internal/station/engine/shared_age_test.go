package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// Decisions are opened before and after a step of all clocks and a pause, so one answer is not true of all of them.
func TestRandomSharedAgeMovesNoOtherDecisionOutsideItsWindow(t *testing.T) {
	runSeeds(t, []string{"stations: 9, towers: 3"}, func(f *testFleet, random *rand.Rand) {
		f.advance(10 * time.Second)
		tower := f.world.Towers[0].Stations
		relays, _ := f.splitByRole()
		var trials []towerTrial
		openDecisions := func(count int) {
			for range count {
				members := append(slices.Clone(tower), drawChoice(random, f.world.Towers[1+random.IntN(2)].Stations...))
				request := f.buildRequest(members...)
				request.Action, request.Deadline, request.RideThrough = fmt.Sprint("close Q", len(trials)), 70*time.Second, 40*time.Second
				executeAt := f.Now() + request.Deadline
				if id, err := f.tryOpen(drawChoice(random, members...), request); err == nil {
					trials = append(trials, towerTrial{id: id, executeAt: executeAt, members: members})
				}
				f.advance(20 * time.Millisecond)
			}
		}
		openDecisions(8)
		f.advance(3 * time.Second)
		f.stepClocks(drawChoice(random, 0, 2*time.Second, -2*time.Second), listIndexes(len(f.world.Stations))...)
		f.advance(3 * time.Second)
		openDecisions(8)
		f.advance(2 * time.Second)
		relay := slices.DeleteFunc(slices.Clone(tower), func(station int) bool { return !slices.Contains(relays, station) })
		f.pauseMachines(random, drawDuration(random, 1500*time.Millisecond, 5*time.Second), drawChoice(random, tower, tower, relay, []int{drawChoice(random, tower...)})...)
		f.advance(time.Millisecond)
		openDecisions(4)
		f.advance(90 * time.Second)
		for index, trial := range trials {
			record, _ := f.ReadRecord(trial.members[len(tower)], trial.id)
			if len(f.executeTimes[trial.id]) > 0 && record.Confirmation != decision.ConfirmationCompleted {
				f.t.Fatalf("decision %d has the confirmation %q, expected completed; execute_at was %v, and the executions %v", index, record.Confirmation, trial.executeAt, f.executeTimes[trial.id])
			}
			trial.executeAt -= record.GetLead()
			f.requireInsideWindow(trial)
		}
	})
}

// The wall clocks then show less or more than the pause.
func TestRandomPauseAfterAStepOfAllClocksIsCorrectedOrRaisesAlarm(t *testing.T) {
	runSeeds(t, multiTowerFleets[:1], func(f *testFleet, random *rand.Rand) {
		trial := f.openAcrossTowers(random, true)
		f.advanceToDeadline(trial.id, -25*time.Second)
		f.stepClocks(drawChoice(random, 5*time.Second, -4*time.Second, -time.Minute), listIndexes(len(f.world.Stations))...)
		lead := drawChoice(random, 15*time.Second, 10*time.Millisecond)
		f.advanceToDeadline(trial.id, -lead)
		f.pauseMachines(random, 6*time.Second, trial.local[0])
		f.advance(time.Minute)
		if f.requireAlarmIfOutsideWindow(trial); lead > time.Second {
			f.requireInsideWindow(trial)
			f.requireExecuted(trial.id, trial.members...)
		}
	})
}

func (f *testFleet) openOrder(action string, deadline time.Duration, members ...int) towerTrial {
	request := f.buildRequest(members...)
	request.Action, request.Deadline, request.RideThrough = action, deadline, 25*time.Second
	executeAt := f.Now() + deadline
	return towerTrial{id: f.open(members[0], request), executeAt: executeAt, members: members}
}

func TestOrdersWithSilentMembersLeaveUrgentRequestsToOthers(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for variant := range 8 {
		silentTower, lead := 1+variant%2, time.Duration(5+variant/2)*500*time.Millisecond
		f := startFleetFrom(t, "stations: 15, towers: 3", fixThreshold(1))
		f.advance(10 * time.Second)
		tower, silent := f.world.Towers[0].Stations, f.world.Towers[silentTower].Stations
		_, others := f.splitByRole()
		local := slices.DeleteFunc(slices.Clone(others), func(station int) bool { return !slices.Contains(tower, station) })
		remote := others[slices.IndexFunc(others, func(station int) bool { return slices.Contains(f.world.Towers[1].Stations, station) })]
		if silentTower == 1 {
			silent = slices.DeleteFunc(others, func(station int) bool { return station == remote || !slices.Contains(silent, station) })
		}
		var trial towerTrial
		for index := range 80 {
			if index == 60 {
				trial = f.openOrder("close Q", 50*time.Second, append(slices.Clone(local), remote)...)
			}
			f.openOrder(fmt.Sprint("close Q", index), 49*time.Second, append(slices.Clone(local), silent[index%len(silent)])...)
		}
		f.advanceToDeadline(trial.id, -5*time.Second)
		var resumeAt time.Duration
		f.hooks.OnSend = func(now time.Duration, datagram sim.Datagram) sim.Verdict {
			return sim.Verdict{Drop: slices.Contains(silent, datagram.From) != slices.Contains(silent, datagram.To) || now < resumeAt && slices.Contains(tower, datagram.To), Delay: 100 * time.Millisecond}
		}
		f.advanceToDeadline(trial.id, -lead)
		resumeAt = f.Now() + 5500*time.Millisecond
		f.pauseMachines(rand.New(rand.NewPCG(1, 0)), 5500*time.Millisecond, tower...)
		f.advance(20 * time.Second)
		f.requireExecuted(trial.id, remote)
		f.requireInsideWindow(trial)
	}
}

// Only a decision's own answer says that the other member holds its result.
func TestRollbackInsideTheWindowOfManyOrdersRepeatsNoExecute(t *testing.T) {
	t.Parallel()
	saved := snapshots{}
	f := startFleet(t, 3, saved.restoreRecords)
	_, members := f.splitByRole()
	var trials []towerTrial
	for index := range 20 {
		trials = append(trials, f.openOrder(fmt.Sprint("close Q", index), 40*time.Second, members...))
	}
	f.advanceToDeadline(trials[0].id, -10*time.Millisecond)
	var records []decision.Record
	for _, trial := range trials {
		record, _ := f.ReadRecord(members[1], trial.id)
		records = append(records, record)
	}
	f.advanceToDeadline(trials[0].id, 700*time.Millisecond)
	saved[members[1]] = records
	f.restartStations(100*time.Millisecond, members[1])
	f.advance(10 * time.Second)
	for _, trial := range trials {
		require.Equal(t, decision.ConfirmationCompleted, f.getView(members[1], trial.id).Confirmation, "confirmation")
		if count := f.countEvents(members[1], trial.id, decision.EventExecute); count != 1 {
			t.Fatalf("decision %v has %d execute events, expected 1", trial.id, count)
		}
	}
}
