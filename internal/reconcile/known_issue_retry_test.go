package reconcile_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueBothMembersOfAPartitionedPairRetryOneKey(t *testing.T) {
	n, members := startMembers(t, 4)
	pair, replacements, executedCount := members[:2], members[2:], 0
	for index, p := range pair {
		p.isDark, pair[1-index].isDark = false, true
		n.runFor(time.Minute)
		first := p.runAttempt(decision.Request{IdempotencyKey: "key"}, pair...)
		_, _ = p.tryAttempt(decision.Request{RetryOf: first}, replacements[index])
		n.runFor(decisionDeadline + settleTime)
		executedCount += p.countEvents(decision.EventExecute)
	}
	var violation error
	if executedCount > 1 {
		violation = fmt.Errorf("%d retries of one action executed, expected at most 1", executedCount)
	}
	require.KnownIssue(t, violation)
}
