package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetryRunsRightAfterACancellationAtAFastCentre(t *testing.T) {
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
		f.openDecision(initiator, buildExplicitRetry(first, group...))
		f.requireExecutionCount(1)
	})
}
