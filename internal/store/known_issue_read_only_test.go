package store

import (
	"os"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueReadOnlyFormat1PreventsStart(t *testing.T) {
	options := Options{Directory: t.TempDir(), Station: testStation, FS: vfs.Default}
	installFormat1(t, &options)
	readOnly := options
	readOnly.FS = injectFault(vfs.Default, func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
			return &os.PathError{Op: "write", Path: operation.Path, Err: syscall.EROFS}
		}
		return nil
	})
	store, _, violation := Open(readOnly)
	if violation == nil {
		require.NoError(t, store.Close())
	} else {
		require.ErrorIs(t, "Open", violation, syscall.EROFS)
	}
	requireFormat1Content(t, options, false)
	require.KnownIssue(t, violation)
}
