package store

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestMaxWallTimeSurvivesAStepBackAndACrash(t *testing.T) {
	start := testEpoch.Truncate(time.Hour).UTC()
	disk, now := vfs.NewCrashableMem(), start
	open := func() *Store {
		options := makeOptions(disk)
		options.Now = func() time.Time { return now }
		store, _ := openManualStore(t, options)
		return store
	}
	store := open()
	// The clock is right, 3 hours behind, a year ahead, and right again.
	for index, hourCount := range []time.Duration{0, 1, 2, 0, 8760, 5} {
		now, store.uptimeAtOpen = start.Add(hourCount*time.Hour), store.uptimeAtOpen+time.Hour
		require.NoError(t, store.maintainLog(true))
		store.clock.addSample(now, store.getUptime())
		writeRecords(t, store, makeRecord(index, true))
		require.NoError(t, errors.Join(store.maintainArchive(1), store.maintainLog(true)))
	}
	// The crash loses the uptime of this sample, which must still apply to the next record.
	now, store.uptimeAtOpen = start.Add(6*time.Hour), store.uptimeAtOpen+time.Hour
	store.clock.addSample(now, store.getUptime())
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, store.Close())
	store = open()
	defer store.Close()
	writeRecords(t, store, makeRecord(6, true))
	require.NoError(t, store.maintainArchive(1))

	var hourCounts []int
	require.NoError(t, store.ScanRecords(decision.ID{}, func(record decision.Record) bool {
		hourCounts = append(hourCounts, int(record.MaxWallTime.Sub(start)/time.Hour))
		return true
	}))
	require.Equal(t, []int{0, 1, 2, 2, 2, 6, 6}, hourCounts, "hours of MaxWallTime after the start")
}

func TestMaintenanceSamplesTheClock(t *testing.T) {
	options := makeOptions(vfs.NewMem())
	store, _ := openStore(t, options)
	defer store.Close()
	store.requestMaintenance()
	testutil.WaitUntil(t, "the file of clock samples exists", func() bool {
		_, err := options.FS.Stat(options.getPath(clockSamplesName))
		return err == nil
	})
}
