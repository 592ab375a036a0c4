package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

// The estimate of a busy link covers its last eight round trips, which are a small part of a swing of 16 s.
func TestKnownIssueSlowSwingOfDelayIsNotPlanned(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := 1; seed <= 5 && violation == nil; seed++ {
		if goCount := countGoUnderSwingingDelay(t, seed, 50*time.Millisecond, 0.4); goCount < 10 {
			violation = fmt.Errorf("%d of 10 requests of seed %d are GO", goCount, seed)
		}
	}
	testutil.RequireKnownIssue(t, violation)
}
