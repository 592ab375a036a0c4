package control

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// saturateConnection keeps reads with priority waiting until the test ends.
func (s *substation) saturateConnection(priority equipment.Priority) {
	s.server.updateState(func(state *serverState) { state.responseTime = 20 * time.Millisecond })
	for _, name := range []string{"Q5", "Q6", "Q7", "Q8"} {
		s.tasks.Go(func() error {
			for s.ctx.Err() == nil {
				_, _ = s.switchgear.devices[name].ReadState(s.ctx, priority, false) // It only loads the connection.
			}
			return nil
		})
	}
	time.Sleep(retryInterval)
}

func TestStarvedCheckStillCancelsBeforeCommitAt(t *testing.T) {
	for name, test := range map[string]struct {
		priority     equipment.Priority
		expectedNote string
	}{
		"behind other checks": {equipment.Priority{DueAt: time.Now().Add(-time.Minute)}, "Q13"},
		"behind windows":      {equipment.Priority{Urgency: equipment.UrgencyCheck}, "before commit_at"},
	} {
		t.Run(name, func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				s.acceptAction("close 3")
				s.saturateConnection(test.priority)
				s.server.updateState(func(state *serverState) { state.units[13].position = addressClosed })
				ctx, cancel := context.WithTimeout(s.ctx, waitTimeout)
				defer cancel()
				s.cancelIfUnsafe(ctx, s.getDecision("close 3"), maxCheckAge)
				s.requireCancellation("close 3", test.expectedNote)
			})
		})
	}
}

func TestFirstReadBackPrecedesWaitingChecks(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 3")
		s.saturateConnection(equipment.Priority{DueAt: time.Now()})
		s.executeAction("close 3", waitTimeout)
		require.Eventually(t, func() bool { return s.getDecision("close 3").Result == client.ResultSwitched }, maxCheckDeferral, 5*time.Millisecond)
	})
}
