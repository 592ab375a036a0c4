package database

import (
	"testing"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/require"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func TestLateExecutionAlarmsThoughAllHaveSwitched(t *testing.T) {
	d := openInMemory(t)
	record := decision.Record{
		Spec: *newSpec(benchmarkStart, 0, 1, 2), Durable: protocol.Durable{Outcome: protocol.OutcomeGo}, Group: protocol.GroupAllGo,
		Execution: decision.ExecutionExecuted, Result: decision.ResultSwitched, Confirmation: decision.ConfirmationCompleted,
	}
	addEntry(t, d, 1, feed.NewRecordEntry(&record, 1))
	require.Equal(t, "alarm counts", d.GetAlarmCounts(), [AlarmTypeCount]int{})
	record.Execution, record.WasLate = decision.ExecutionMissed, true
	addEntry(t, d, 1, feed.NewRecordEntry(&record, 1))
	require.Equal(t, "alarm counts", d.GetAlarmCounts(), [AlarmTypeCount]int{AlarmMissed: 1})
}

func TestMissedMemberThatReportsSwitchedLeavesFailedBy(t *testing.T) {
	d := openInMemory(t)
	record := decision.Record{
		Spec: *newSpec(benchmarkStart, 0, 1, 2), Durable: protocol.Durable{Outcome: protocol.OutcomeGo}, Group: protocol.GroupAllGo,
		Execution: decision.ExecutionMissed, Confirmation: decision.ConfirmationFailed, Missed: protocol.OnlyMember(0), Switched: protocol.OnlyMember(1),
	}
	addEntry(t, d, 1, feed.NewRecordEntry(&record, 1))
	require.Equal(t, "alarm counts", d.GetAlarmCounts(), [AlarmTypeCount]int{AlarmFailed: 1, AlarmMissed: 1})
	record.Result, record.Switched = decision.ResultSwitched, protocol.AllMembers(2)
	addEntry(t, d, 1, feed.NewRecordEntry(&record, 1))
	require.Equal(t, "alarm counts", d.GetAlarmCounts(), [AlarmTypeCount]int{AlarmMissed: 1})
	summary, err := d.FindSummary(record.Spec.ID)
	require.NoError(t, err)
	view := summary.BuildView(benchmarkStart)
	require.Equal(t, "confirmation and length of FailedBy", []any{view.Confirmation, len(view.FailedBy)}, []any{decision.ConfirmationCompleted, 0})
}

func TestConflictingResultAlarmsThoughAllHaveSwitched(t *testing.T) {
	d := openInMemory(t)
	record := decision.Record{
		Spec: *newSpec(benchmarkStart, 0, 1, 2), Durable: protocol.Durable{Outcome: protocol.OutcomeGo}, Group: protocol.GroupAllGo,
		Execution: decision.ExecutionExecuted, Result: decision.ResultSwitched, Confirmation: decision.ConfirmationCompleted, HasConflictingResult: true,
	}
	addEntry(t, d, 2, feed.NewRecordEntry(&record, 2))
	require.Equal(t, "alarm counts", d.GetAlarmCounts(), [AlarmTypeCount]int{AlarmConflictingResult: 1})
	summary, err := d.FindSummary(record.Spec.ID)
	require.NoError(t, err)
	require.Equal(t, "ConflictingResultBy", summary.BuildView(benchmarkStart).ConflictingResultBy, record.Spec.Members[1:])
}
