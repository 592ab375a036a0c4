package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

func TestRestoredStateFileGetsTheInterlockOfALaterAlarmOnce(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		for action, age := range map[string]time.Duration{"close 1": time.Minute, "close 3": time.Hour} {
			s.updateDecision(action, func(d *client.Decision) {
				d.CreatedAt, d.Vote, d.Outcome, d.Confirmation, d.Result = scriptedTime.Add(-age), client.VoteYes, client.OutcomeGo, client.ConfirmationFailed, client.ResultSwitched
			})
		}
		// The file has seen "close 3", so it lacks that interlock because of a release.
		require.NoError(t, s.restoration.completeRestoredState(s.ctx, scriptedTime.Add(-time.Hour)))
		require.Equal(t, []string{"close 1"}, s.interlocks.ListHolders())

		require.NoError(t, s.interlocks.Release("close 1"))
		require.NoError(t, s.restoration.completeRestoredState(s.ctx, s.file.state.getCoverageEnd()))
		require.Empty(t, s.interlocks.ListHolders())
	})
}

func TestYesFollowsTheRecordOfItsProposal(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.updateDecision("close 1", func(d *client.Decision) { d.CreatedAt = scriptedTime })
		s.acceptAction("close 1")
		saved, err := loadState(s.directory, nil)
		require.NoError(t, err)
		require.Equal(t, scriptedTime, saved.state.getCoverageEnd())
	})
}

func TestStateFileOfAnEarlierVersionIsNotTakenForAnOldCopy(t *testing.T) {
	earlier := state{RebuiltAt: scriptedTime}
	require.Zero(t, earlier.getCoverageEnd())
}

func TestRebuiltStateFileCoversTheTimeOfItsRebuild(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		require.NoError(t, s.restoration.rebuildState(s.ctx))
		require.NotZero(t, s.file.state.getCoverageEnd())
	})
}

func TestRestoredStateFileTakesNoInterlockThatALaterGoHasUsed(t *testing.T) {
	runSubstation(t, "50ms", func(t *testing.T, s *substation) {
		s.switchgear.actions["close 3"] = s.switchgear.actions["close 1"]
		for action, age := range map[string]time.Duration{"close 1": time.Hour, "close 3": time.Minute} {
			s.updateDecision(action, func(d *client.Decision) {
				d.CreatedAt, d.ExecuteAt = scriptedTime.Add(-age), scriptedTime.Add(-age)
				d.Vote, d.Outcome, d.Confirmation, d.Result = client.VoteYes, client.OutcomeGo, client.ConfirmationCompleted, client.ResultSwitched
			})
		}
		s.updateDecision("close 1", func(d *client.Decision) { d.Confirmation = client.ConfirmationFailed })
		require.NoError(t, s.restoration.completeRestoredState(s.ctx, scriptedTime.Add(-2*time.Hour)))
		require.Empty(t, s.interlocks.ListHolders())
	})
}

func TestObsoleteHolderInARestoredStateFileYieldsToALaterAlarm(t *testing.T) {
	for confirmation, expectedHolder := range map[client.Confirmation]string{
		client.ConfirmationCompleted: "close 1", client.ConfirmationFailed: "close 1", client.ConfirmationPending: "only require",
	} {
		t.Run(string(confirmation), func(t *testing.T) {
			runSubstation(t, "50ms", func(t *testing.T, s *substation) {
				holder := s.updateDecision("only require", func(d *client.Decision) {
					d.CreatedAt, d.ExecuteAt = scriptedTime.Add(-time.Hour), scriptedTime.Add(-time.Hour)
					d.Vote, d.Outcome, d.Confirmation = client.VoteYes, client.OutcomeGo, confirmation
				})
				s.updateDecision("close 1", func(d *client.Decision) {
					d.CreatedAt, d.ExecuteAt = scriptedTime.Add(-time.Minute), scriptedTime.Add(-time.Minute)
					d.Vote, d.Outcome, d.Confirmation, d.Result = client.VoteYes, client.OutcomeGo, client.ConfirmationFailed, client.ResultSwitched
				})
				require.NoError(t, s.interlocks.Reserve(holder.ID, "Q1"))
				require.NoError(t, s.restoration.completeRestoredState(s.ctx, holder.CreatedAt))
				require.NoError(t, s.interlocks.Update(holder))
				require.Equal(t, "close 1", s.interlocks.GetHolder("Q11"))
				require.Equal(t, expectedHolder, s.interlocks.GetHolder("Q1"))
			})
		})
	}
}
