package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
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
	require.Equal(f.t, "execution", f.getView(missedBy, id).Execution, decision.ExecutionMissed)
	require.Equal(f.t, "open missed alarms", f.getStatus(missedBy).OpenAlarms.Missed, 1)
	for _, member := range members {
		require.Equal(f.t, fmt.Sprint("missed events at station ", member), f.countEvents(member, id, decision.EventMissed), 1)
	}
}

func TestMachineResumedBeforeDeadlineExecutesTogether(t *testing.T) {
	runMachinePauses(t, 25*time.Second, 0, func(f *testFleet, id decision.ID, members []int, _ int) {
		f.requireExecuted(id, members...)
		f.requireTogetherOrNoGo(id, members...)
	})
}

func TestMachineResumedAfterWindowNeverExecutes(t *testing.T) {
	runMachinePauses(t, 1500*time.Millisecond, 0, func(f *testFleet, id decision.ID, members []int, paused int) {
		require.Equal(f.t, "execute events", f.countEvents(paused, id, decision.EventExecute), 0)
		f.requireMissedAlarm(id, members, paused)
	})
}

func TestMachineResumedWithoutPeersRaisesAlarmAfterLateExecution(t *testing.T) {
	runMachinePauses(t, 3*time.Second, 6*time.Second, func(f *testFleet, id decision.ID, members []int, paused int) {
		require.Equal(f.t, "execute events", f.countEvents(paused, id, decision.EventExecute), 1)
		f.requireMissedAlarm(id, members, paused)
	})
}

func TestMachinePausedAfterExecutionRaisesNoAlarm(t *testing.T) {
	runMachinePauses(t, -3*time.Second, 0, func(f *testFleet, id decision.ID, members []int, _ int) {
		f.requireExecuted(id, members...)
	})
}
