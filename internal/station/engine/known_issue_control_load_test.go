package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// Admission does not count a retry's round, so the relays drop it, and the caller waits for its timeout in place of a prompt busy.
func TestKnownIssueRetriesOverloadNarrowFieldRelays(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	result := retryLoad{linkRate: "128kbit", openInterval: time.Second, retryInterval: 200 * time.Millisecond}.run(t, 1)
	require.Zero(t, result.noGoCount, "admitted decisions with NO-GO")
	var violation error
	if count := result.counts[decision.CodeUnavailable]; count > 0 {
		violation = fmt.Errorf("%d retries were unavailable without a fault", count)
	}
	testutil.RequireKnownIssue(t, violation)
}
