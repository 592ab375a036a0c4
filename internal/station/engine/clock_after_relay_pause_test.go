package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// openAfterClockStep pauses the only wired relay for pause, and opens a decision openDelay later. It steps a member's clock by step
// just before the opening, or with isStepFirst before the pause. It returns after the decision.
func openAfterClockStep(t *testing.T, timing decision.Timing, pause, openDelay, step time.Duration, isStepFirst bool) (*testFleet, towerTrial) {
	const wiredRelay = 16
	f := startFleetFrom(t, "stations: 16, towers: 4, wired_relays: 1", fixThreshold(1))
	f.timing = timing
	f.advance(23 * time.Second)
	trial := towerTrial{members: f.world.Towers[0].Stations[:3]}
	request := f.buildShortestRequest(trial.members...)
	if isStepFirst {
		f.stepClock(trial.members[1], step)
	}
	if pause > 0 {
		f.PauseMachine(wiredRelay, pause)
		f.advance(pause)
		f.stepClock(wiredRelay, pause)
	}
	if f.advance(openDelay); !isStepFirst {
		f.stepClock(trial.members[1], step)
	}
	trial.id = f.open(trial.members[0], request)
	f.advance(time.Minute)
	return f, trial
}

// For a few round trips the relay's clock reference is as wide as its pause, and includes the wrong clock.
func TestWrongClockDoesNotExecuteJustAfterAWiredRelayPause(t *testing.T) {
	const pause, step = 5 * time.Second, 1500 * time.Millisecond
	for _, timing := range bothTimings {
		t.Run(fmt.Sprint(timing), func(t *testing.T) {
			t.Parallel()
			f, trial := openAfterClockStep(t, timing, 0, 200*time.Millisecond, step, false)
			require.Empty(t, f.executeTimes[trial.id], "executions without the pause")
			for openDelay := time.Duration(0); openDelay <= 400*time.Millisecond; openDelay += 100 * time.Millisecond {
				f, trial = openAfterClockStep(t, timing, pause, openDelay, step, false)
				assert.Empty(t, f.executeTimes[trial.id], "executions with a wrong clock, opened %v after the pause", openDelay)
				f, trial = openAfterClockStep(t, timing, pause, openDelay, step, true)
				assert.Empty(t, f.executeTimes[trial.id], "executions with a clock that was wrong before the pause, opened %v after it", openDelay)
				f, trial = openAfterClockStep(t, timing, pause, openDelay, 0, false)
				f.requireExecuted(trial.id, trial.members...)
			}
		})
	}
}
