package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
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
				require.False(f.t, leftOut.disk.records[first].CancelledAt.IsZero(), "the left-out member has saved the cancellation")
			}
			f.requireExecutionCount(1)
		})
	}
}

// With 3 members in the first attempt the asked station has saved the failed retry. With 5 it has missed that, and is told.
func TestNoDenialWhileEveryMemberOfAnEarlierRetryIsSilent(t *testing.T) {
	t.Parallel()
	for _, firstIndex := range []int{4, 2} {
		runVirtualFleet(t, 7, func(f *virtualFleet) {
			asked, initiator, group := f.stations[5], f.stations[4], f.stations[firstIndex:]
			order := buildOrder(group...)
			order.IdempotencyKey = ""
			first := f.runVetoedDecision(initiator, order)
			if firstIndex == 2 {
				asked.cutLink(time.Hour)
			}
			failing := f.stations[3:5]
			failing[0].result, failing[1].result = decision.ResultFailed, decision.ResultFailed
			failed := f.openDecision(initiator, buildExplicitRetry(first, failing...))
			f.requireExecutionCount(1)
			asked.cutLink(0)
			f.runFor(5 * time.Second)
			order.RetryOf = failed
			third := f.runVetoedDecision(initiator, order)
			other, err := f.findSwitchingAttempt(asked, third)
			require.NoError(f.t, err)
			require.Equal(f.t, failed, other, "attempt that may have moved equipment")

			failing[0].stopProcess()
			failing[1].stopProcess()
			f.runFor(5 * time.Second)
			_, err = f.findSwitchingAttempt(asked, third)
			f.requireCode(err, decision.CodeTimeout)
		})
	}
}
