package centre_test

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestCancellationCoversARetryThatWaitsAtAPausedCentre(t *testing.T) {
	t.Parallel()
	for pause, expected := range map[time.Duration]decision.ErrorCode{2 * time.Second: "", 8 * time.Second: decision.CodeUnavailable} {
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
