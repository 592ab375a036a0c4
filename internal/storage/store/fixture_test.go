package store

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

const (
	testDirectory = "/var/data"
	testStation   = 3
)

var testEpoch = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

// makeID returns the ID of a decision created index seconds after testEpoch.
func makeID(index int) decision.ID {
	return decision.NewID(testEpoch.Add(time.Duration(index)*time.Second), testStation, [6]byte{byte(index * 131), byte(index * 17), 7})
}

func makeRecord(index int, isFinished bool) decision.Record {
	record := decision.Record{
		Spec: decision.Spec{
			ID: makeID(index), Members: []fleet.StationID{testStation}, Action: fmt.Sprintf("close breaker %d", index), Rounds: 50,
			VoteBy: 5 * time.Second, SettleAt: 17 * time.Second, CloseAt: 19 * time.Second, Deadline: 20 * time.Second,
			PredictedGo: 0.5,
		},
		Threshold: protocol.Level(1 + index%50),
		Durable:   protocol.Durable{Vote: protocol.VoteYes},
	}
	for member := range 4 + index%36 {
		record.Spec.Members = append(record.Spec.Members, fleet.StationID(10+member*25+index*(member+1)%23))
	}
	if index%20 == 0 {
		record.IdempotencyKey, record.RequestDigest = fmt.Sprintf("key-%d", index), uint64(index)*0x9e3779b97f4a7c15
	}
	if isFinished {
		record.Level, record.Outcome, record.Finished = record.Threshold+1, protocol.OutcomeGo, true
		record.Reason, record.Group, record.Execution = decision.ReasonThresholdReached, protocol.GroupAllGo, decision.ExecutionExecuted
	}
	return record
}

func makeRecords(start, end int, isFinished bool) []decision.Record {
	var records []decision.Record
	for index := start; index < end; index++ {
		records = append(records, makeRecord(index, isFinished))
	}
	return records
}

// makeFullRecord sets every field of the current format.
func makeFullRecord(index int) decision.Record {
	record := makeFullFormat3Record(index)
	record.WasUncertain, record.AlarmedAt = true, testEpoch.Add(time.Hour)
	record.TimeUnverifiedBy, record.Timers = 0b11, decision.SavedTimers{ClockID: 1<<64 - 1, CreatedAt: -time.Nanosecond, ExecutedAt: 9000 * time.Hour}
	record.UnverifiedTimerMembers = 0b110
	record.Conflicting, record.Abstained, record.FarBelowThreshold = 0b10, 0b11000, 0b10000
	record.HasNewKey, record.Spec.Extensions = true, codec.Fields("").With(9, []byte("later"))
	record.Spec.Lineage = decision.Lineage{
		ActionID: decision.ActionID{8: 1}, Number: 2, Listed: []decision.CancellationID{{4: 1}}, PublishedID: decision.Tag{8: 7},
		FirstGroup: decision.FirstGroup{Members: []fleet.StationID{testStation, 9}, NeedsAll: true},
	}
	return record
}

// makeFullFormat3Record sets every field that the fixture of format 3 holds.
func makeFullFormat3Record(index int) decision.Record {
	record := makeFullFormat2Record(index)
	record.Spec.KeyScope = decision.KeyScopeCentres
	record.Spec.CutoffSpan, record.FirstCutoff = 9*time.Second, 7001*time.Millisecond
	record.Resolution = &decision.Resolution{By: "operator@north", At: testEpoch.Add(time.Hour), Note: "checked on site", Switched: 0b1, Failed: 0b10, KnownFailed: 0b100}
	return record
}

// makeFullFormat2Record sets every field that the fixture of format 2 holds.
func makeFullFormat2Record(index int) decision.Record {
	record := makeFullFormat1Record(index)
	record.Spec.CommitAt, record.Spec.RetryOf, record.Spec.PriorBound = 6*time.Second, makeID(index-1), 0.020001
	record.Note, record.OpenedBy, record.CancelledBy = "crew on site", "dispatcher", "engineer"
	record.VotedAt, record.ResultAt = record.Spec.ID.CreatedAt().Add(-time.Millisecond), record.Spec.ID.CreatedAt().AddDate(20, 0, 0)
	record.Result, record.Switched, record.Failed, record.Confirmation = decision.ResultFailed, 0b1010, 0b101, decision.ConfirmationFailed
	record.SavedGo, record.SavedNoGo, record.Missed = 0b1111, 0b10000, 0b100
	report := &record.Reports[0]
	report.Execution, report.Result = decision.ExecutionExecuted, decision.ResultSwitched
	report.VotedAt, report.ResultAt = testEpoch.Add(time.Second), testEpoch.Add(time.Minute)
	return record
}

// makeFullFormat1Record sets every field that format 1 holds.
func makeFullFormat1Record(index int) decision.Record {
	record := makeRecord(index, true)
	record.Spec.Test, record.Spec.Action = true, "öffne Trenner №7"
	record.Reason, record.Group, record.Execution = "reason_without_a_code", protocol.GroupSplit, decision.ExecutionMissed
	record.HeldUpBy, record.IdempotencyKey, record.RequestDigest = 0b10110, "full", 1<<64-1
	record.Reports = []decision.MemberReport{
		{Station: 10, Durable: protocol.Durable{Vote: protocol.VoteYes, Level: 9999, Outcome: protocol.OutcomeAbstained}, Group: protocol.GroupUncertain},
		{Station: fleet.MaxStationID, Durable: protocol.Durable{Vote: protocol.VoteNo, Outcome: protocol.OutcomeNoGo}, Execution: decision.ExecutionUnknown},
	}
	return record
}

// addEarlierLineages makes records those of a fixture of an earlier format. publishedID is the stored action_id of its retries, or zero.
func addEarlierLineages(records []decision.Record, publishedID decision.Tag) []decision.Record {
	for index := range records {
		if spec := &records[index].Spec; spec.RetryOf.IsZero() {
			spec.UpgradeLineage(spec.GetOwnTag(), nil)
		} else {
			spec.UpgradeLineage(cmp.Or(publishedID, (&decision.Spec{ID: spec.RetryOf}).GetOwnTag()), &records[index-1].Spec)
		}
	}
	return records
}

func makeOptions(fs vfs.FS) Options {
	return Options{Directory: testDirectory, Station: testStation, FS: fs}
}

func openStore(t testing.TB, options Options) (*Store, decision.Recovered) {
	t.Helper()
	store, recovered, err := Open(options)
	require.NoError(t, err)
	return store, recovered
}

// openManualStore stops the maintenance goroutine, so that the test decides when its steps run.
func openManualStore(t testing.TB, options Options) (*Store, decision.Recovered) {
	t.Helper()
	store, recovered := openStore(t, options)
	store.stopMaintenance()
	store.maintenance.Wait()
	return store, recovered
}

func writeRecords(t testing.TB, store *Store, records ...decision.Record) {
	t.Helper()
	require.NoError(t, store.Write(&decision.Batch{Records: records}))
}

// modifyFile replaces a file's content, and keeps its inode unless the content shrinks.
func modifyFile(t testing.TB, fs vfs.FS, path string, modify func([]byte) []byte) {
	t.Helper()
	content, err := kv.ReadFile(fs, path)
	require.NoError(t, err)
	modified := modify(content)
	if len(modified) < len(content) {
		require.NoError(t, kv.WriteNewFile(fs, path, modified))
		return
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(modified, 0)
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
}

// cloneAfterProcessCrash keeps unsynced writes.
func cloneAfterProcessCrash(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

func listRecords(t testing.TB, store *Store, span Span, limit int) []decision.Record {
	t.Helper()
	var records []decision.Record
	require.NoError(t, store.ScanSpan(span, func(record decision.Record) bool {
		records = append(records, record)
		return len(records) != limit
	}))
	return records
}
