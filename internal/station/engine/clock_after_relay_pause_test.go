package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// openAfterClockStep pauses the only wired relay for pause, and 200 ms later steps a member's clock by step. It returns after the decision.
func openAfterClockStep(t *testing.T, timing decision.Timing, pause, step time.Duration) (*testFleet, towerTrial) {
	const wiredRelay = 16
	f := startFleetFrom(t, "stations: 16, towers: 4, wired_relays: 1", fixThreshold(1))
	f.timing = timing
	f.advance(23 * time.Second)
	trial := towerTrial{members: f.world.Towers[0].Stations[:3]}
	request := f.buildShortestRequest(trial.members...)
	if pause > 0 {
		f.PauseMachine(wiredRelay, pause)
		f.advance(pause)
		f.stepClock(wiredRelay, pause)
	}
	f.advance(200 * time.Millisecond)
	f.stepClock(trial.members[1], step)
	trial.id = f.open(trial.members[0], request)
	f.advance(time.Minute)
	return f, trial
}

// For a few round trips the relay's clock reference is as wide as its pause, and confirms the wrong clock.
func TestKnownIssueWrongClockExecutesEarlyJustAfterAWiredRelayPause(t *testing.T) {
	const pause, step = 5 * time.Second, 1500 * time.Millisecond
	for _, timing := range bothTimings {
		t.Run(fmt.Sprint(timing), func(t *testing.T) {
			t.Parallel()
			f, trial := openAfterClockStep(t, timing, 0, step)
			require.Empty(t, f.executeTimes[trial.id], "executions without the pause")

			f, trial = openAfterClockStep(t, timing, pause, step)
			var violation error
			if times := f.executeTimes[trial.id]; len(times) > 0 {
				f.requireExecuted(trial.id, trial.members...)
				require.InDelta(t, step, slices.Max(times)-slices.Min(times), float64(10*time.Millisecond), "time between the executions")
				for _, member := range trial.members {
					require.Equal(t, alarm.Counts{}, f.getStatus(member).OpenAlarms, "open alarms at station %d", member)
				}
				violation = fmt.Errorf("a member executed %v before the others, with no alarm", step)
			}
			testutil.RequireKnownIssue(t, violation)
		})
	}
}
