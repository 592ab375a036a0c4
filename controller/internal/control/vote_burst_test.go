package control

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

func TestBurstOfVotesYieldsToTheLastCheckOfAPendingDecision(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 3")
		// The reads stand for votes that began together, over maxCheckAge before commit_at. With this many, the queue is never empty on a busy host.
		priority := getVotePriority()
		for range 32 {
			s.tasks.Go(func() error {
				for s.ctx.Err() == nil {
					_, _ = s.switchgear.devices["Q5"].ReadState(s.ctx, priority, false) // It only loads the connection.
				}
				return nil
			})
		}
		s.saturateConnection(priority)
		ctx, cancel := context.WithTimeout(s.ctx, waitTimeout)
		defer cancel()
		s.cancelIfUnsafe(ctx, s.getDecision("close 3"), maxCheckAge)
		require.Equal(t, client.OutcomePending, s.getDecision("close 3").Outcome)
	})
}
