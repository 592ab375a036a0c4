package survey

import (
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/require"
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
		var n Network
		for _, elapsed := range test.milliseconds {
			n.RecordSync(elapsed * time.Millisecond)
		}
		require.Near(t, fmt.Sprintf("the estimate in milliseconds after %d", test.milliseconds), n.survey.sync.Seconds()*1000, test.expected, test.tolerance)
	}
}
