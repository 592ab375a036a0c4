package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

// The delay does not depend on the load, but consecutive round trips are as similar as those through a queue.
func TestKnownIssueSmoothJitterPassesForAQueue(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := 1; seed <= 5 && violation == nil; seed++ {
		// Without the first decrease of the capacity, at least 9 are GO.
		if goCount := countGoUnderSwingingDelay(t, seed, 100*time.Millisecond, 1.5); goCount < 8 {
			violation = fmt.Errorf("%d of 10 requests of seed %d are GO", goCount, seed)
		}
	}
	testutil.RequireKnownIssue(t, violation)
}
