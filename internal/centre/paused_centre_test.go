package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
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
			require.Equal(f.t, expected, decision.GetErrorCode(err), "error code")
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
		require.Equal(f.t, opened, f.openDecision(f.centres[0], retry), "decision of the repeat")
	})
}

func TestLateRepeatOfARetryAtACentreIsIndeterminateWhileItsInitiatorIsSilent(t *testing.T) {
	t.Parallel()
	for centreIndex := range 2 {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			initiator, group := f.stations[2], f.stations[2:]
			retry := buildExplicitRetry(f.runVetoedDecision(initiator, buildOrder(group...)), group...)
			retry.ArrivedAt, initiator.cutAfterOpening = time.Now(), 14*time.Second
			_, err := f.tryOpen(f.centres[0], retry)
			f.requireCode(err, decision.CodeTimeout)
			_, err = f.tryOpen(f.centres[centreIndex], retry)
			f.requireCode(err, decision.CodeTimeout)

			f.runFor(orderDuration)
			repeated := f.openDecision(f.centres[centreIndex], retry)
			require.Equal(f.t, initiator.row.ID, repeated.Initiator(), "initiator of the repeat's decision")
			require.True(f.t, repeated.CreatedAt().Sub(retry.ArrivedAt) < time.Second, "the first send has opened it")
		})
	}
}
