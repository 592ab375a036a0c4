package database

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func TestLateExecutionAlarmsThoughAllHaveSwitched(t *testing.T) {
	d := openInMemory(t)
	record := decision.Record{
		Spec: *newSpec(benchmarkStart, 0, 1, 2), Durable: protocol.Durable{Outcome: protocol.OutcomeGo}, Group: protocol.GroupAllGo,
		Execution: decision.ExecutionExecuted, Result: decision.ResultSwitched, Confirmation: decision.ConfirmationCompleted,
	}
	addEntry(t, d, 1, feed.NewRecordEntry(&record, 1))
	require.Equal(t, alarm.Counts{}, d.GetAlarmCounts(), "alarm counts")
	record.Execution, record.WasLate = decision.ExecutionMissed, true
	addEntry(t, d, 1, feed.NewRecordEntry(&record, 1))
	require.Equal(t, alarm.Counts{alarm.Missed: 1}, d.GetAlarmCounts(), "alarm counts")
}

func TestMissedMemberThatReportsSwitchedLeavesFailedBy(t *testing.T) {
	d := openInMemory(t)
	record := decision.Record{
		Spec: *newSpec(benchmarkStart, 0, 1, 2), Durable: protocol.Durable{Outcome: protocol.OutcomeGo}, Group: protocol.GroupAllGo,
		Execution: decision.ExecutionMissed, Confirmation: decision.ConfirmationFailed, Missed: protocol.OnlyMember(0), Switched: protocol.OnlyMember(1),
	}
	addEntry(t, d, 1, feed.NewRecordEntry(&record, 1))
	require.Equal(t, alarm.Counts{alarm.Failed: 1, alarm.Missed: 1}, d.GetAlarmCounts(), "alarm counts")
	record.Result, record.Switched = decision.ResultSwitched, protocol.AllMembers(2)
	addEntry(t, d, 1, feed.NewRecordEntry(&record, 1))
	require.Equal(t, alarm.Counts{alarm.Missed: 1}, d.GetAlarmCounts(), "alarm counts")
	summary, err := d.FindSummary(record.Spec.ID)
	require.NoError(t, err)
	view := summary.BuildView(benchmarkStart)
	require.Equal(t, []any{decision.ConfirmationCompleted, 0}, []any{view.Confirmation, len(view.FailedBy)}, "confirmation and length of FailedBy")
}

func TestConflictingResultAlarmsThoughAllHaveSwitched(t *testing.T) {
	d := openInMemory(t)
	record := decision.Record{
		Spec: *newSpec(benchmarkStart, 0, 1, 2), Durable: protocol.Durable{Outcome: protocol.OutcomeGo}, Group: protocol.GroupAllGo,
		Execution: decision.ExecutionExecuted, Result: decision.ResultSwitched, Confirmation: decision.ConfirmationCompleted, HasConflictingResult: true,
	}
	addEntry(t, d, 2, feed.NewRecordEntry(&record, 2))
	require.Equal(t, alarm.Counts{alarm.ConflictingResult: 1}, d.GetAlarmCounts(), "alarm counts")
	summary, err := d.FindSummary(record.Spec.ID)
	require.NoError(t, err)
	require.Equal(t, record.Spec.Members[1:], summary.BuildView(benchmarkStart).ConflictingResultBy, "ConflictingResultBy")
}
