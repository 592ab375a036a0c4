package daemon

import (
	"testing"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

// With 10 rounds, 20 uniform thresholds have fewer than 3 values with a probability below 1e-12.
func TestThresholdVariesBetweenDecisions(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	station := startReadyFleet(t, 2)[0]
	ids := make([]string, 20)
	for index := range ids {
		testutil.WaitUntil(t, "the request is admitted", func() bool {
			request := station.makeOpenRequest(t, "s1")
			request.IdempotencyKey, request.Vote = "", client.VoteNo
			opened, err := station.Open(t.Context(), request)
			ids[index] = opened.ID
			return err == nil
		})
	}
	thresholds := map[int]bool{}
	for _, id := range ids {
		testutil.WaitUntil(t, "the decision can be inspected", func() bool {
			inspection, err := station.Inspect(t.Context(), id, 0)
			if err == nil {
				thresholds[inspection.Threshold] = true
			}
			return err == nil
		})
	}
	if len(thresholds) < 3 {
		t.Errorf("%d decisions have the thresholds %v, expected at least 3 values", len(ids), thresholds)
	}
}
