package linkstate

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSyncEstimateIgnoresStallsAtTheStartAndFollowsASlowDisk(t *testing.T) {
	for _, test := range []struct {
		milliseconds        []time.Duration
		expected, tolerance float64
	}{
		{[]time.Duration{2, 900, 2, 2}, 2, 4},
		{[]time.Duration{900, 900, 2, 2}, 2, 4},
		{[]time.Duration{900, 900, 900, 2, 2}, 2, 5},
		{[]time.Duration{900, 100, 100, 100}, 100, 0},
		{[]time.Duration{60, 140, 60, 140, 60}, 100, 0.1},
	} {
		var estimator syncEstimator
		for _, elapsed := range test.milliseconds {
			estimator.addSample(elapsed * time.Millisecond)
		}
		require.InDelta(t, test.expected, estimator.mean.Seconds()*1000, test.tolerance, fmt.Sprintf("the estimate in milliseconds after %d", test.milliseconds))
	}
}
