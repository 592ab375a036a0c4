package centre_test

import (
	"errors"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueRetryWithoutAStoppedCancellerInASlowTowerSwitches(t *testing.T) {
	t.Parallel()
	runSlowTowerTest(t, func(s *slowTowerTest) {
		s.setClockOffset(0)
		s.runFor(orderDuration)
		canceller, kept := s.slowMembers[1], s.stations[5:8:8]
		order := buildOrder(append(kept, canceller)...)
		order.IdempotencyKey = "order-8"
		first := s.runVetoedDecision(s.initiator, order)
		s.setClockOffset(-4 * time.Second)
		s.runFor(orderDuration)

		s.initiator.cutAfterOpening = 12 * time.Second
		s.openDecision(s.initiator, buildExplicitRetry(first, kept...))
		s.runFor(200 * time.Millisecond)
		require.NoError(s.t, s.tryCancel(canceller, first))
		canceller.stopProcess()
		s.setClockOffset(0)
		var violation error
		if s.runFor(orderDuration); len(s.executed) > 0 {
			violation = errors.New("a retry from before the cancellation has switched")
		}
		require.KnownIssue(s.t, violation)
	})
}
