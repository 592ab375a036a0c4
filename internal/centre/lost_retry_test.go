package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/action"
)

// The members know the retry only from a round. It holds its number, so the next retry must name it, although no node has its spec.
func TestRetryThatOnlyALostDiskHeldCanBeRetried(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		first := f.runVetoedDecision(f.stations[0], buildOrder(f.stations...))
		f.runFor(orderDuration)
		spec := f.stations[0].disk.records[first].Spec
		lost, state := action.NewAttempt(&spec), action.FromSpec(&spec)
		lost.ID, lost.Number = decision.NewID(time.Now(), f.stations[2].row.ID, [decision.IDRandomBytes]byte{}), 2
		lost.Status, lost.Endings = action.StatusNoGo, action.EndedOtherwise
		state.Merge(action.State{Attempts: []action.Attempt{lost}})
		f.runFor(time.Second)
		f.stations[2].replaceDisk()
		for _, station := range f.stations[:2] {
			station.disk.actions[spec.GetActionID()] = state.Encode()
			station.startProcess()
		}
		f.runFor(orderDuration)

		retry := buildExplicitRetry(first, f.stations...)
		_, err := f.tryOpen(f.centres[0], retry)
		require.ErrorContains(t, err, lost.ID.String(), "the attempt that the conflict names")
		retry.RetryOf, retry.IdempotencyKey = lost.ID, "order-7-c"
		id := f.openDecision(f.centres[0], retry)
		f.requireExecutionCount(1)
		executed := f.executed[id].spec
		require.Equal(t, []any{3, spec.GetActionID()}, []any{executed.Lineage.Number, executed.GetActionID()})
		require.InDelta(t, 0.3, executed.TotalSplitBound(), 1e-5)
		require.Equal(t, id, f.openDecision(f.centres[1], retry), "the repeat")
	})
}
