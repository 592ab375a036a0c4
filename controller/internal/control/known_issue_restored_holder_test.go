package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

// This test is expected to fail: it passes only while the bug exists.
func TestKnownIssueHolderInARestoredStateFileHidesALaterAlarm(t *testing.T) {
	s := startSubstation(t, "50ms")
	completed := s.updateDecision("only require", func(d *client.Decision) {
		d.CreatedAt, d.Vote, d.Outcome, d.Confirmation = scriptedTime.Add(-time.Hour), client.VoteYes, client.OutcomeGo, client.ConfirmationCompleted
	})
	s.updateDecision("close 1", func(d *client.Decision) {
		d.CreatedAt, d.Vote, d.Outcome, d.Confirmation, d.Result = scriptedTime.Add(-time.Minute), client.VoteYes, client.OutcomeGo, client.ConfirmationFailed, client.ResultSwitched
	})
	require.NoError(t, s.interlocks.Reserve(completed.ID, "Q1"))
	require.NoError(t, s.completeRestoredState(s.ctx, completed.CreatedAt))
	require.NoError(t, s.interlocks.Update(completed))
	require.Equal(t, "close 1", s.interlocks.GetHolder("Q11"))
	require.Empty(t, s.interlocks.GetHolder("Q1"), knownIssueGone)
}
