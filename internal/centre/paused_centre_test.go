package centre_test

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestCancellationCoversARetryThatWaitsAtAPausedCentre(t *testing.T) {
	t.Parallel()
	for pause, expected := range map[time.Duration]decision.ErrorCode{2 * time.Second: "", 8 * time.Second: decision.CodeConflict} {
		runVirtualFleet(t, 3, func(f *virtualFleet) {
			first := f.runVetoedDecision(f.stations[0], buildOrder(f.stations...))
			retry := buildExplicitRetry(first, f.stations...)
			retry.ArrivedAt = time.Now()
			require.NoError(f.t, f.tryCancel(f.centres[1], first))
			f.runFor(pause)
			_, err := f.tryOpen(f.centres[0], retry)
			require.Equal(f.t, "error code", decision.GetErrorCode(err), expected)
			f.requireExecutionCount(0)

			retry.IdempotencyKey, retry.ArrivedAt = "order-7-c", time.Now()
			f.openDecision(f.centres[0], retry)
			f.requireExecutionCount(1)
		})
	}
}

func TestLateRepeatOfARetryAtACentreGetsItsDecision(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		retry := buildExplicitRetry(f.runVetoedDecision(f.stations[0], buildOrder(f.stations...)), f.stations...)
		f.dropReports()
		retry.ArrivedAt = time.Now()
		opened := f.openDecision(f.centres[1], retry)
		f.runFor(8 * time.Second)
		require.Equal(f.t, "decision of the repeat", f.openDecision(f.centres[0], retry), opened)
	})
}
