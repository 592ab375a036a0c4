package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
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
