package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// Whether an interrupted write reaches the disk depends on the seed. The member stays cut off, so only its disk can answer.
func TestCrashJustAfterEventKeepsWhatItShowed(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, eventType := range []decision.EventType{decision.EventDecided, decision.EventCompleted, decision.EventFailed} {
		for seed := range 6 {
			t.Run(fmt.Sprintf("%s,seed=%d", eventType, seed), func(t *testing.T) {
				f := startScenario(t, fmt.Sprintf("seed: %d\nfleet: {stations: 5, towers: 1}\nnetwork: {loss: 0}", seed+1), nil)
				_, members := f.splitByRole()
				crashed := members[1]
				if eventType == decision.EventFailed {
					f.applyFault(scenario.FaultSpec{Kind: scenario.FaultSwitchFailure, For: time.Hour}, members[0])
				}
				id := f.open(members[0], f.buildRequest(members...))
				for timeoutAt := f.Now() + time.Minute; f.countEvents(crashed, id, eventType) == 0; f.advance(100 * time.Microsecond) {
					require.False(t, f.Now() > timeoutAt, "the wait for the event has timed out")
				}
				shown := f.getView(crashed, id)
				f.cutTower([]int{crashed})
				f.Kill(crashed, time.Millisecond, scenario.DiskKeep)
				f.advance(2 * time.Millisecond)
				restored := f.getView(crashed, id)
				require.Equal(t, fmt.Sprintln(shown.Status, shown.Group, shown.Confirmation), fmt.Sprintln(restored.Status, restored.Group, restored.Confirmation), "status, group and confirmation after the restart")
			})
		}
	}
}
