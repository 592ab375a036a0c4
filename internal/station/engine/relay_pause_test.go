package engine_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// No member of another tower answers, so each report of the relay's pause starts a wait for the age.
func TestRandomRepeatedRelayPausesHoldExecuteForOneSecond(t *testing.T) {
	runSeeds(t, multiTowerFleets[:1], func(f *testFleet, random *rand.Rand) {
		trial := f.openAcrossTowers(random, false)
		f.advanceToDeadline(trial.id, -5*time.Second)
		isMember := func(station int) bool { return station == trial.relay || slices.Contains(trial.members, station) }
		others := slices.DeleteFunc(listIndexes(len(f.world.Stations)), isMember)
		f.scheduleTraffic(7*time.Second, 200*time.Millisecond, others[len(others)-1], others[0])
		f.cutTower(trial.members[len(trial.local):])
		f.advanceToDeadline(trial.id, -1300*time.Millisecond)
		f.PauseMachine(trial.relay, 600*time.Millisecond)
		f.advanceToDeadline(trial.id, -100*time.Millisecond)
		f.PauseMachine(trial.relay, 900*time.Millisecond)
		f.advanceToDeadline(trial.id, 1100*time.Millisecond)
		f.requireExecuted(trial.id, trial.local...)
	})
}

// pauseDuringLongCheck pauses stations after a timely execution that no other tower can verify yet, and returns the members' missed events.
func (f *testFleet) pauseDuringLongCheck(random *rand.Rand, trial towerTrial, stations ...int) (missedCount int) {
	f.advanceToDeadline(trial.id, -2*time.Second)
	f.cutTower(trial.tower)
	f.advanceToDeadline(trial.id, drawDuration(random, 25*time.Second, 50*time.Second))
	f.pauseMachines(random, 5*time.Second, stations...)
	f.advance(10 * time.Second)
	f.hooks.OnSend = nil
	f.advance(2 * time.Minute)
	for _, member := range trial.members {
		missedCount += f.countEvents(member, trial.id, decision.EventMissed)
	}
	return missedCount
}

func TestRandomPauseLongAfterUnverifiedExecutionIsNotMissed(t *testing.T) {
	runSeeds(t, multiTowerFleets[:1], func(f *testFleet, random *rand.Rand) {
		trial := f.openAcrossTowers(random, false)
		require.Zero(f.t, f.pauseDuringLongCheck(random, trial, trial.local[0]), "missed events")
	})
}

// The tower is cut off, so it cannot tell this pause from one before the execution, after which it has switched late.
func TestTowerPauseAfterUnverifiedExecutionRaisesAlarm(t *testing.T) {
	f, random := startFleetFrom(t, multiTowerFleets[0], fixThreshold(1)), rand.New(rand.NewPCG(1, 0))
	trial := f.openAcrossTowers(random, false)
	f.pauseDuringLongCheck(random, trial, trial.tower...)
	f.requireAlarmAtAllMembers(trial)
}
