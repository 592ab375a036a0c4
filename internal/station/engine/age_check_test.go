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
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

var multiTowerFleets = []string{"stations: 16, towers: 2", "stations: 24, towers: 3"}

// towerTrial is a decision with GO whose members are in two towers. The fault is in the first tower.
type towerTrial struct {
	id                    decision.ID
	executeAt             time.Duration
	relay                 int
	tower, local, members []int
}

func (f *testFleet) openAcrossTowers(random *rand.Rand, mayIncludeRelay bool) (trial towerTrial) {
	f.advance(drawDuration(random, 5*time.Second, 15*time.Second))
	relays, _ := f.splitByRole()
	trial.tower = f.world.Towers[0].Stations
	trial.relay = trial.tower[slices.IndexFunc(trial.tower, func(station int) bool { return slices.Contains(relays, station) })]
	for _, index := range random.Perm(len(trial.tower)) {
		if station := trial.tower[index]; len(trial.local) < 2 && (mayIncludeRelay || station != trial.relay) {
			trial.local = append(trial.local, station)
		}
	}
	trial.members = slices.Concat(trial.local, f.world.Towers[1].Stations[:1+random.IntN(3)])
	request := f.buildRequest(trial.members...)
	request.Deadline, request.RideThrough = 50*time.Second, 35*time.Second
	trial.executeAt = f.Now() + request.Deadline
	trial.id = f.open(drawChoice(random, trial.members...), request)
	trial.executeAt -= f.waitForLead(trial.id)
	return trial
}

func (f *testFleet) pauseMachines(random *rand.Rand, pause time.Duration, stations ...int) {
	for _, station := range stations {
		f.PauseMachine(station, pause)
	}
	if f.advance(pause); random.IntN(2) == 0 {
		for _, station := range stations {
			f.stepClock(station, pause)
		}
	}
}

func (f *testFleet) requireInsideWindow(trial towerTrial) {
	f.t.Helper()
	for _, at := range f.executeTimes[trial.id] {
		if delay := at - trial.executeAt; delay < -2*maxClockError || delay > decision.ExecuteWindow+maxClockError {
			f.t.Fatalf("an execution was %v after execute_at", delay)
		}
	}
}

func (f *testFleet) requireAlarmAtAllMembers(trial towerTrial) {
	f.t.Helper()
	for _, member := range trial.members {
		if f.countEvents(member, trial.id, decision.EventMissed) == 0 {
			f.t.Fatalf("station %d has no missed event; execute_at was %v, and the executions %v", member, trial.executeAt, f.executeTimes[trial.id])
		}
	}
}

func TestRandomPauseWithRelayExecutesOnTime(t *testing.T) {
	runSeeds(t, multiTowerFleets, func(f *testFleet, random *rand.Rand) {
		trial := f.openAcrossTowers(random, true)
		pause := drawDuration(random, 3*time.Second, 12*time.Second)
		f.advanceToDeadline(trial.id, -pause-drawDuration(random, 6*time.Second, 18*time.Second))
		f.pauseMachines(random, pause, drawChoice(random, trial.tower, slices.Compact([]int{trial.relay, trial.local[0]}))...)
		f.advanceToDeadline(trial.id, 40*time.Second)
		f.requireInsideWindow(trial)
		f.requireExecuted(trial.id, trial.members...)
	})
}

func TestRandomTowerPauseAcrossWindowRaisesAlarm(t *testing.T) {
	runSeeds(t, multiTowerFleets, func(f *testFleet, random *rand.Rand) {
		trial := f.openAcrossTowers(random, true)
		lead := drawDuration(random, time.Millisecond, 5*time.Second)
		f.advanceToDeadline(trial.id, -lead)
		f.cutTower(trial.tower)
		f.pauseMachines(random, 10*time.Second, trial.tower...)
		f.advance(drawChoice(random, 0, lead) + drawDuration(random, 0, drawChoice(random, 1, 30*time.Second)))
		f.hooks.OnSend = nil
		f.advance(3 * time.Minute)
		f.requireAlarmAtAllMembers(trial)
	})
}

// The outage outlasts the lifetime of the other tower's clock samples.
func TestRandomTowerPauseDuringOutageIsNeverSilent(t *testing.T) {
	runSeeds(t, multiTowerFleets, func(f *testFleet, random *rand.Rand) {
		trial := f.openAcrossTowers(random, true)
		f.advanceToDeadline(trial.id, -33*time.Second)
		f.cutTower(trial.tower)
		f.pauseMachines(random, 5*time.Second, trial.tower...)
		f.advanceToDeadline(trial.id, drawDuration(random, 3*time.Second, 20*time.Second))
		f.hooks.OnSend = nil
		f.advance(3 * time.Minute)
		f.requireAlarmAtAllMembers(trial)
	})
}

func TestRandomTowerRestartWithWrongClocksExecutesOnTimeOrNever(t *testing.T) {
	runEachRestartKind(t, func(t *testing.T, kind restartKind) {
		runSeeds(t, multiTowerFleets, func(f *testFleet, random *rand.Rand) {
			trial := f.openAcrossTowers(random, true)
			f.advanceToDeadline(trial.id, -drawDuration(random, 18*time.Second, 25*time.Second))
			offset := drawChoice[time.Duration](random, 1, -1) * drawDuration(random, 3*time.Second, 8*time.Second)
			for _, station := range trial.tower {
				f.stepClock(station, offset)
			}
			kind.restartStations(f, time.Second, trial.tower...)
			f.advanceToDeadline(trial.id, 40*time.Second)
			f.requireInsideWindow(trial)
			// A member with samples of both towers may have its clock confirmed only after the window.
			f.requireExecuted(trial.id, slices.DeleteFunc(trial.members, func(member int) bool {
				return slices.Contains(trial.local, member) && f.countEvents(member, trial.id, decision.EventExecute) == 0
			})...)
		}, 104, 153)
	})
}

func TestMachinePausedWithDeadRelayNeverExecutesLate(t *testing.T) {
	testutil.SkipIfShort(t)
	for seed := range uint64(10) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f, random := startFleetFrom(t, multiTowerFleets[0], fixThreshold(1)), rand.New(rand.NewPCG(seed, 0))
			trial := f.openAcrossTowers(random, false)
			f.advanceToDeadline(trial.id, -drawDuration(random, 12*time.Second, 25*time.Second))
			f.Kill(trial.relay, time.Hour, scenario.DiskKeep)
			f.pauseMachines(random, 5*time.Second, trial.local[0])
			f.advanceToDeadline(trial.id, time.Minute)
			f.requireInsideWindow(trial)
			if len(f.executeTimes[trial.id]) < len(trial.members) {
				f.requireAlarmAtAllMembers(trial)
			}
		})
	}
}

// cutTower drops the datagrams between tower and the other stations.
func (f *testFleet) cutTower(tower []int) {
	f.dropDatagrams(func(datagram sim.Datagram) bool {
		return slices.Contains(tower, datagram.From) != slices.Contains(tower, datagram.To)
	})
}

// The outage ends while the decision is live, so clock samples can correct the timers before any age arrives.
func TestRandomTowerPauseProvenAfterExecutionRaisesAlarm(t *testing.T) {
	runSeeds(t, []string{"stations: 9, towers: 3", "stations: 9, towers: 3, centres: 2"}, func(f *testFleet, random *rand.Rand) {
		trial := f.openAcrossTowers(random, true)
		f.advanceToDeadline(trial.id, -3*time.Second)
		f.cutTower(trial.tower)
		f.pauseMachines(random, 5*time.Second, trial.tower...)
		f.advanceToDeadline(trial.id, drawDuration(random, 6*time.Second, 10*time.Second))
		f.hooks.OnSend = nil
		f.advance(3 * time.Minute)
		for _, member := range trial.local {
			require.Equal(f.t, decision.ExecutionMissed, f.getView(member, trial.id).Execution, "execution")
		}
	})
}

// Age requests wait at the relay during the outage, so the first answers are too imprecise to show the error.
func TestRandomTowerRestartDuringOutageNeverExecutesEarly(t *testing.T) {
	runEachRestartKind(t, func(t *testing.T, kind restartKind) {
		runSeeds(t, multiTowerFleets, func(f *testFleet, random *rand.Rand) {
			trial := f.openAcrossTowers(random, true)
			f.advanceToDeadline(trial.id, -25*time.Second)
			f.cutTower(trial.tower)
			offset := []time.Duration{1300 * time.Millisecond, 2 * time.Second}[random.IntN(2)]
			for _, station := range trial.tower {
				f.stepClock(station, offset)
			}
			kind.restartStations(f, time.Second, trial.tower...)
			f.advance(drawDuration(random, time.Second, 5*time.Second))
			f.hooks.OnSend = nil
			f.advanceToDeadline(trial.id, 40*time.Second)
			f.requireInsideWindow(trial)
		})
	})
}

// By the tower's clocks the window is half over at the restart, and the other towers answer at once.
func TestRandomTowerRestartIntoItsApparentWindowNeverExecutesEarly(t *testing.T) {
	runEachRestartKind(t, func(t *testing.T, kind restartKind) {
		runSeeds(t, multiTowerFleets, func(f *testFleet, random *rand.Rand) {
			trial := f.openAcrossTowers(random, true)
			f.advanceToDeadline(trial.id, -drawDuration(random, 2500*time.Millisecond, 4*time.Second))
			for _, station := range trial.tower {
				f.stepClock(station, 3*time.Second)
			}
			kind.restartStations(f, time.Second, trial.tower...)
			f.advanceToDeadline(trial.id, 40*time.Second)
			f.requireInsideWindow(trial)
		})
	})
}

// The second restart discards the comparison of timers before any other tower has answered.
func TestRandomTowerThatRestartsAfterAnUnconfirmedExecutionRaisesAlarm(t *testing.T) {
	runEachRestartKind(t, func(t *testing.T, kind restartKind) {
		runSeeds(t, multiTowerFleets, func(f *testFleet, random *rand.Rand) {
			trial := f.openAcrossTowers(random, true)
			restartTower := func(offset time.Duration) {
				for _, station := range trial.tower {
					f.stepClock(station, offset)
				}
				kind.restartStations(f, time.Second, trial.tower...)
			}
			f.advanceToDeadline(trial.id, -15*time.Second)
			f.cutTower(trial.tower)
			offset := drawChoice(random, 5*time.Second, -5*time.Second)
			restartTower(offset)
			f.advanceToDeadline(trial.id, 10*time.Second)
			restartTower(-offset)
			f.hooks.OnSend = nil
			f.advance(3 * time.Minute)
			if slices.ContainsFunc(f.executeTimes[trial.id], func(at time.Duration) bool { return (at - trial.executeAt).Abs() > decision.ExecuteWindow }) {
				f.requireAlarmAtAllMembers(trial)
			}
		})
	})
}
