package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestFurtherFailureHasItsOwnEventAtAStation(t *testing.T) {
	// After the longer delay the decision is no longer live.
	for _, delay := range []time.Duration{2 * time.Second, 2 * overdueTime} {
		f := startFleet(t, 4, nil)
		id := f.open(0, f.buildRequest(0, 1, 2))
		f.advanceToCommit(id, 0)
		f.hangController(1)
		f.hangController(2)
		f.advanceToDeadline(id, time.Second)
		for _, member := range []int{1, 2} {
			require.NoError(t, f.reportResult(member, id, decision.ResultFailed))
			f.advance(delay)
			require.Equal(t, member, f.countEvents(0, id, decision.EventFailed), fmt.Sprint("failed events with a delay of ", delay))
		}
	}
}
