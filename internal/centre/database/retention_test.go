package database

import (
	"cmp"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

const oneDay = 24 * time.Hour

// deleteBefore deletes the days before that of limit, by a retention period of 1 ns.
func deleteBefore(t *testing.T, d *Database, limit time.Time) {
	d.disk.options.Retention = time.Nanosecond
	d.disk.uptimeAtLoad += time.Second
	require.NoError(t, d.DeleteExpired(t.Context(), limit.Add(2*time.Nanosecond)))
}

// reopenDatabase closes d unless it is nil.
func reopenDatabase(t *testing.T, d *Database, fs vfs.FS) *Database {
	t.Helper()
	if d != nil {
		require.NoError(t, d.Close())
	}
	d, err := Open(Options{Directory: "centre", FS: fs, Retention: 90 * oneDay})
	require.NoError(t, err)
	return d
}

func useKeys(d *Database, usedAt time.Time, keys ...string) error {
	var readErr error
	_, err := d.Update(usedAt, func(transaction *Transaction) {
		for _, key := range keys {
			readErr = cmp.Or(readErr, transaction.UpdateOpening(key, func(*Opening) *Opening { return &Opening{Digest: 1, UsedAt: usedAt} }))
		}
	})
	return cmp.Or(err, readErr)
}

func hasKey(t *testing.T, d *Database, key string) bool {
	isFound, err := d.disk.readValue(makeOpeningKey(key), new(Opening))
	require.NoError(t, err)
	return isFound
}

func countDecisions(t *testing.T, d *Database) int {
	summaries, err := d.ListAll(Span{})
	require.NoError(t, err)
	return len(summaries)
}

func TestRetentionNeedsBothTheClockAndTheUptime(t *testing.T) {
	for _, test := range []struct {
		clockAge, uptimePerStart time.Duration
		expectedCount            int
	}{{7168 * oneDay, 0, 1}, {7168 * oneDay, 44 * oneDay, 1}, {89 * oneDay, 100 * oneDay, 1}, {92 * oneDay, 46 * oneDay, 0}} {
		fs := vfs.NewMem()
		d := reopenDatabase(t, nil, fs)
		addFinishedDecision(t, d, 0)
		require.NoError(t, useKeys(d, benchmarkStart, "old"))
		for range 2 {
			d.disk.uptimeAtLoad += test.uptimePerStart
			require.NoError(t, useKeys(d, benchmarkStart.Add(test.clockAge), "new"))
			d = reopenDatabase(t, d, fs)
		}
		require.NoError(t, d.DeleteExpired(t.Context(), benchmarkStart.Add(test.clockAge)))
		require.Equal(t, []any{test.expectedCount, test.expectedCount == 1, true}, []any{countDecisions(t, d), hasKey(t, d, "old"), hasKey(t, d, "new")}, "decisions, old key and new key")
		require.NoError(t, d.Close())
	}
}

func TestAlarmOfStationsWhoseClocksAreBehindTheRetentionPeriodIsStored(t *testing.T) {
	d := openInMemory(t)
	newIncident(t, d, 0).reportRecord(0)
	deleteBefore(t, d, benchmarkStart.Add(oneDay))
	spec := newSpec(benchmarkStart.AddDate(-19, 0, 0), 0, 1, 2)
	addEntry(t, d, 1, &feed.Entry{ID: spec.ID, Spec: spec, GroupState: feed.GroupState{Details: feed.Details{Missed: 1}}})
	require.Equal(t, 1, d.GetAlarmCounts()[alarm.Missed], "missed alarms")
}
