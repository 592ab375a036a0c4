package engine_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// Admission does not count a retry's round, so the caller waits for its timeout in place of a prompt busy.
func TestKnownIssueRetriesOverloadNarrowLinks(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, load := range map[string]retryLoad{
		"field relays": {linkRate: "128kbit"},
		"wired relays": {linkRate: "64kbit", fleetKeys: "wired_relays: 2, "},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			load.openInterval, load.retryInterval = time.Second, 200*time.Millisecond
			result := load.run(t, 1)
			require.Zero(t, result.noGoCount, "admitted decisions with NO-GO")
			require.Subset(t, []decision.ErrorCode{"", decision.CodeBusy, decision.CodeUnavailable}, slices.Collect(maps.Keys(result.counts)), "error codes")
			var violation error
			if count := result.counts[decision.CodeUnavailable]; count > 0 {
				violation = fmt.Errorf("%d retries were unavailable without a fault", count)
			}
			testutil.RequireKnownIssue(t, violation)
		})
	}
}
