package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

const machinePause = 10 * time.Second

// runMachinePauses pauses a member with GO from lead before the deadline, and calls check 40 s after it.
// The member is cut off for outage after the pause.
func runMachinePauses(t *testing.T, lead, outage time.Duration, check func(f *testFleet, id decision.ID, members []int, paused int)) {
	for _, stationCount := range []int{2, 8} {
		for _, isRelay := range []bool{false, true} {
			for _, isWallCorrected := range []bool{false, true} {
				t.Run(fmt.Sprintf("stations=%d,relay=%t,corrected=%t", stationCount, isRelay, isWallCorrected), func(t *testing.T) {
					f := startFleet(t, stationCount, fixThreshold(1))
					relays, others := f.splitByRole()
					members, paused := listIndexes(stationCount), others[0]
					if isRelay {
						paused = relays[0]
					}
					request := f.buildRequest(members...)
					request.Deadline, request.RideThrough = 50*time.Second, 35*time.Second
					id := f.open(0, request)
					f.advanceToDeadline(id, -lead)
					f.PauseMachine(paused, machinePause)
					if outage > 0 {
						f.applyFault(scenario.FaultSpec{Kind: scenario.FaultStationOutage, For: machinePause + outage}, paused)
					}
					f.advance(machinePause)
					if isWallCorrected {
						f.stepClock(paused, machinePause)
					}
					f.advanceToDeadline(id, 40*time.Second)
					check(f, id, members, paused)
				})
			}
		}
	}
}

func (f *testFleet) requireMissedAlarm(id decision.ID, members []int, missedBy int) {
	f.t.Helper()
	require.Equal(f.t, decision.ExecutionMissed, f.getView(missedBy, id).Execution, "execution")
	require.Equal(f.t, 1, f.getStatus(missedBy).OpenAlarms[alarm.Missed], "open missed alarms")
	for _, member := range members {
		require.Equal(f.t, 1, f.countEvents(member, id, decision.EventMissed), fmt.Sprint("missed events at station ", member))
	}
}

func TestMachineResumedBeforeDeadlineExecutesTogether(t *testing.T) {
	runMachinePauses(t, 25*time.Second, 0, func(f *testFleet, id decision.ID, members []int, _ int) {
		f.requireExecuted(id, members...)
		f.requireTogetherOrNoGo(id, members...)
	})
}

func TestMachineResumedAfterWindowNeverExecutes(t *testing.T) {
	// The leads span a keepalive period, so that each kind of sample waits in the socket.
	for lead := 1500 * time.Millisecond; lead < machinePause-decision.ExecuteWindow; lead += time.Second {
		runMachinePauses(t, lead, 0, func(f *testFleet, id decision.ID, members []int, paused int) {
			require.Zero(f.t, f.countEvents(paused, id, decision.EventExecute), "execute events")
			f.requireMissedAlarm(id, members, paused)
		})
	}
}

// Datagrams that queue during the pause hold clock samples that show only a part of it.
func TestRandomMachinePauseNeverExecutesOutsideWindow(t *testing.T) {
	// In these seeds, the last samples add less than maxClockError to the proven pause.
	regressionSeeds := []int{250, 486, 923, 962, 988, 1945, 1992}
	// In these, a pause of almost 3 s on an idle link ends just before the execution.
	regressionSeeds = append(regressionSeeds, 2034, 3903)
	runSeeds(t, []string{"stations: 2, towers: 1", "stations: 8, towers: 1", "stations: 16, towers: 2"}, func(f *testFleet, random *rand.Rand) {
		f.advance(drawDuration(random, 5*time.Second, 15*time.Second))
		members := random.Perm(len(f.world.Stations))
		members = members[:min(len(members), 2+random.IntN(5))]
		paused := drawChoice(random, members...)
		request := f.buildRequest(members...)
		request.RideThrough = drawDuration(random, 20*time.Second, 35*time.Second).Truncate(time.Millisecond)
		request.Deadline = request.RideThrough + 15*time.Second
		id := f.open(members[0], request)
		executeAt := f.Now() + request.Deadline
		executeAt -= f.waitForLead(id)
		lead, pause := drawDuration(random, 1050*time.Millisecond, 3*time.Second), drawDuration(random, time.Second, 12*time.Second)
		f.scheduleTraffic(request.Deadline-drawChoice(random, 0, lead, lead+time.Second), drawChoice(random, 0, 700*time.Millisecond, 9*time.Second), members...)
		f.advanceToDeadline(id, -lead)
		f.PauseMachine(paused, pause)
		if f.advance(pause); random.IntN(2) == 0 {
			f.stepClock(paused, pause)
		}
		f.advance(40 * time.Second)
		for _, at := range f.executeTimes[id] {
			if delay := at - executeAt; delay < -maxClockError || delay > decision.ExecuteWindow+maxClockError {
				f.t.Fatalf("execution was %v late after a pause of %v from %v before it", delay, pause, lead)
			}
		}
		if pause < lead {
			f.requireExecuted(id, members...)
		} else if f.countEvents(paused, id, decision.EventExecute) == 0 {
			f.requireMissedAlarm(id, members, paused)
		}
	}, regressionSeeds...)
}

func TestMachineResumedWithoutPeersRaisesAlarmAfterLateExecution(t *testing.T) {
	runMachinePauses(t, 3*time.Second, 6*time.Second, func(f *testFleet, id decision.ID, members []int, paused int) {
		require.Equal(f.t, 1, f.countEvents(paused, id, decision.EventExecute), "execute events")
		f.requireMissedAlarm(id, members, paused)
	})
}

func TestMachinePausedAfterExecutionRaisesNoAlarm(t *testing.T) {
	runMachinePauses(t, -3*time.Second, 0, func(f *testFleet, id decision.ID, members []int, _ int) {
		f.requireExecuted(id, members...)
	})
}

// The controller connects late in the window by the station's clock, and reports before the write has returned.
func TestMachinePausedInsideWindowRaisesAlarmAfterLateHandover(t *testing.T) {
	for _, isReported := range []bool{true, false} {
		f, members := startFleet(t, 3, nil), listIndexes(3)
		id := f.open(0, f.buildRequest(members...))
		f.advanceToDeadline(id, -10*time.Millisecond)
		f.applyFault(scenario.FaultSpec{Kind: scenario.FaultControllerOutage, Mode: history.OutageDisconnect, For: time.Hour}, 1)
		f.open(0, f.buildRequest(members...)) // Its traffic keeps the clock samples fresh until the pause.
		f.advanceToDeadline(id, 1200*time.Millisecond)
		f.PauseMachine(1, machinePause)
		f.applyFault(scenario.FaultSpec{Kind: scenario.FaultStationOutage, For: machinePause + 200*time.Millisecond}, 1)
		f.advance(machinePause + 100*time.Millisecond)
		f.callEngine(1, func(now clock.Now, e *engine.Engine) {
			require.True(t, e.BeginExecuteDelivery(now, id) > 0, "the window is open")
			if isReported {
				require.NoError(t, e.ReportResult(now, id, decision.ResultSwitched))
			}
		})
		f.advance(time.Minute)
		f.requireMissedAlarm(id, members, 1)
	}
}

// Two members restart with the same clock error and at first reach only each other.
func TestMembersThatRebootedTogetherCannotConfirmEachOther(t *testing.T) {
	for _, offset := range []time.Duration{-45 * time.Second, -6 * time.Second, 0, 3 * time.Second} {
		t.Run(offset.String(), func(t *testing.T) {
			f := startFleet(t, 7, fixThreshold(1))
			_, others := f.splitByRole()
			members, restarted := others[:3], others[1:3]
			request := f.buildRequest(members...)
			request.Deadline, request.RideThrough = 50*time.Second, 35*time.Second
			id := f.open(members[0], request)
			f.advanceToDeadline(id, -15*time.Second)
			f.dropDatagrams(func(datagram sim.Datagram) bool {
				return slices.Contains(restarted, datagram.From) != slices.Contains(restarted, datagram.To)
			})
			for _, station := range restarted {
				f.stepClock(station, offset)
			}
			f.rebootMachines(time.Second, restarted...)
			f.advanceToDeadline(id, 8*time.Second-offset)
			f.hooks.OnSend = nil
			f.advance(3 * time.Minute)
			for _, station := range restarted {
				require.Zero(t, f.countEvents(station, id, decision.EventExecute), "execute events")
			}
			for _, station := range members {
				alarms := f.getStatus(station).OpenAlarms
				require.Equal(t, 1, alarms[alarm.Unconfirmed]+alarms[alarm.Failed], "open unconfirmed and failed alarms")
			}
		})
	}
}

func TestMachinePausedWhileItsPeersRestartRaisesAlarm(t *testing.T) {
	for _, isWallCorrected := range []bool{false, true} {
		f := startFleet(t, 5, fixThreshold(1))
		_, others := f.splitByRole()
		members, paused := others[:2], others[1]
		id := f.open(members[0], f.buildRequest(members...))
		f.advanceToDeadline(id, -20*time.Millisecond)
		f.PauseMachine(paused, machinePause)
		f.advance(3 * time.Second)
		f.restartStations(time.Second, slices.Delete(listIndexes(5), paused, paused+1)...)
		f.advanceToDeadline(id, machinePause)
		if isWallCorrected {
			f.stepClock(paused, machinePause)
		}
		f.advance(2 * time.Minute)
		f.requireMissedAlarm(id, members, paused)
	}
}

func TestRestartBeforePeerContactKeepsAlarmOfLateExecution(t *testing.T) {
	for _, test := range []struct {
		name string
		// lead is the time from the pause to the deadline, and killDelay from the late execution to the kill.
		lead, killDelay time.Duration
		isCutOff        bool
	}{
		{"probe before execution unanswered", 3 * time.Second, 50 * time.Millisecond, true},
		{"record no longer live", 3 * time.Second, time.Minute, true},
		{"paused in the last second", 20 * time.Millisecond, 1100 * time.Millisecond, true},
		{"peer answers before the kill", time.Millisecond, 600 * time.Millisecond, false},
	} {
		for _, isWallCorrected := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s,corrected=%t", test.name, isWallCorrected), func(t *testing.T) {
				f := startFleet(t, 8, fixThreshold(1))
				_, others := f.splitByRole()
				members, paused := others[:3], others[1]
				request := f.buildRequest(members...)
				request.Deadline, request.RideThrough = 30*time.Second, 15*time.Second
				id := f.open(members[0], request)
				f.advanceToDeadline(id, -test.lead)
				f.PauseMachine(paused, machinePause)
				outage := machinePause
				if test.isCutOff {
					outage += test.lead + test.killDelay + 3*time.Second
				}
				f.applyFault(scenario.FaultSpec{Kind: scenario.FaultStationOutage, For: outage}, paused)
				f.advanceToDeadline(id, machinePause+test.killDelay)
				require.Equal(t, 1, f.countEvents(paused, id, decision.EventExecute), "execute events")
				f.Kill(paused, time.Second, scenario.DiskKeep)
				if isWallCorrected {
					f.stepClock(paused, machinePause)
				}
				f.advance(time.Minute)
				f.requireMissedAlarm(id, members, paused)
			})
		}
	}
}

func TestRestartAfterPeerContactRaisesNoAlarm(t *testing.T) {
	for _, outage := range []time.Duration{0, 8 * time.Second, 40 * time.Second} {
		f := startFleet(t, 8, fixThreshold(1))
		_, others := f.splitByRole()
		members, restarted := others[:3], others[1]
		request := f.buildRequest(members...)
		request.Deadline, request.RideThrough = 30*time.Second, 15*time.Second
		id := f.open(members[0], request)
		f.advanceToDeadline(id, -3*time.Second)
		killAt := 50 * time.Millisecond
		if outage > 0 {
			f.applyFault(scenario.FaultSpec{Kind: scenario.FaultStationOutage, For: outage}, restarted)
			killAt = outage + 10*time.Second
		}
		f.advanceToDeadline(id, killAt)
		f.Kill(restarted, 5*time.Second, scenario.DiskKeep)
		f.advance(time.Minute)
		f.requireExecuted(id, members...)
		require.Equal(t, alarm.Counts{}, f.getStatus(restarted).OpenAlarms, "open alarms")
	}
}

// The clock sample arrives while a write is outstanding, so the reconciler cannot take the decision over before the kill.
func TestRestartJustAfterProofOfLateExecutionKeepsAlarm(t *testing.T) {
	f := startFleet(t, 8, fixThreshold(1))
	_, others := f.splitByRole()
	members, paused := others[:3], others[1]
	id := f.open(members[0], f.buildRequest(members...))
	f.advanceToDeadline(id, -time.Millisecond)
	f.PauseMachine(paused, machinePause)
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultStationOutage, For: machinePause}, paused)
	f.advance(machinePause)
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDiskStall, For: 1400 * time.Millisecond}, paused)
	f.advance(1420 * time.Millisecond)
	require.Equal(t, 1, f.countEvents(paused, id, decision.EventExecute), "execute events")
	f.Kill(paused, time.Second, scenario.DiskKeep)
	f.advance(time.Minute)
	f.requireMissedAlarm(id, members, paused)
}
