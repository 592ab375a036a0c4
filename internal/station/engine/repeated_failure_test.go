package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

func TestFailureAfterAnEndedOneHasANewEventID(t *testing.T) {
	t.Parallel()
	// After the longer delay the decision is no longer live.
	for _, delay := range []time.Duration{time.Second, 2 * overdueTime} {
		f := startFleet(t, 4, nil)
		id := f.open(0, f.buildRequest(0, 1, 2))
		f.advanceToCommit(id, 0)
		f.hangController(2)
		f.advanceToDeadline(id, -10*time.Millisecond)
		f.applyFault(scenario.FaultSpec{Kind: scenario.FaultPause, For: 3 * time.Second}, 1)
		f.advance(4 * time.Second)
		require.Equal(t, decision.ConfirmationFailed, f.getView(0, id).Confirmation, "confirmation after the missed window")
		require.NoError(t, f.reportResult(1, id, decision.ResultSwitched))
		f.advance(delay)
		require.Zero(t, len(f.getView(0, id).FailedBy), "members that have failed after the late switch")
		require.NoError(t, f.reportResult(2, id, decision.ResultFailed))
		f.advance(2 * time.Second)
		stuck := f.getView(0, id).FailedBy
		require.True(t, slices.ContainsFunc(f.events[0], func(event decision.Event) bool {
			return event.Type == decision.EventFailed && len(stuck) == 1 && event.Member == stuck[0]
		}), fmt.Sprint("an event has the stuck member in its ID, with a delay of ", delay))
	}
}
