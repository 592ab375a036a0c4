package centre_test

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueRetryAtTwoStationsAtOnceNeverRuns(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		group := f.stations[2:]
		retry := buildExplicitRetry(f.runVetoedDecision(group[0], buildOrder(group...)), group...)
		var openErrors [2]error
		f.runCall(func(ctx context.Context) {
			var calls sync.WaitGroup
			for index := range openErrors {
				calls.Go(func() { _, _, openErrors[index] = group[index].Open(ctx, retry) })
			}
			calls.Wait()
		})
		require.NoError(f.t, errors.Join(openErrors[:]...))
		var violation error
		if f.runFor(orderDuration); len(f.executed) == 0 {
			violation = errors.New("both decisions of the key have ended as NO-GO without a fault")
		}
		require.KnownIssue(f.t, violation)
	})
}
