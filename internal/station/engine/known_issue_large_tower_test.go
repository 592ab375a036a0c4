package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

// The two round trips that an order needs fit into its window, but the orders take turns.
func TestKnownIssuePausedLargeTowerMissesOrdersOnASlowPath(t *testing.T) {
	t.Parallel()
	var violation error
	if missedCount := countMissedAfterLargeTowerPause(t, 140*time.Millisecond); missedCount > 0 {
		violation = fmt.Errorf("%d executions were missed, although the tower resumed before their windows", missedCount)
	}
	testutil.RequireKnownIssue(t, violation)
}
