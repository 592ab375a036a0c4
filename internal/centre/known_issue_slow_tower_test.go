package centre_test

import (
	"errors"
	"testing"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueCancellationInASlowTowerMissesAnAutomaticRetryAfterARestart(t *testing.T) {
	t.Parallel()
	runSlowTowerTest(t, func(s *slowTowerTest) {
		automatic := buildOrder(append(s.slowMembers, s.initiator)...)
		automatic.RetryOf = s.cancelHiddenRetry(s.slowMembers[0], s.slowMembers...)
		automatic.IdempotencyKey = decision.FormatAutomaticRetryKey(automatic.RetryOf.String())
		s.setClockOffset(0)
		for _, member := range s.slowMembers {
			member.startProcess()
		}
		s.requireExecutionCount(0)
		s.openDecision(s.initiator, automatic)
		var violation error
		if s.runFor(orderDuration); len(s.executed) > 0 {
			violation = errors.New("the automatic retry of a retry from before the cancellation has switched")
		}
		require.KnownIssue(s.t, violation)
	})
}
