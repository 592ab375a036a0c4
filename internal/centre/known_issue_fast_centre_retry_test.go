package centre_test

import (
	"errors"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

// Each member replaces the centre's time by its own, so the retry's digest matches only at its initiator.
func TestKnownIssueRetryRightAfterACancellationAtAFastCentreIsCancelled(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		// The centre reads the true time, so it is 3 s ahead of the engines.
		for _, node := range f.nodes {
			node.clockOffset = -3 * time.Second
		}
		f.runFor(orderDuration)
		initiator, group := f.stations[2], f.stations[2:]
		first := f.openDecision(initiator, buildOrder(group...))
		f.runFor(3 * time.Second)
		require.NoError(f.t, f.tryCancel(f.centres[0], first))
		retry := f.openDecision(initiator, buildExplicitRetry(first, group...))
		var violation error
		if f.runFor(orderDuration); f.getView(initiator, retry).Reason == decision.ReasonCancelled {
			violation = errors.New("a retry that was requested after the cancellation had returned ended as cancelled")
		}
		require.KnownIssue(f.t, violation)
	})
}
