package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

func TestViolationAfterAMissedWindowIsAFailureAlthoughItEnds(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("only require")
		readCount := 0
		s.server.setInterceptor(func(state *serverState, _ serverRequest) byte {
			state.units[1].position = addressOpen
			if readCount++; readCount == 1 {
				state.units[1].position = addressClosed
			}
			return 0
		})
		s.executeAction("only require", 0)
		s.requireResult("only require", client.ResultFailed)
	})
}

func TestReleaseDoesNotFreeASplitThatFollowedIt(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.acceptAction("close 1")
		s.updateDecision("close 1", func(d *client.Decision) {
			d.Outcome, d.Group, d.ExecuteAt = client.OutcomeNoGo, client.GroupSplit, scriptedTime.Add(-time.Minute)
		})
		s.reviewHolders(s.ctx, time.Now().Add(-time.Hour))
		require.Equal(t, []string{"close 1"}, s.interlocks.ListHolders())
		s.reviewHolders(s.ctx, time.Now())
		require.Empty(t, s.interlocks.ListHolders())
	})
}
