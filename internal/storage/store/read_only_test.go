package store

import (
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func makeReadOnly(disk vfs.FS) vfs.FS {
	return injectFault(disk, func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
			return &os.PathError{Op: "write", Path: operation.Path, Err: syscall.EROFS}
		}
		return nil
	})
}

func TestReadOnlyFormat1KeepsHistoryReadable(t *testing.T) {
	options := Options{Directory: t.TempDir(), Station: testStation, FS: vfs.Default}
	installFormat1(t, &options)
	readOnly := options
	readOnly.FS = makeReadOnly(vfs.Default)
	store, recovered := openManualStore(t, readOnly)
	expected := makeFormat1Records()
	require.Equal(t, decision.Recovered{Unfinished: expected[32:], LostBefore: testEpoch}, recovered, "Recovered")
	require.ErrorIs(t, store.Write(&decision.Batch{Records: makeRecords(40, 41, false)}), syscall.EROFS, "Write")
	require.ErrorIs(t, store.maintainLog(true), syscall.EROFS, "maintainLog")
	require.ErrorIs(t, store.maintainArchive(1), syscall.EROFS, "maintainArchive")
	require.ErrorIs(t, store.GetFailure(), syscall.EROFS, "GetFailure")
	require.Equal(t, expected, listRecords(t, store, Span{}, -1), "records")
	require.NoError(t, store.Close())
	requireFormat1Content(t, options, false)
}
