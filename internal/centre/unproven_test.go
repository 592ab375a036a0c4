package centre_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func (s *scriptedFleet) getListedOutcome(t *testing.T) client.Outcome {
	page, err := s.client.List(t.Context(), client.ListRequest{})
	require.NoError(t, err)
	return page.Decisions[0].Outcome
}

func TestWaitForADecisionWithNoReportEndsAtItsAlarm(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	s := startScriptedFleet(t)
	s.setDownStations(1, 2, 3)
	record := &decision.Record{Spec: s.newIncident("").Spec}
	s.saveRecord(record, 2, 3)
	s.waitForAlarms(t, "1 unconfirmed [Station <1> Station <2> Station <3>]")
	require.Equal(t, client.OutcomeUnknown, s.getListedOutcome(t), "outcome")
	ended, err := s.client.WaitForConfirmation(t.Context(), record.Spec.ID.String())
	require.NoError(t, err)
	require.Equal(t, client.ConfirmationUnconfirmed, ended.Confirmation, "confirmation")
}

func TestSavedOutcomeAtACentreNeverChanges(t *testing.T) {
	t.Parallel()
	for _, outcome := range []protocol.Outcome{protocol.OutcomeGo, protocol.OutcomeNoGo} {
		s := startScriptedFleet(t)
		record := &decision.Record{Spec: s.newIncident("").Spec, Durable: protocol.Durable{Vote: protocol.VoteYes, Outcome: protocol.OutcomeNoGo}, Group: protocol.GroupUncertain}
		s.saveRecord(record, 3)
		require.False(t, s.getListedOutcome(t).IsSaved(), "IsSaved while a member may have GO")
		record.Outcome = outcome
		s.saveRecord(record, 1, 2)
		require.Equal(t, client.Outcome(outcome), s.getListedOutcome(t), "outcome")
	}
}

func TestInspectionOfAnUnreportedDecisionHasItsSpec(t *testing.T) {
	t.Parallel()
	s := startScriptedFleet(t)
	record := s.newIncident(decision.ConfirmationCompleted)
	s.setAnswerCall(func(*feed.Call, *feed.Reply) *feed.Reply { return &feed.Reply{Entry: feed.NewRecordEntry(record, 1)} })
	inspection, err := s.centre.Inspect(t.Context(), record.Spec.ID)
	require.NoError(t, err)
	require.Equal(t, record.Spec.Rounds, inspection.View.Spec.Rounds, "rounds")
}

func TestStoredHealthIsNotShownAsCurrent(t *testing.T) {
	t.Parallel()
	s := startScriptedFleet(t)
	// This bypasses the running centre, as a report from before its start does.
	s.saveReports(s.newReport(1))
	state := s.centre.Stations.DescribeFleet().Stations[0]
	require.Equal(t, []bool{false, false}, []bool{state.Ready, state.Controller}, "ready and controller")
	s.centre.HandleEvent(newReportEvent(s.newReport(1)))
	require.True(t, s.centre.Stations.DescribeFleet().Stations[0].Ready, "ready after a report")
}

func TestCentreWhoseClockIsAheadWaitsForTheMembersResults(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	s := startScriptedFleet(t)
	completed := s.newIncident(decision.ConfirmationCompleted)
	scheduled := *completed
	scheduled.Confirmation, scheduled.Execution, scheduled.Result = decision.ConfirmationPending, decision.ExecutionNone, decision.ResultNone
	var callCount atomic.Int64
	s.setAnswerCall(func(*feed.Call, *feed.Reply) *feed.Reply {
		if callCount.Add(1) == 1 {
			return &feed.Reply{Entry: feed.NewRecordEntry(&scheduled, 1)}
		}
		return &feed.Reply{Entry: feed.NewRecordEntry(completed, 1)}
	})
	s.saveRecord(&scheduled, 2, 3)
	testutil.WaitUntil(t, "the timer has ended", func() bool { return s.db.ListTimersBefore(time.Now()) == nil })
	page, err := s.client.ListDecisionAlarms(t.Context(), completed.Spec.ID.String())
	require.NoError(t, err)
	require.Equal(t, []client.Alarm{}, page.Alarms, "alarms")
}

func TestStatusCountsAConflictingResult(t *testing.T) {
	t.Parallel()
	s := startScriptedFleet(t)
	record := s.newIncident(decision.ConfirmationCompleted)
	record.HasConflictingResult = true
	s.saveRecord(record)
	status, err := s.centre.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, alarm.Counts{alarm.ConflictingResult: 1}, status.OpenAlarms, "open alarms")
}

func TestFurtherFailureHasItsOwnEvent(t *testing.T) {
	t.Parallel()
	s := startScriptedFleet(t)
	record := s.newIncident(decision.ConfirmationFailed)
	record.Failed = 0b010
	s.saveRecord(record, 2, 3)
	record.Failed = 0b110
	_, events, err := centre.SaveReports(s.db, time.Now(), []centre.ReceivedReport{s.newReport(1, feed.NewRecordEntry(record, 1))})
	require.NoError(t, err)
	require.Equal(t, 1, len(events), "event count")
	require.Equal(t, record.Spec.ID.String()+".failed.3", events[0].FormatID(), "event ID")
}
