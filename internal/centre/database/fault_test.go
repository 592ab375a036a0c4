package database

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
	"github.com/pelham-grid/gonogo/internal/storage/kv/kvtest"
)

// injectWriteErrors gives each operation that changes fs the error of inject.
func injectWriteErrors(fs vfs.FS, inject func() error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite || operation.Kind == errorfs.OpLock || operation.Kind == errorfs.OpFileClose {
			return nil
		}
		return inject()
	}))
}

func TestEveryConfirmedWriteSurvivesAnErrorAtAnyOperation(t *testing.T) {
	testutil.SkipIfShort(t)
	for failingIndex := range int64(60) {
		var remainingCount atomic.Int64
		disk := vfs.NewCrashableMem()
		d := reopenDatabase(t, nil, injectWriteErrors(disk, func() error {
			// The second error hits the recovery from the first.
			if count := remainingCount.Add(-1); count == 1000 || count == 1000-failingIndex {
				return syscall.EIO
			}
			return nil
		}))
		remainingCount.Store(1001 + failingIndex%8)
		var confirmed []string
		for index := range 40 {
			if key := fmt.Sprint(index); useKeys(d, benchmarkStart, key) == nil {
				confirmed = append(confirmed, key)
			} else {
				require.ErrorIs(t, d.GetFault(), syscall.EIO, "fault")
				_ = d.CheckDisk() // It may meet the second error.
			}
		}
		if len(confirmed) < 38 || len(confirmed) == 40 {
			t.Fatalf("operation %d: %d of 40 writes were confirmed, expected 38 or 39", failingIndex, len(confirmed))
		}
		d = reopenDatabase(t, d, disk.CrashClone(vfs.CrashCloneCfg{}))
		require.Equal(t, []string{}, slices.DeleteFunc(confirmed, func(key string) bool { return hasKey(t, d, key) }), "lost keys")
		require.NoError(t, d.Close())
	}
}

func TestOpenOnFullDiskServesReadsAndResumes(t *testing.T) {
	var isFull atomic.Bool
	var refusalCount atomic.Int64
	fs := injectWriteErrors(vfs.NewMem(), func() error {
		if !isFull.Load() {
			return nil
		}
		refusalCount.Add(1)
		return syscall.ENOSPC
	})
	d := reopenDatabase(t, nil, fs)
	newIncident(t, d, 0).reportRecord(0, setFailed)
	require.NoError(t, d.Close())
	isFull.Store(true)
	d = reopenDatabase(t, nil, fs)
	for range 20 {
		require.ErrorContains(t, d.CheckDisk(), "the disk is full")
	}
	require.ErrorIs(t, useKeys(d, benchmarkStart, "key"), syscall.ENOSPC, "error of a write")
	newIncident(t, d, 0).requireOpenAlarms("failed 001")
	if count := refusalCount.Load(); count > 3*21 {
		t.Errorf("21 attempts made %d writes to the full disk", count)
	}
	isFull.Store(false)
	require.NoError(t, d.CheckDisk())
	newIncident(t, d, 1).reportRecord(0, setFailed)
	require.Equal(t, 2, d.GetAlarmCounts()[alarm.Failed], "failed alarms")
	require.NoError(t, d.Close())
}

func TestLostDirectoryConfirmsNothingUntilItIsBack(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		path := filepath.Join(t.TempDir(), "centre")
		d, err := Open(Options{Directory: path})
		require.NoError(t, err)
		require.NoError(t, os.Rename(path, path+".moved"))
		if isReplaced {
			require.NoError(t, os.CopyFS(path, os.DirFS(path+".moved")))
		}
		require.ErrorIs(t, useKeys(d, benchmarkStart, "key"), kv.ErrDirectoryLost, "error of a write")
		require.ErrorIs(t, d.CheckDisk(), kv.ErrDirectoryLost, "fault")
		_, err = d.ListAlarmed(alarm.Failed, Span{})
		require.ErrorIs(t, err, kv.ErrDirectoryLost, "error of a read")
		require.NoError(t, os.RemoveAll(path))
		require.NoError(t, os.Rename(path+".moved", path))
		require.NoError(t, d.CheckDisk())
		require.NoError(t, useKeys(d, benchmarkStart, "key"))
		require.NoError(t, d.Close())
	}
}

func TestBackupThatIsMixedWithNewerFilesIsRefused(t *testing.T) {
	disk := vfs.NewCrashableMem()
	d := reopenDatabase(t, nil, disk)
	require.NoError(t, useKeys(d, benchmarkStart, "before the backup"))
	backup := disk.CrashClone(vfs.CrashCloneCfg{})
	// These fill the first memtable, so that a second log starts.
	for index := range 300 {
		require.NoError(t, useKeys(d, benchmarkStart, fmt.Sprintf("%1000d", index)))
	}
	require.NoError(t, d.Close())
	names, err := backup.List("centre")
	require.NoError(t, err)
	for _, name := range names {
		require.NoError(t, vfs.CopyAcrossFS(backup, "centre/"+name, disk, "centre/"+name))
	}
	_, err = Open(Options{Directory: "centre", FS: disk})
	require.ErrorContains(t, err, "earlier writes are missing")
}

func TestStalledWriteIsAFault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		d := reopenDatabase(t, nil, injectWriteErrors(vfs.NewMem(), func() error {
			if isStalled.Swap(false) {
				time.Sleep(time.Minute)
			}
			return nil
		}))
		synctest.Wait()
		isStalled.Store(true)
		result := make(chan error)
		go func() { result <- useKeys(d, benchmarkStart, "first") }()
		synctest.Wait()
		require.ErrorIs(t, useKeys(d, benchmarkStart, "second"), errStalled, "error of the second write")
		require.ErrorIs(t, d.GetFault(), errStalled, "fault")
		require.NoError(t, <-result)
		require.NoError(t, d.GetFault())
		require.NoError(t, d.Close())
	})
}

func TestStalledCheckOfTheDirectoryIsAFault(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		d := reopenDatabase(t, nil, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
			if isStalled.Swap(false) {
				time.Sleep(time.Minute)
			}
			return nil
		})))
		synctest.Wait()
		isStalled.Store(true)
		faults := make(chan error, 1)
		time.AfterFunc(2*stallTimeout, func() { faults <- d.GetFault() })
		require.NoError(t, d.CheckDisk())
		require.NoError(t, d.Close())
		require.ErrorIs(t, <-faults, errStalled, "fault")
	})
}

func readLargestFile(t *testing.T, fs vfs.FS, suffix string) (path string, content []byte) {
	names, err := fs.List("centre")
	require.NoError(t, err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) }) {
		read, err := kv.ReadFile(fs, "centre/"+name)
		if require.NoError(t, err); len(read) > len(content) {
			path, content = "centre/"+name, read
		}
	}
	return path, content
}

// flipBit damages the largest file with suffix at the given share of its length.
func flipBit(t *testing.T, fs vfs.FS, suffix string, share float64) {
	path, content := readLargestFile(t, fs, suffix)
	content[int(share*float64(len(content)))] ^= 4
	require.NoError(t, kv.WriteNewFile(fs, path, content))
}

func TestFlippedBitInALogLosesNoOperation(t *testing.T) {
	testutil.SkipIfShort(t)
	disk := vfs.NewCrashableMem()
	d := reopenDatabase(t, nil, disk)
	acknowledged, resolved := newIncident(t, d, 0), newIncident(t, d, 1)
	acknowledged.reportRecord(0, setFailed)
	resolved.reportRecord(0, setFailed)
	require.NoError(t, useKeys(d, benchmarkStart, "key", "key of the same transaction"))
	acknowledged.acknowledgeAlarms()
	resolved.resolveDecision("a", 0b110, 0)
	original := disk.CrashClone(vfs.CrashCloneCfg{})
	for _, suffix := range []string{".log", operationLogName} {
		for percent := 0; percent < 100; percent += 3 {
			damaged := original.CrashClone(vfs.CrashCloneCfg{})
			flipBit(t, damaged, suffix, float64(percent)/100)
			d = reopenDatabase(t, d, damaged)
			undelivered, err := d.ListUndelivered(Span{})
			require.NoError(t, err)
			require.Equal(t, []any{true, 2, alarm.Counts{}, 1}, []any{hasKey(t, d, "key") && hasKey(t, d, "key of the same transaction"), countDecisions(t, d), d.GetAlarmCounts(), len(undelivered)}, fmt.Sprintf("key, decisions, open alarms and undelivered resolutions after damage at %d%% of %s", percent, suffix))
		}
	}
	require.NoError(t, d.Close())
}

func TestDamagedTableFailsOnlyTheReadsThatNeedIt(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Run("flipped bit", func(t *testing.T) {
		checkDamagedTable(t, func(disk vfs.FS) vfs.FS { flipBit(t, disk, ".sst", 0.25); return disk })
	})
	t.Run("unreadable sector", func(t *testing.T) {
		checkDamagedTable(t, func(disk vfs.FS) vfs.FS {
			path, content := readLargestFile(t, disk, ".sst")
			return kvtest.FailSector(disk, path, int64(len(content)/4))
		})
	})
}

func checkDamagedTable(t *testing.T, damage func(vfs.FS) vfs.FS) {
	const decisionCount = 1000
	disk := vfs.NewMem()
	d := reopenDatabase(t, nil, disk)
	for index := range decisionCount {
		stored := newIncident(t, d, index)
		stored.spec.Action = fmt.Sprint(uint64(index)*0x9e3779b97f4a7c15, uint64(index)*0xbf58476d1ce4e5b9)
		stored.reportRecord(0, setFailed)
	}
	require.NoError(t, reopenDatabase(t, d, disk).Close())
	d = reopenDatabase(t, nil, damage(disk))
	_, err := d.ListAll(Span{})
	require.ErrorContains(t, err, "checksum mismatch")
	alarmed, err := d.ListAlarmed(alarm.Failed, Span{})
	require.NoError(t, err)
	require.Equal(t, decisionCount, len(alarmed), "listed alarms")
	for index := range decisionCount + 1 {
		newIncident(t, d, index).reportRecord(0, setFailed)
	}
	require.Equal(t, decisionCount+1, d.GetAlarmCounts()[alarm.Failed], "failed alarms after the stations have reported again")
	require.NoError(t, d.Close())
}

func TestDamagedHeaderLeavesTheHistoryReadable(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	d := reopenDatabase(t, nil, disk)
	older := newIncident(t, d, 0)
	older.reportRecord(0, setFailed)
	d = reopenDatabase(t, d, disk)
	// The next table is the largest, and its first block holds the newest header.
	alarms := map[StationAlarmKey]string{}
	for id := range fleet.StationID(100) {
		alarms[StationAlarmKey{id + 1, "silent"}] = ""
	}
	require.NoError(t, d.SetStationAlarms(time.Now(), alarms))
	require.NoError(t, reopenDatabase(t, d, disk).Close())
	flipBit(t, disk, ".sst", 0.01)

	d = reopenDatabase(t, nil, disk)
	require.ErrorIs(t, d.CheckDisk(), errHeaderDamaged)
	_, err := d.Update(time.Now(), func(*Transaction) {})
	require.ErrorIs(t, err, errHeaderDamaged)
	summaries, err := d.ListAll(Span{})
	require.NoError(t, err)
	require.Len(t, summaries, 1)
}
