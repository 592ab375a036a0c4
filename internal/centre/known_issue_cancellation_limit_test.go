package centre_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestKnownIssueActionCannotBeRetriedAfter16Cancellations(t *testing.T) {
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		station := f.stations[0]
		id := f.runVetoedDecision(station, buildOrder(f.stations...))
		retry := buildExplicitRetry(id, f.stations...)
		for range 16 {
			var result decision.CancelResult
			var err error
			f.runCall(func(ctx context.Context) { _, result, err = station.Cancel(ctx, id, cancellationNote, "operator") })
			require.NoError(t, err)
			retry.AfterCancellations = append(retry.AfterCancellations, result.ID)
		}
		_, violation := f.tryOpen(station, retry)
		if violation != nil {
			require.ErrorContains(t, violation, "cancelled 16 times")
		}
		testutil.RequireKnownIssue(t, violation)
	})
}
