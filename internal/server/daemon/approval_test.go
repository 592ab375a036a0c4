package daemon

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

// runInterlockController answers each proposal with the result of check, and reports every execute as switched.
func (s *testStation) runInterlockController(t *testing.T, check func(client.Decision) error) {
	interlocks := s.NewInterlocks(nil, func(map[string]string) error { return nil })
	stream := s.NewStream(t.Context(), client.StreamOptions{Role: client.RoleController})
	require.NoError(t, stream.Connect())
	go func() {
		defer stream.Close()
		// A failed call shows in the decision.
		for event, err := stream.Next(); err == nil; event, err = stream.Next() {
			switch proposal := event.Decision; event.Type {
			case client.EventProposed:
				go func() {
					_, _ = interlocks.Vote(t.Context(), proposal, []string{"Q1"}, func(context.Context) error { return check(proposal) })
				}()
			case client.EventExecute:
				_, _ = s.ReportResult(t.Context(), proposal.ID, client.ResultSwitched)
			}
		}
	}()
}

func openWithOwnVote(t *testing.T, check func(client.Decision) error) client.Decision {
	t.Parallel()
	stations := startReadyFleet(t, 2)
	stations[0].runInterlockController(t, check)
	stations[1].runController(t)
	opened, err := stations[0].Open(t.Context(), stations[0].makeOpenRequest(t, "s1"))
	require.NoError(t, err)
	require.Equal(t, client.VoteYes, opened.Vote, "vote of the opening request")
	apitest.WaitForSavedOutcome(t, stations[1].Client, opened.ID)
	ended, err := stations[1].WaitForConfirmation(t.Context(), opened.ID)
	require.NoError(t, err)
	return ended
}

func TestInterlockCancelsAnOpeningYesAfterCommitAt(t *testing.T) {
	testutil.SkipIfShort(t)
	ended := openWithOwnVote(t, func(proposal client.Decision) error {
		time.Sleep(time.Until(proposal.CommitAt) + 100*time.Millisecond)
		return errors.New("the earthing switch is closed")
	})
	require.Equal(t, client.OutcomeNoGo, ended.Outcome, "outcome")
}

func TestInterlockApprovesAnOpeningYes(t *testing.T) {
	testutil.SkipIfShort(t)
	require.Equal(t, client.ConfirmationCompleted, openWithOwnVote(t, func(client.Decision) error { return nil }).Confirmation, "confirmation")
}

func TestReturnedControllerMustApproveAgain(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, expected := range map[string]client.Outcome{"with a new yes": client.OutcomeGo, "without": client.OutcomeNoGo} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stations := startReadyFleet(t, 2)
			stations[1].runController(t)
			returning := stations[0]
			returning.NewInterlocks(nil, nil).DeclareRechecks()
			opened, err := returning.Open(t.Context(), returning.makeOpenRequest(t, "s1"))
			require.NoError(t, err)
			_, err = returning.Vote(t.Context(), opened.ID, client.VoteYes)
			require.NoError(t, err)
			returning.runInterlockController(t, func(client.Decision) error {
				if expected == client.OutcomeNoGo {
					<-t.Context().Done()
				}
				return nil
			})
			ended := apitest.WaitForSavedOutcome(t, returning.Client, opened.ID)
			require.Equal(t, expected, ended.Outcome, "outcome")
		})
	}
}
