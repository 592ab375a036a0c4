package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// newEarliestRecord returns a decision of five minutes ago that executed after 12 s of its hour.
func (s *scriptedFleet) newEarliestRecord() decision.Record {
	record := s.newRecord(time.Now().Add(-5 * time.Minute))
	spec := &record.Spec
	spec.SettleAt, spec.CloseAt, spec.Deadline = time.Hour-2*time.Second, time.Hour-time.Second, time.Hour
	spec.CutoffSpan, record.FirstCutoff = 50*time.Second, 3*time.Second
	return record
}

func TestCentreShowsEarlyExecutionFromAnyMember(t *testing.T) {
	s := startScriptedFleet(t)
	record := s.newEarliestRecord()
	id, members := record.Spec.ID, record.Spec.Members
	requireExecuteAt := func(expected time.Duration) {
		t.Helper()
		shown, err := s.client.Get(t.Context(), id.String(), 0)
		require.NoError(t, err)
		require.Equal(t, client.ExecutionEarliest, shown.ExecutionMode, "execution mode")
		require.Equal(t, expected, shown.ExecuteAt.Sub(id.CreatedAt()), "execute_at")
	}
	s.saveRecord(&decision.Record{Spec: record.Spec, Threshold: record.Threshold, FirstCutoff: record.FirstCutoff}, members[1:]...)
	requireExecuteAt(time.Hour)
	s.saveRecord(&record, id.Initiator())
	requireExecuteAt(12 * time.Second)
	inspection, err := s.centre.Inspect(t.Context(), id)
	require.NoError(t, err)
	require.Equal(t, record.Threshold, inspection.Threshold, "threshold")
}

func TestCentreTimesUncertainAlarmFromEarlyClose(t *testing.T) {
	testutil.SkipIfShort(t)
	s := startScriptedFleet(t)
	completed := s.newEarliestRecord()
	s.saveRecord(&decision.Record{
		Spec: completed.Spec, Threshold: completed.Threshold, FirstCutoff: completed.FirstCutoff, Group: protocol.GroupUncertain,
		Durable: protocol.Durable{Vote: protocol.VoteYes, Level: completed.Threshold - 1, Outcome: protocol.OutcomeNoGo},
	}, completed.Spec.Members[1])
	testutil.WaitUntil(t, "the uncertain alarm is open", func() bool { return s.db.GetAlarmCounts()[alarm.Uncertain] == 1 })
}
