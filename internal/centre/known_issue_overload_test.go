package centre_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// countUnansweredOpenings opens decisions of four stations at a centre for 20 s, and counts the answers that are neither a decision nor busy.
func countUnansweredOpenings(t *testing.T, interval time.Duration) (unansweredCount int) {
	runNodes(t, 4, 1, fleet.Link{Rate: 64 * fleet.Kbit, Delay: virtualLinkDelay / 2}, func(f *virtualFleet) {
		f.runFor(15 * time.Second)
		errs := make([]error, 20*time.Second/interval)
		var calls sync.WaitGroup
		for index := range errs {
			request := buildOrder(f.stations...)
			request.IdempotencyKey = fmt.Sprint("order-", index)
			calls.Go(func() { _, _, errs[index] = f.centres[0].Open(f.t.Context(), request) })
			f.runFor(interval)
		}
		f.runFor(orderDuration)
		calls.Wait()
		for _, err := range errs {
			if code := decision.GetErrorCode(err); err != nil && code != decision.CodeBusy {
				require.Contains(t, []decision.ErrorCode{decision.CodeTimeout, decision.CodeUnavailable}, code, "the code of %v", err)
				unansweredCount++
			}
		}
	})
	return unansweredCount
}

// A centre's calls wait for the members' budgets for control messages, which admission does not count.
func TestKnownIssueOverloadAtACentreTimesOutInPlaceOfBusy(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	require.Zero(t, countUnansweredOpenings(t, time.Second), "the requests without an answer at one a second")
	var violation error
	if count := countUnansweredOpenings(t, 50*time.Millisecond); count > 0 {
		violation = fmt.Errorf("%d of 400 requests ended as timeout or unavailable without a fault", count)
	}
	testutil.RequireKnownIssue(t, violation)
}
