package store

import (
	"bytes"
	"runtime/pprof"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

func TestArchiveCompactsWithoutATicker(t *testing.T) {
	const flushCount, recordsPerFlush = 60, 20
	store, _ := openManualStore(t, Options{Directory: "data", Station: testStation, FS: vfs.NewMem()})
	defer store.Close()
	for start := 0; start < flushCount*recordsPerFlush; start += recordsPerFlush {
		writeRecords(t, store, makeRecords(start, start+recordsPerFlush, true)...)
		require.NoError(t, store.maintainArchive(1))
	}
	testutil.WaitUntil(t, "level 0 is compacted", func() bool {
		metrics := store.archive.Get().db.GetMetrics()
		return metrics.Compact.Count > 1 && metrics.Levels[0].Sublevels < 4
	})
	var stacks bytes.Buffer
	require.NoError(t, pprof.Lookup("goroutine").WriteTo(&stacks, 1))
	require.False(t, bytes.Contains(stacks.Bytes(), []byte("periodicGranter")), "presence of pebble's periodic goroutine")
}
