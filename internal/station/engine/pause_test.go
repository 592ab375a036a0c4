package engine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const machinePause = 10 * time.Second

func (f *testFleet) requireMissedAlarm(id decision.ID, members []int, missedBy int) {
	f.t.Helper()
	require.Equal(f.t, decision.ExecutionMissed, f.getView(missedBy, id).Execution, "execution")
	require.Equal(f.t, 1, f.getStatus(missedBy).OpenAlarms[alarm.Missed], "open missed alarms")
	for _, member := range members {
		require.Equal(f.t, 1, f.countEvents(member, id, decision.EventMissed), fmt.Sprint("missed events at station ", member))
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
				require.NoError(t, e.ReportResult(now, id, decision.ResultSwitched).Err)
			}
		})
		f.advance(time.Minute)
		f.requireMissedAlarm(id, members, 1)
	}
}
