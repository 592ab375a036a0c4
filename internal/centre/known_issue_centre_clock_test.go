package centre_test

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

// The centre's clock dates the retry, with no margin, and each member's clock dates the cancellation.
func TestKnownIssueRetryAfterOwnCancellationAtASlowCentreIsCancelled(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		for _, station := range f.stations {
			station.clockOffset = 300 * time.Millisecond
		}
		first := f.runVetoedDecision(f.centres[0], buildOrder(f.stations...))
		require.NoError(f.t, f.tryCancel(f.centres[0], first))
		retry := f.openDecision(f.centres[0], buildExplicitRetry(first, f.stations...))
		require.KnownIssue(f.t, f.checkRetrySwitches())
		require.Equal(f.t, "reason", f.getView(f.stations[0], retry).Reason, decision.ReasonCancelled)
	})
}
