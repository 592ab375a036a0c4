package centre_test

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetryAtTwoStationsAtOnceSwitchesOnce(t *testing.T) {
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
		f.requireExecutionCount(1)
	})
}
