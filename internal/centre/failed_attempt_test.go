package centre_test

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestCentreCancelsTheRetryOfAFailedAttemptOnceALeftOutMemberHasSavedIt(t *testing.T) {
	t.Parallel()
	for _, syncTime := range []time.Duration{0, time.Minute} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			leftOut, kept := f.stations[2], f.stations[3]
			leftOut.result, kept.result = decision.ResultFailed, decision.ResultFailed
			first := f.openDecision(leftOut, buildOrder(leftOut, kept))
			f.requireExecutionCount(1)
			retry := f.openDecision(f.centres[0], buildExplicitRetry(first, f.stations[3:]...))
			f.runFor(2 * time.Second)
			leftOut.extraSyncTime = syncTime
			if err := f.tryCancel(f.centres[0], retry); syncTime > 0 {
				f.requireCode(err, decision.CodeTimeout)
			} else {
				require.NoError(f.t, err)
				require.Equal(f.t, "the left-out member has saved the cancellation", leftOut.disk.records[first].CancelledAt.IsZero(), false)
			}
			f.requireExecutionCount(1)
		})
	}
}
