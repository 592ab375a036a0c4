package database

import (
	"cmp"
	"encoding/hex"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// openDump opens a database with the keys and values in the file at path, except for the keys that start with omittedPrefix.
func openDump(t *testing.T, path string, omittedPrefix byte) (*Database, vfs.FS) {
	fs := loadDump(t, path, omittedPrefix)
	return reopenDatabase(t, nil, fs), fs
}

// loadDump is openDump without the opening, so nothing is migrated.
func loadDump(t *testing.T, path string, omittedPrefix byte) vfs.FS {
	dump, err := os.ReadFile(path)
	require.NoError(t, err)
	fs := vfs.NewMem()
	db, err := pebble.Open("centre", &pebble.Options{FS: fs, FormatMajorVersion: pebble.FormatTableFormatV6})
	require.NoError(t, err)
	for line := range strings.FieldsSeq(string(dump)) {
		keyText, valueText, _ := strings.Cut(line, "=")
		key, keyErr := hex.DecodeString(keyText)
		value, valueErr := hex.DecodeString(valueText)
		if require.NoError(t, errors.Join(keyErr, valueErr)); key[0] != omittedPrefix {
			require.NoError(t, db.Set(key, value, pebble.Sync))
		}
	}
	require.NoError(t, db.Close())
	return fs
}

func countHistory(t *testing.T, d *Database) (count int) {
	_, err := d.ScanHistory(HistorySpan{}, func(HistoryEntry) bool {
		count++
		return true
	})
	require.NoError(t, err)
	return count
}

// testdata/format2.txt holds what the release with format 2 wrote for an acknowledged, a resolved and an open incident.
func TestFormat2OpensWhole(t *testing.T) {
	d, fs := openDump(t, "testdata/format2.txt", 0)
	for range 2 {
		require.NoError(t, d.DeleteExpired(t.Context(), benchmarkStart.AddDate(19, 0, 0)))
		resolved := newIncident(t, d, int(dayMilliseconds))
		require.Equal(t, &decision.Resolution{By: "operator@north", At: benchmarkStart, Switched: 0b011, Failed: 0b100, KnownFailed: 0b001}, resolved.getSummary().Resolution, "resolution")
		require.Equal(t, resolved.spec.Members[1:], resolved.getSummary().ListUndelivered(), "undelivered")
		resolved.reportRecord(1, setSwitched)
		newIncident(t, d, 0).reportRecord(1, setSwitched)
		require.Equal(t, []any{3, alarm.Counts{alarm.Failed: 1}, 5, true, benchmarkStart}, []any{countDecisions(t, d), d.GetAlarmCounts(), countHistory(t, d), hasKey(t, d, "key"), d.ListStations()[1].ResumeFrom}, "decisions, open alarms, past alarms, key and position")
		d = reopenDatabase(t, d, fs)
	}
	require.NoError(t, d.SetStationAlarms(benchmarkStart, nil))
	unfinished, err := d.listUnfinished()
	require.NoError(t, err)
	for _, summary := range unfinished {
		resolution := cmp.Or(summary.Resolution, &decision.Resolution{By: "alice", KnownFailed: 0b111, KnownConflicting: 0b111, KnownSwitched: 0b111})
		for _, member := range summary.Stations {
			addEntry(t, d, member, &feed.Entry{ID: summary.ID, GroupState: feed.GroupState{Resolution: resolution}})
		}
	}
	deleteBefore(t, d, benchmarkStart.Add(3*oneDay))
	require.Equal(t, []any{0, 0, false}, []any{countDecisions(t, d), countHistory(t, d), hasKey(t, d, "key")}, "decisions, past alarms and key after retention")
	require.NoError(t, d.Close())
}

// testdata/format2_erased.txt is the same database after a step of the fleet's clocks by 19 years.
func TestFormat2ThatWasPrunedIntoTheFutureIsRefilled(t *testing.T) {
	d, _ := openDump(t, "testdata/format2_erased.txt", 0)
	require.NoError(t, d.DeleteExpired(t.Context(), benchmarkStart))
	station := d.ListStations()[1]
	require.Equal(t, []any{feed.Receipt(0), time.Time{}}, []any{station.Receipt, station.ResumeFrom}, "receipt and position")
	addEntry(t, d, 1, &feed.Entry{ID: newSpec(benchmarkStart, 0, 1, 2).ID, IsReplay: true})
	require.Equal(t, 1, countDecisions(t, d), "decisions")
	require.NoError(t, d.Close())
}

func completeMigration(t *testing.T, d *Database) {
	for isComplete := false; !isComplete; {
		var err error
		isComplete, err = d.IndexMigratedSummaries(benchmarkStart)
		require.NoError(t, err)
	}
}

func TestMigrationRaisesTheAlarmsThatFormat2LeftOut(t *testing.T) {
	d, _ := openDump(t, "testdata/format2.txt", 0)
	acknowledged, resolved := newIncident(t, d, 0), newIncident(t, d, int(dayMilliseconds))
	// Format 2 stored this report of a member that was entered as failed, and raised no alarm.
	summary := resolved.getSummary()
	summary.Switched |= 0b100
	require.NoError(t, d.disk.writeBatch(func(batch *pebble.Batch) error {
		return batch.Set(makeSummaryKey(summary.ID), encodeValue(summary), nil)
	}))
	completeMigration(t, d)
	resolved.requireOpenAlarms("conflicting_resolution 100")
	acknowledged.requireOpenAlarms()
	require.Equal(t, alarm.Counts{alarm.Failed: 1, alarm.ConflictingResolution: 1}, d.GetAlarmCounts(), "open alarms")
	require.Equal(t, 2, len(d.ListTimersBefore(benchmarkStart.Add(3*oneDay))), "timers for unreported members")
	require.NoError(t, d.Close())
}

func TestAlarmsThatAnEarlierMigrationLeftOutEnterTheHistory(t *testing.T) {
	d, _ := openDump(t, "testdata/format2.txt", historyPrefix)
	completeMigration(t, d)
	require.Equal(t, 4, countHistory(t, d), "past alarms about decisions")
	require.NoError(t, d.Close())
}
