package store

import (
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestReadOnlyFormat1KeepsHistoryReadable(t *testing.T) {
	options := Options{Directory: t.TempDir(), Station: testStation, FS: vfs.Default}
	installFormat1(t, &options)
	readOnly := options
	readOnly.FS = injectFault(vfs.Default, func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
			return &os.PathError{Op: "write", Path: operation.Path, Err: syscall.EROFS}
		}
		return nil
	})
	store, recovered := openManualStore(t, readOnly)
	expected := makeFormat1Records()
	require.Equal(t, "Recovered", recovered, decision.Recovered{Unfinished: expected[32:], LostBefore: testEpoch})
	require.ErrorIs(t, "Write", store.Write(&decision.Batch{Records: makeRecords(40, 41, false)}), syscall.EROFS)
	require.ErrorIs(t, "maintainLog", store.maintainLog(true), syscall.EROFS)
	require.ErrorIs(t, "maintainArchive", store.maintainArchive(1), syscall.EROFS)
	require.ErrorIs(t, "GetFailure", store.GetFailure(), syscall.EROFS)
	require.Equal(t, "records", listRecords(t, store, Span{}, -1), expected)
	require.NoError(t, store.Close())
	requireFormat1Content(t, options, false)
}
