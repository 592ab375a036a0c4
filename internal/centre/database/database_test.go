package database

import (
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func openInMemory(t *testing.T) *Database {
	d, err := Open(Options{Directory: "centre", FS: vfs.NewMem()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, d.Close()) })
	return d
}

func addEntry(t *testing.T, d *Database, station fleet.StationID, entry *feed.Entry) {
	_, err := d.Update(benchmarkStart, func(transaction *Transaction) { transaction.AddEntry(station, entry) })
	require.NoError(t, err)
}

func newSpec(createdAt time.Time, random byte, members ...fleet.StationID) *decision.Spec {
	return &decision.Spec{ID: decision.NewID(createdAt, members[0], [6]byte{random}), Members: members, Action: "a", Rounds: 50, Deadline: time.Minute}
}

func choose[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

func TestMergeIgnoresOrderAndRepetition(t *testing.T) {
	type report struct {
		station fleet.StationID
		entry   feed.Entry
	}
	random, spec := rand.New(rand.NewPCG(1, 1)), newSpec(benchmarkStart, 0, 1, 2, 3)
	resolutions := []*decision.Resolution{nil, nil, {By: "a", At: benchmarkStart}, {By: "b", At: benchmarkStart}, {By: "a", At: benchmarkStart.Add(time.Second)}}
	for range 2000 {
		reports := make([]report, 5)
		for index := range reports {
			reports[index] = report{choose(random, spec.Members), feed.Entry{
				ID: spec.ID, Spec: choose(random, []*decision.Spec{spec, nil, nil}),
				Own: decision.MemberState{
					Vote: choose(random, voteOrder), Status: choose(random, statusOrder), Reason: choose(random, append(reasonOrder[5:], decision.ReasonCancelled)),
					Execution: choose(random, executionOrder), Result: choose(random, resultOrder), Level: protocol.Level(random.IntN(3)),
				},
				GroupState: feed.GroupState{Group: choose(random, groupOrder), Confirmation: choose(random, confirmationOrder), Resolution: choose(random, resolutions), Details: feed.Details{
					HeldUpBy: protocol.MemberSet(random.IntN(8)), Failed: protocol.MemberSet(random.IntN(8)), OpenedBy: choose(random, []string{"", "a"}),
				}},
			}}
		}
		mergeAll := func() Summary {
			summary := Summary{ID: spec.ID}
			for _, r := range reports {
				summary.mergeEntry(r.station, &r.entry)
			}
			for index := range summary.States {
				summary.States[index].HasResolution = false // It follows the member's last entry.
			}
			return summary
		}
		expected := mergeAll()
		reports = append(reports, reports[:2]...)
		random.Shuffle(len(reports), func(i, j int) { reports[i], reports[j] = reports[j], reports[i] })
		require.Equal(t, expected, mergeAll(), "summary")
	}
}

func TestListByMemberEqualsFilteredList(t *testing.T) {
	d, random := openInMemory(t), rand.New(rand.NewPCG(2, 2))
	var ids []decision.ID
	for index := range 300 {
		// Few distinct times, so that decisions share milliseconds, at both ends of days with gaps between them.
		createdAt := benchmarkStart.AddDate(0, 0, choose(random, []int{0, 1, 2, 9, 4000})).Add(time.Duration(random.IntN(9)-4) * time.Millisecond)
		first := fleet.StationID(1 + random.IntN(8))
		spec := newSpec(createdAt, byte(index), first, first+fleet.StationID(1+random.IntN(3)))
		addEntry(t, d, first, &feed.Entry{ID: spec.ID, Spec: spec})
		ids = append(ids, spec.ID, decision.ID{})
	}
	for range 300 {
		station, span := fleet.StationID(1+random.IntN(12)), Span{From: choose(random, ids), IsDescending: random.IntN(2) == 0, Limit: 1000}
		expected, err := d.ListAll(span)
		require.NoError(t, err)
		expected = slices.DeleteFunc(expected, func(summary *Summary) bool { return !slices.Contains(summary.Stations, station) })
		span.Limit = 1 + random.IntN(40)
		actual, err := d.ListByMember(station, span)
		require.NoError(t, err)
		require.Equal(t, append([]*Summary{}, expected[:min(len(expected), span.Limit)]...), append([]*Summary{}, actual...), "summaries")
	}
}

func TestAlarmsOpenAndClose(t *testing.T) {
	d, spec := openInMemory(t), newSpec(benchmarkStart, 0, 1, 2, 3)
	report := func(station fleet.StationID, status decision.Status, result decision.Result, state feed.GroupState, expected ...alarm.Type) {
		t.Helper()
		addEntry(t, d, station, &feed.Entry{ID: spec.ID, Spec: spec, Own: decision.MemberState{Status: status, Result: result}, GroupState: state})
		var counts alarm.Counts
		for _, alarmType := range expected {
			counts[alarmType]++
			listed, err := d.ListAlarmed(alarmType, Span{Limit: 9})
			require.NoError(t, err)
			require.Equal(t, 1, len(listed), "listed alarms")
		}
		require.Equal(t, counts, d.GetAlarmCounts(), "alarm counts")
	}
	unconfirmed := feed.GroupState{Group: protocol.GroupUncertain, Confirmation: decision.ConfirmationUnconfirmed}
	report(1, decision.StatusGo, decision.ResultSwitched, unconfirmed, alarm.Unconfirmed)
	_, err := d.Update(benchmarkStart, func(transaction *Transaction) { transaction.MarkOverdue(spec.ID, benchmarkStart.Add(time.Minute)) })
	require.NoError(t, err)
	report(1, decision.StatusGo, decision.ResultSwitched, unconfirmed, alarm.Unconfirmed, alarm.Uncertain)
	// No member knows of the split yet.
	report(2, decision.StatusNoGo, "", feed.GroupState{Group: protocol.GroupUncertain}, alarm.Unconfirmed, alarm.Split, alarm.Failed)
	_, err = d.Update(benchmarkStart, func(transaction *Transaction) {
		transaction.EditSummary(spec.ID, func(summary *Summary, now time.Time) error { return summary.Acknowledge(now, nil, "operator") })
	})
	require.NoError(t, err)
	report(1, decision.StatusGo, decision.ResultSwitched, unconfirmed)
	report(3, decision.StatusGo, decision.ResultFailed, unconfirmed, alarm.Failed)

	deleteBefore(t, d, benchmarkStart.Add(23*time.Hour))
	report(3, decision.StatusGo, decision.ResultFailed, unconfirmed, alarm.Failed)
	resolved := &incident{t, d, spec}
	resolved.resolveDecision("alice", 0, 0)
	for _, member := range spec.Members {
		report(member, "", "", feed.GroupState{Resolution: resolved.getSummary().Resolution})
	}
	deleteBefore(t, d, benchmarkStart.Add(24*time.Hour))
	_, err = d.Update(benchmarkStart.Add(24*time.Hour), func(transaction *Transaction) {
		transaction.AddEntry(3, &feed.Entry{ID: spec.ID, Spec: spec, Own: decision.MemberState{Status: decision.StatusGo}, GroupState: unconfirmed, IsReplay: true})
	})
	require.NoError(t, err)
	require.Equal(t, alarm.Counts{}, d.GetAlarmCounts(), "alarm counts after retention")
	remaining, err := d.ListByMember(3, Span{Limit: 9})
	require.NoError(t, err)
	require.Zero(t, len(remaining), "decisions after retention")
}

// TestStoredSummaryKeepsItsFormat fails if a change of the feed's encoding would need a new formatVersion.
func TestStoredSummaryKeepsItsFormat(t *testing.T) {
	const stored = "010232e807d00fe0d403de4d010000000000000000000000000000a09c010200aa020161000f010102ff147265636f76657265645f66726f6d5f67726f7570020209d00fc0a907070104030901020304016e016101620003016380d0dee8d968"
	spec := newSpec(benchmarkStart, 0, 1, 300)
	spec.RetryOf, spec.PriorBound, spec.PredictedGo, spec.VoteBy, spec.CommitAt = decision.ID{1}, 0.02, 0.995, time.Second, 2*time.Second
	spec.UpgradeLineage(decision.Tag{}, nil)
	expected := Summary{
		ID: spec.ID, Spec: spec, Stations: spec.Members, Reason: decision.ReasonCancelled, ChangedAt: benchmarkStart, AcknowledgedBy: "c",
		States: []decision.MemberState{{}, {
			Vote: protocol.VoteYes, Status: decision.StatusGo, Reason: decision.ReasonRecovered, Execution: decision.ExecutionMissed, Result: decision.ResultFailed,
			HasLevel: true, Level: 9, VotedAt: benchmarkStart.Add(time.Second), ResultAt: benchmarkStart.Add(time.Minute),
		}},
		GroupState: feed.GroupState{Group: protocol.GroupSplit, Confirmation: decision.ConfirmationFailed, Threshold: 9, Details: feed.Details{
			HeldUpBy: 1, Missed: 2, Failed: 3, Switched: 4, Note: "n", OpenedBy: "a", CancelledBy: "b",
		}},
	}
	expected.Alarms = []Alarm{
		{Type: alarm.Split, Members: 3, RaisedAt: benchmarkStart, AcknowledgedAt: benchmarkStart, AcknowledgedBy: "c"},
		{Type: alarm.Failed, Members: 3, RaisedAt: benchmarkStart, AcknowledgedAt: benchmarkStart, AcknowledgedBy: "c"},
		{Type: alarm.Missed, Members: 2, RaisedAt: benchmarkStart},
	}
	format1, err := hex.DecodeString(stored)
	require.NoError(t, err)
	for _, encoded := range [][]byte{format1, encodeValue(&expected)} {
		actual, err := decodeSummary(makeSummaryKey(spec.ID), encoded)
		require.NoError(t, err)
		require.Equal(t, expected, *actual, "summary")
	}
}
