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
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

func (f *testFleet) rebootMachines(downtime time.Duration, stations ...int) {
	for _, station := range stations {
		f.RebootMachine(station, downtime)
	}
	f.advance(downtime + 2*time.Second)
}

// restartKind is a reboot of the machine, or a restart of the process alone.
type restartKind struct {
	restartStation  func(f *testFleet, station int, downtime time.Duration)
	restartStations func(f *testFleet, downtime time.Duration, stations ...int)
}

func runEachRestartKind(t *testing.T, run func(*testing.T, restartKind)) {
	killProcess := func(f *testFleet, station int, downtime time.Duration) { f.Kill(station, downtime, scenario.DiskKeep) }
	t.Run("reboot", func(t *testing.T) { run(t, restartKind{(*testFleet).RebootMachine, (*testFleet).rebootMachines}) })
	t.Run("process", func(t *testing.T) { run(t, restartKind{killProcess, (*testFleet).restartStations}) })
}

func (f *testFleet) stepClocks(offset time.Duration, stations ...int) {
	for _, station := range stations {
		f.stepClock(station, offset)
	}
}

func (f *testFleet) countTimeAlarms(member int, id decision.ID) int {
	return f.countEvents(member, id, decision.EventMissed) + f.countEvents(member, id, decision.EventTimeUnverified)
}

func (f *testFleet) requireNoTimeAlarm(trial towerTrial) {
	f.t.Helper()
	for _, member := range trial.members {
		require.Zero(f.t, f.countTimeAlarms(member, trial.id), fmt.Sprint("missed and time_unverified events at station ", member))
	}
}

func (f *testFleet) requireAlarmIfOutsideWindow(trial towerTrial) {
	f.t.Helper()
	for _, at := range f.executeTimes[trial.id] {
		delay := at - trial.executeAt
		for _, member := range trial.members {
			if (delay < -2*maxClockError || delay > decision.ExecuteWindow+2*maxClockError) && f.countTimeAlarms(member, trial.id) == 0 {
				f.t.Fatalf("an execution was %v after execute_at, and station %d has no alarm", delay, member)
			}
		}
	}
}

func TestRandomTowerRestartInsideWindowExecutes(t *testing.T) {
	runSeeds(t, multiTowerFleets, func(f *testFleet, random *rand.Rand) {
		const downtime = 3 * time.Second
		trial := f.openAcrossTowers(random, true)
		f.advanceToDeadline(trial.id, drawDuration(random, -time.Second, decision.ExecuteWindow-100*time.Millisecond)-downtime)
		if random.IntN(2) == 0 {
			f.cutTower(trial.tower)
		}
		f.restartStations(downtime, trial.tower...)
		f.advance(5 * time.Second)
		f.hooks.OnSend = nil
		f.advance(time.Minute)
		f.requireExecuted(trial.id, trial.members...)
		f.requireInsideWindow(trial)
		f.requireNoTimeAlarm(trial)
	})
}

func TestRandomRestartAfterTimelyExecutionRaisesNoTimeAlarm(t *testing.T) {
	runSeeds(t, multiTowerFleets, func(f *testFleet, random *rand.Rand) {
		trial := f.openAcrossTowers(random, true)
		f.advanceToDeadline(trial.id, -2*time.Second)
		f.cutTower(drawChoice(random, trial.local[:1], trial.tower, nil))
		f.advanceToDeadline(trial.id, drawDuration(random, 100*time.Millisecond, drawChoice(random, 2*time.Second, 20*time.Second)))
		f.restartStations(time.Second, drawChoice(random, trial.local[:1], trial.tower, listIndexes(len(f.world.Stations)))...)
		f.hooks.OnSend = nil
		f.advance(2 * time.Minute)
		f.requireNoTimeAlarm(trial)
		for _, member := range trial.members {
			record, _ := f.ReadRecord(member, trial.id)
			require.False(f.t, record.IsTimeUnverified, "IsTimeUnverified")
			f.requireConfirmation(member, trial.id, decision.ConfirmationCompleted)
		}
	})
}

func TestRandomRebootWithWrongClocksNeverExecutesOutsideWindow(t *testing.T) {
	runSeeds(t, multiTowerFleets, func(f *testFleet, random *rand.Rand) {
		trial := f.openAcrossTowers(random, true)
		f.advanceToDeadline(trial.id, -drawDuration(random, 8*time.Second, 25*time.Second))
		f.stepClocks(drawChoice[time.Duration](random, 1, -1)*drawChoice(random, 0, time.Second, 3*time.Second, 5*time.Second), trial.tower...)
		rebooted, fault := trial.tower, drawChoice(random, "none", "cut", "slow uplink", "slow downlink", "all reboot")
		switch fault {
		case "cut":
			f.cutTower(trial.tower)
		case "slow uplink", "slow downlink":
			f.hooks.OnSend = func(_ time.Duration, datagram sim.Datagram) (verdict sim.Verdict) {
				if isLeaving := slices.Contains(trial.tower, datagram.From); isLeaving != slices.Contains(trial.tower, datagram.To) && isLeaving == (fault == "slow uplink") {
					verdict.Delay = 2500 * time.Millisecond
				}
				return verdict
			}
		case "all reboot":
			rebooted = listIndexes(len(f.world.Stations))
		}
		f.rebootMachines(time.Second, rebooted...)
		f.advanceToDeadline(trial.id, 20*time.Second)
		if f.requireInsideWindow(trial); fault == "none" {
			f.requireExecuted(trial.id, trial.members...)
		}
	})
}

func TestRandomRebootOfWholeGroupExecutesByOtherStationsTime(t *testing.T) {
	runSeeds(t, multiTowerFleets, func(f *testFleet, random *rand.Rand) {
		trial := f.openAcrossTowers(random, true)
		f.advanceToDeadline(trial.id, -drawDuration(random, 10*time.Second, 25*time.Second))
		f.rebootMachines(time.Second, trial.members...)
		f.advanceToDeadline(trial.id, 30*time.Second)
		f.requireExecuted(trial.id, trial.members...)
		f.requireInsideWindow(trial)
		f.requireNoTimeAlarm(trial)
	})
}

func TestRandomRestartAfterLateExecutionKeepsAlarm(t *testing.T) {
	runSeeds(t, multiTowerFleets, func(f *testFleet, random *rand.Rand) {
		const pause = 6 * time.Second
		trial := f.openAcrossTowers(random, true)
		paused := drawChoice(random, trial.local[:1], trial.tower)
		f.advanceToDeadline(trial.id, -drawDuration(random, time.Millisecond, drawChoice(random, 500*time.Millisecond, 5*time.Second)))
		f.cutTower(paused)
		f.pauseMachines(random, pause, paused...)
		f.advanceToDeadline(trial.id, pause+drawDuration(random, 100*time.Millisecond, 3*time.Second))
		restart := drawChoice(random, f.restartStations, f.rebootMachines)
		restart(time.Second, drawChoice(random, trial.local[:1], trial.tower, f.world.Towers[1].Stations, listIndexes(len(f.world.Stations)))...)
		f.hooks.OnSend = nil
		f.advance(3 * time.Minute)
		f.requireAlarmIfOutsideWindow(trial)
	})
}

func TestFastOscillatorExecutesOnTimeAfterAnHour(t *testing.T) {
	for rideThrough, gainPerSecond := range map[time.Duration]time.Duration{0: 400 * time.Microsecond, 15 * time.Minute: 100 * time.Microsecond} {
		f, members := startFleet(t, 4, nil), listIndexes(3)
		request := f.buildRequest(members...)
		request.Deadline, request.RideThrough = 59*time.Minute, rideThrough
		executeAt := f.Now() + request.Deadline
		id := f.open(0, request)
		for f.Now() < executeAt+5*time.Second {
			f.advance(time.Second)
			f.AdvanceOscillator(1, gainPerSecond)
		}
		f.requireExecuted(id, members...)
		if lead := executeAt - slices.Min(f.executeTimes[id]); lead > 20*time.Millisecond {
			t.Errorf("with ride_through %v, an execution was %v early", request.RideThrough, lead)
		}
	}
}

// The new process corrects its timers before it learns of the execution, which ran by the saved ones.
func TestRandomRestartInsideApparentWindowKeepsAlarm(t *testing.T) {
	runSeeds(t, multiTowerFleets, func(f *testFleet, random *rand.Rand) {
		const pause = 6 * time.Second
		trial := f.openAcrossTowers(random, false)
		paused := trial.local[0]
		f.advanceToDeadline(trial.id, -200*time.Millisecond)
		f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDiskFull, For: pause + 500*time.Millisecond}, paused)
		f.cutTower(trial.local[:1])
		f.pauseMachines(random, pause, paused)
		f.advance(210 * time.Millisecond)
		f.Kill(paused, drawDuration(random, 300*time.Millisecond, time.Second), scenario.DiskKeep)
		f.advance(time.Millisecond)
		f.hangController(paused) // Its result comes only after the age.
		// With a rising delay no later answer moves the timers again.
		killedAt := f.Now()
		f.hooks.OnSend = func(now time.Duration, _ sim.Datagram) sim.Verdict {
			return sim.Verdict{Delay: min((now-killedAt)/20, 100*time.Millisecond)}
		}
		f.advance(5 * time.Second)
		require.NoError(f.t, f.reportResult(paused, trial.id, decision.ResultSwitched))
		f.advance(2 * time.Minute)
		f.requireAlarmIfOutsideWindow(trial)
	})
}

// One host has both relays and all members but one.
func TestRandomPauseOfSeveralTowersKeepsAlarm(t *testing.T) {
	runSeeds(t, multiTowerFleets[:1], func(f *testFleet, random *rand.Rand) {
		trial := f.openAcrossTowers(random, false)
		running := trial.local[0]
		f.advanceToDeadline(trial.id, -2*time.Second)
		f.cutTower([]int{running})
		f.pauseMachines(random, 4*time.Second, slices.Delete(listIndexes(len(f.world.Stations)), running, running+1)...)
		f.advance(drawDuration(random, 5*time.Second, drawChoice(random, 12*time.Second, time.Minute)))
		f.hooks.OnSend = nil
		f.advance(2 * time.Minute)
		f.requireAlarmIfOutsideWindow(trial)
	})
}
