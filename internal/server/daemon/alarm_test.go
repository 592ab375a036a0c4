package daemon

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// runVotingController votes YES on every proposal, takes every execute, and never reports a result.
func (s *testStation) runVotingController(t *testing.T) {
	t.Helper()
	stream := s.NewStream(t.Context(), client.StreamOptions{Role: client.RoleController})
	require.NoError(t, stream.Connect())
	go func() {
		defer stream.Close()
		for event, err := stream.Next(); err == nil; event, err = stream.Next() {
			if event.Type == client.EventProposed {
				_, _ = s.Vote(t.Context(), event.Decision.ID, client.VoteYes) // A failure shows in the outcome.
			}
		}
	}()
}

func TestAlarmMetricLastsUntilALateResultArrives(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	configs, _ := createFleet(t, 2)
	for index := range configs {
		configs[index].ConfirmTimeout = time.Second
	}
	stations := startReadyStations(t, configs)
	stations[0].runController(t)
	stations[1].runVotingController(t)
	opened, err := stations[0].Open(t.Context(), stations[0].makeOpenRequest(t, "s1"))
	require.NoError(t, err)

	overdue, err := stations[0].WaitForConfirmation(t.Context(), opened.ID)
	require.NoError(t, err)
	require.Equal(t, []any{client.ConfirmationUnconfirmed, []string{"s1"}}, []any{overdue.Confirmation, overdue.Unreported}, "confirmation")
	stations[0].waitForMetric(t, `gonogo_open_alarms\{alarm="unconfirmed"\} 1`)
	stations[1].waitForMetric(t, `gonogo_live_decisions 0`)

	_, err = stations[1].ReportResult(t.Context(), opened.ID, client.ResultFailed)
	require.NoError(t, err)
	stations[0].waitForMetric(t, `gonogo_open_alarms\{alarm="unconfirmed"\} 0`)
	stations[0].waitForMetric(t, `gonogo_open_alarms\{alarm="failed"\} 1`)
	stations[0].waitForMetric(t, `gonogo_failed_total 1`)
}

func TestContradictoryResultIsCounted(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	stations := startReadyFleet(t, 2)
	executed := stations[0].runController(t)
	stations[1].runController(t)
	opened, err := stations[0].Open(t.Context(), stations[0].makeOpenRequest(t, "s1"))
	require.NoError(t, err)
	requireExecution(t, executed, opened)
	_, err = stations[0].ReportResult(t.Context(), opened.ID, client.ResultSwitched)
	require.NoError(t, err)
	stations[0].waitForMetric(t, "gonogo_conflicting_results_total 0")
	_, err = stations[0].ReportResult(t.Context(), opened.ID, client.ResultFailed)
	require.Equal(t, client.CodeConflict, client.GetErrorCode(err), "error code")
	stations[0].waitForMetric(t, "gonogo_conflicting_results_total 1")
	stations[0].waitForMetric(t, "gonogo_unrecorded_conflicting_results_total 0")

	expiredID := decision.NewID(time.Now().AddDate(-5, 0, 0), 1, [decision.IDRandomBytes]byte{})
	_, err = stations[0].ReportResult(t.Context(), expiredID.String(), client.ResultSwitched)
	require.Equal(t, client.CodeConflict, client.GetErrorCode(err), "error code without a record")
	stations[0].waitForMetric(t, "gonogo_unrecorded_conflicting_results_total 1")
}

func TestContradictoryResultIsSavedBeforeItsRefusal(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, isLive := range map[string]bool{"live": true, "finished": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stations := startReadyFleet(t, 2)
			station, executed := stations[0], stations[0].runController(t)
			// The decision stays live while the result of s1 is missing.
			if isLive {
				stations[1].runVotingController(t)
			} else {
				stations[1].runController(t)
			}
			opened, err := station.Open(t.Context(), station.makeOpenRequest(t, "s1"))
			require.NoError(t, err)
			requireExecution(t, executed, opened)
			_, err = station.ReportResult(t.Context(), opened.ID, client.ResultSwitched)
			require.NoError(t, err)
			if !isLive {
				station.waitForMetric(t, "gonogo_live_decisions 0")
			}
			station.isStalled.Store(true)
			result := make(chan error, 1)
			go func() {
				_, err := station.ReportResult(t.Context(), opened.ID, client.ResultFailed)
				result <- err
			}()
			station.waitForMetric(t, `gonogo_sync_in_progress_seconds (0\.)?[1-9][\d.]*`)
			answerCount := len(result)
			station.isStalled.Store(false)
			require.Zero(t, answerCount, "answers before the sync")
			require.Equal(t, client.CodeConflict, client.GetErrorCode(<-result), "error code")
		})
	}
}

func TestContradictoryResultIsNotRefusedWhileUnsaved(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	stations := startReadyFleet(t, 2)
	station, executed := stations[0], stations[0].runController(t)
	stations[1].runController(t)
	opened, err := station.Open(t.Context(), station.makeOpenRequest(t, "s1"))
	require.NoError(t, err)
	requireExecution(t, executed, opened)
	_, err = station.ReportResult(t.Context(), opened.ID, client.ResultSwitched)
	require.NoError(t, err)
	station.isStalled.Store(true)
	defer station.isStalled.Store(false)
	// The API ends a call after 10 s.
	ctx, cancel := context.WithTimeout(t.Context(), 12*time.Second)
	defer cancel()
	if _, err = station.ReportResult(ctx, opened.ID, client.ResultFailed); err == nil || client.GetErrorCode(err) == client.CodeConflict {
		t.Errorf("ReportResult returned %v while the sync was stalled, expected a timeout", err)
	}
}
