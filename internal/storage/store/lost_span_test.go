package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestLostSpanEndsOnceRetentionHasPassedIt(t *testing.T) {
	t.Parallel()
	now := testEpoch.Add(testRetention + 40*time.Second)
	store, _ := openManualStore(t, makeRetentionOptions(vfs.NewMem(), &now))
	defer store.Close()
	writeRecords(t, store, makeRecords(0, 100, true)...)
	require.NoError(t, store.maintainArchive(1))
	store.archive.Get().lostSpans.Store(&[]Span{{From: makeID(10), Before: makeID(20)}, {From: makeID(30), Before: makeID(50)}})
	require.ErrorIs(t, store.CheckSpan(Span{Before: makeID(25)}), ErrRecordsLost, "CheckSpan before pruning")
	store.uptimeAtOpen += testRetention + time.Hour
	require.Equal(t, 40, pruneRecords(t, store), "pruned count")
	require.NoError(t, store.CheckSpan(Span{Before: makeID(25)}))
	require.ErrorIs(t, store.CheckSpan(Span{}), ErrRecordsLost, "CheckSpan of a span that retention has only reached")
}
