package database

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// addFailedDecision stores one of which every member has failed.
func addFailedDecision(t *testing.T, d *Database, index int) *incident {
	added := newIncident(t, d, index)
	for member := range added.spec.Members {
		added.reportRecord(member, setFailed)
	}
	return added
}

// addFinishedDecision stores an incident whose resolution every member has.
func addFinishedDecision(t *testing.T, d *Database, index int) {
	added := addFailedDecision(t, d, index)
	added.resolveDecision("alice", 0, 0)
	for member := range added.spec.Members {
		added.reportRecord(member, setFailed, added.copyResolution)
	}
}

func requireIncidents(t *testing.T, d *Database, expectedCount int) {
	t.Helper()
	count, byType := d.CountIncidents()
	require.Equal(t, []any{expectedCount, alarm.Counts{alarm.Failed: expectedCount}}, []any{count, byType}, "incidents")
}

func TestRetentionKeepsWhatIsUnresolved(t *testing.T) {
	fs := vfs.NewMem()
	d := reopenDatabase(t, nil, fs)
	open, acknowledged, undelivered := addFailedDecision(t, d, 0), addFailedDecision(t, d, 1), addFailedDecision(t, d, 2)
	acknowledged.acknowledgeAlarms()
	undelivered.resolveDecision("alice", 0, 0)
	addFinishedDecision(t, d, 4)
	require.NoError(t, d.SetStationAlarms(benchmarkStart, map[StationAlarmKey]string{{Station: 1, Type: client.AlarmSilent}: ""}))
	for range 2 {
		deleteBefore(t, d, benchmarkStart.Add(oneDay))
		d = reopenDatabase(t, d, fs)
		requireIncidents(t, d, 2)
		byMember, err := d.ListByMember(2, Span{Limit: 9})
		require.NoError(t, err)
		tagged, err := d.ListTagged(decision.Tag(open.spec.GetActionID()))
		require.NoError(t, err)
		withoutResolution, err := d.ListUndelivered(Span{})
		require.NoError(t, err)
		require.Equal(t, []int{3, 3, 3, 1}, []int{countDecisions(t, d), len(byMember), len(tagged), len(withoutResolution)})
		isStationAlarm := map[bool]bool{}
		_, err = d.ScanHistory(HistorySpan{}, func(entry HistoryEntry) bool {
			isStationAlarm[entry.Summary == nil] = true
			return true
		})
		require.NoError(t, err)
		require.Len(t, isStationAlarm, 2, "kinds of alarms in the history")
	}
	open.db = d
	open.resolveDecision("alice", 0, 0)
	for member := range open.spec.Members {
		open.reportRecord(member, setFailed, open.copyResolution)
	}
	deleteBefore(t, d, benchmarkStart.Add(oneDay))
	require.Equal(t, 2, countDecisions(t, d), "decisions after one has finished")
	require.NoError(t, d.Close())
}

func TestIndexOfIncidentsIsRebuiltAfterAWriteOfAnEarlierRelease(t *testing.T) {
	fs := vfs.NewMem()
	d := reopenDatabase(t, nil, fs)
	missing := addFailedDecision(t, d, 0)
	missing.acknowledgeAlarms()
	addFailedDecision(t, d, 1)
	addFinishedDecision(t, d, 2)
	d.disk.hasIncidentIndex = false
	require.NoError(t, d.disk.writeBatch(func(batch *pebble.Batch) error {
		_ = batch.Delete(makeKey([]byte{incidentPrefix}, missing.spec.ID), nil)
		return batch.Set(makeKey([]byte{incidentPrefix}, newIncident(t, d, 2).spec.ID), nil, nil)
	}))
	for range 2 {
		d = reopenDatabase(t, d, fs)
		requireIncidents(t, d, 2)
		require.Equal(t, []decision.ID{missing.spec.ID}, d.ListIncidents(true), "acknowledged incidents")
	}
	require.NoError(t, d.Close())
}

func TestUncertainTestDecisionRaisesNoAlarm(t *testing.T) {
	for isTest, expected := range map[bool][]string{false: {"uncertain 111"}, true: nil} {
		i := newIncident(t, openInMemory(t), 0)
		i.spec.Test, i.spec.Deadline = isTest, time.Minute
		i.reportRecord(0, func(r *decision.Record) {
			r.Outcome, r.Group, r.Threshold = protocol.OutcomeNoGo, protocol.GroupUncertain, 3
		})
		i.markOverdue()
		i.requireOpenAlarms(expected...)
	}
}
