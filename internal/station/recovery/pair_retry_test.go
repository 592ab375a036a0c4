package recovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestOneMemberOfAPartitionedPairRetriesAKeyThatBothHaveOpened(t *testing.T) {
	n, members := startMembers(t, 4)
	pair, replacements, executedCounts := members[:2], members[2:], []int(nil)
	for index, p := range pair {
		p.isDark, pair[1-index].isDark = false, true
		n.runFor(time.Minute)
		first := p.runAttempt(decision.Request{IdempotencyKey: "key"}, pair...)
		_, _ = p.tryAttempt(decision.Request{RetryOf: first}, replacements[index])
		n.runFor(decisionDeadline + settleTime)
		executedCounts = append(executedCounts, p.countEvents(decision.EventExecute))
	}
	require.Equal(t, []int{1, 0}, executedCounts, "executions at each member")
}

// The build before this rule lets the initiator of a pair retry alone, so its partner must not.
func TestPartnerOfAPairDoesNotRetryWithoutTheInitiator(t *testing.T) {
	n, members := startMembers(t, 3)
	partner, initiator := members[0], members[1]
	first := initiator.runVetoedAttempt(decision.Request{IdempotencyKey: "key"}, partner)
	initiator.isDark = true
	n.runFor(time.Minute)
	_, err := partner.tryAttempt(decision.Request{RetryOf: first}, members[2])
	require.Equal(t, decision.CodeConflict, decision.GetErrorCode(err), "error code")
}
