package kv

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

const testDirectory = "/data/db"

var allKeys = pebble.KeyRange{Start: []byte{0}, End: []byte{0xff}}

func makeOptions(fs vfs.FS, mode Mode, hasLog bool) Options {
	return Options{FS: fs, Directory: testDirectory, Mode: mode, Logger: slog.New(slog.DiscardHandler), Tune: func(settings *pebble.Options) { settings.DisableWAL = !hasLog }}
}

func createDatabase(t *testing.T, fs vfs.FS, hasLog bool) *DB {
	require.NoError(t, CreateDirectory(fs, testDirectory))
	db, err := Open(makeOptions(fs, ModeCreate, hasLog))
	require.NoError(t, err)
	return db
}

func setValue(db *DB, value string) error {
	return db.Write(func(batch *pebble.Batch) error { return batch.Set([]byte("key"), []byte(value), nil) })
}

func requireValue(t *testing.T, db *DB, expected string) {
	t.Helper()
	value, _, err := db.Get([]byte("key"))
	require.NoError(t, err)
	require.Equal(t, expected, string(value))
}

func TestTruncatedManifestNeverHidesATable(t *testing.T) {
	for _, hasLog := range []bool{false, true} {
		disk := vfs.NewCrashableMem()
		db := createDatabase(t, disk, hasLog)
		require.NoError(t, errors.Join(setValue(db, "old"), db.Flush(), db.Close()))
		// The second start begins a manifest whose first record lists the table.
		require.NoError(t, createDatabase(t, disk, hasLog).Close())
		description, err := pebble.Peek(testDirectory, disk)
		require.NoError(t, err)
		manifest, err := ReadFile(disk, description.ManifestFilename)
		require.NoError(t, err)
		for length := 1; length <= len(manifest); length++ {
			damaged := disk.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, WriteNewFile(damaged, description.ManifestFilename, manifest[:length]))
			if db, err = Open(makeOptions(damaged, ModeWrite, hasLog)); err != nil {
				require.ErrorIs(t, err, ErrCorrupt)
				require.Less(t, length, len(manifest))
				continue
			}
			requireValue(t, db, "old")
			require.NoError(t, errors.Join(setValue(db, "new"), db.Compact(t.Context(), allKeys)))
			requireValue(t, db, "new")
			require.NoError(t, db.Close())
		}
	}
}

// Open replays the log into a second table, which starts a compaction before it lists the directory for the last time.
func TestFailedOpenLeavesNoCompactionRunning(t *testing.T) {
	disk := vfs.NewMem()
	db := createDatabase(t, disk, true)
	require.NoError(t, errors.Join(setValue(db, "old"), db.Flush(), setValue(db, "new"), db.Close()))
	var isListFailing, hasCompactionEnded atomic.Bool
	options := makeOptions(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpList && isListFailing.Load() {
			return syscall.EIO
		}
		return nil
	})), ModeWrite, true)
	options.Tune = func(settings *pebble.Options) {
		settings.L0CompactionThreshold = 1
		settings.AddEventListener(pebble.EventListener{
			FlushEnd:      func(pebble.FlushInfo) { isListFailing.Store(true) },
			CompactionEnd: func(pebble.CompactionInfo) { hasCompactionEnded.Store(true) },
		})
	}
	_, err := Open(options)
	require.ErrorIs(t, err, syscall.EIO)
	require.True(t, hasCompactionEnded.Load(), "the compaction has ended")
}

func TestReadErrorThatPassesIsNoDamage(t *testing.T) {
	for name, test := range map[string]struct {
		suffix       string
		failureCount int64
	}{"one read of a table": {".sst", 1}, "two reads of a table": {".sst", 2}, "the whole disk": {"", 1000}} {
		t.Run(name, func(t *testing.T) {
			var remainingCount atomic.Int64
			db := createDatabase(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
				if isRead && strings.HasSuffix(operation.Path, test.suffix) && remainingCount.Add(-1) >= 0 {
					return syscall.EIO
				}
				return nil
			})), false)
			defer db.Close()
			require.NoError(t, setValue(db, "value"))
			remainingCount.Store(test.failureCount)
			if _, _, err := db.Get([]byte("key")); err != nil {
				require.ErrorIs(t, err, syscall.EIO)
			}
			remainingCount.Store(0)
			requireValue(t, db, "value")
			require.False(t, db.isDamaged.Load(), "isDamaged")
		})
	}
}

func TestCompactEndsAtAFailure(t *testing.T) {
	db := createDatabase(t, vfs.NewMem(), false)
	defer db.Close()
	require.NoError(t, setValue(db, "value"))
	db.RecordFailure(syscall.ENOSPC)
	require.ErrorIs(t, setValue(db, "dropped"), syscall.ENOSPC)
	require.ErrorIs(t, db.Compact(t.Context(), allKeys), syscall.ENOSPC)
}

func TestWriteInPartsSavesEachKeyOnce(t *testing.T) {
	const keyCount = 10
	db := createDatabase(t, vfs.NewMem(), false)
	defer db.Close()
	require.NoError(t, db.WriteInParts(func(batch *pebble.Batch, savePart func() error) (err error) {
		for index := range keyCount {
			err = errors.Join(err, batch.Set(fmt.Append([]byte{1, 0xff}, index), make([]byte, maxBatchBytes/4), nil), savePart())
			require.Less(t, batch.Len(), maxBatchBytes)
		}
		return err
	}))
	visitedCount := 0
	require.NoError(t, db.ScanPrefix([]byte{1, 0xff}, func(_, _ []byte) error { visitedCount++; return nil }))
	require.Equal(t, keyCount, visitedCount)
}
