package control

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

func TestStoppingControllerLetsNoFurtherDecisionCommit(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.acceptAction("close 2")
		defer s.shutdown.holdShutdown()()
		signalled, sendSignal := context.WithCancel(s.ctx)
		delayed, cancel := s.shutdown.delayShutdown(signalled, s.hasExecutionNear)
		defer cancel()
		sendSignal()
		s.waitUntil("the signal has arrived", s.shutdown.isStopping.Load)
		require.Equal(t, client.VoteNo, s.proposeAction("close 3").Vote)
		require.Contains(t, s.getDecision("close 3").Note, "stopping")
		s.cancelIfUnsafe(delayed, s.getDecision("close 1"), time.Second)
		s.requireCancellation("close 1", "stopping")
		s.cancelIfUnsafe(delayed, s.getDecision("close 2"), time.Minute)
		require.Equal(t, client.OutcomePending, s.getDecision("close 2").Outcome, "a decision that the next process can take over")
	})
}
