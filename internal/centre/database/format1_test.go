package database

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/station/feed"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// testdata/format1.txt holds the keys and values that version 0.2.0 wrote for five decisions and one station.
func TestFormat1OpensWithItsAlarms(t *testing.T) {
	d, fs := openDump(t, "testdata/format1.txt", 0)
	for range 2 {
		d = reopenDatabase(t, d, fs)
		summaries, err := d.ListAll(Span{})
		require.NoError(t, err)
		require.Equal(t, 5, len(summaries), "decision count")
		require.Equal(t, alarm.Counts{alarm.Failed: 1}, d.GetAlarmCounts(), "open alarms")
		require.Equal(t, "["+summaries[4].ID.String()+"]", fmt.Sprint(d.ListTimersBefore(benchmarkStart.Add(time.Hour))), "timers")
		require.Equal(t, Station{Receipt: 7, ResumeFrom: benchmarkStart, LastContact: benchmarkStart.Add(time.Hour), Health: feed.Health{IsReady: true, Version: "v1"}}, d.ListStations()[1], "station")
		var history []string
		_, err = d.ScanHistory(HistorySpan{}, func(entry HistoryEntry) bool {
			occurrence := entry.Summary.Alarms[entry.Number-1]
			history = append(history, fmt.Sprintf("%s: %v %t %q", entry.Summary.Spec.Action, occurrence.Type, occurrence.IsOpen(), occurrence.AcknowledgedBy))
			return true
		})
		require.NoError(t, err)
		require.Equal(t, []string{`acknowledged: unconfirmed false "operator"`, `open: failed true ""`, `late: unconfirmed false ""`}, history, "history")
	}
	require.NoError(t, d.Close())
}

// The migration to format 2 writes the key of sequence number 1, and a header of that format does not store the number.
func TestFormat1OpensAfterACrashBetweenItsMigrations(t *testing.T) {
	fs := loadDump(t, "testdata/format1.txt", 0)
	d := &Database{disk: disk{options: Options{Directory: "centre", FS: fs, Logger: slog.New(slog.DiscardHandler)}, writeLock: make(chan struct{}, 1)}}
	require.NoError(t, d.disk.lockDirectory())
	require.NoError(t, d.disk.openInstance(kv.ModeCreate, func(bool) error {
		_, err := d.disk.readValue([]byte{headerKey}, &d.disk.header)
		return errors.Join(err, d.migrateFormat1())
	}))
	for range 2 {
		d = reopenDatabase(t, d, fs)
		require.NoError(t, d.GetFault())
		require.Equal(t, []int{5, 3}, []int{countDecisions(t, d), countHistory(t, d)}, "decisions and past alarms")
	}
	require.NoError(t, d.Close())
}
