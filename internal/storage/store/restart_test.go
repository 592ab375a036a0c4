package store

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestChangedAttributesOfIdentityAreNoRestore(t *testing.T) {
	files := []string{identityName, "log/0.wal", "log/1.wal"}
	for name, test := range map[string]struct {
		files      []string
		changeFile func(path string) error
		isLost     bool
	}{
		"chmod":     {files[:1], func(path string) error { return os.Chmod(path, 0o400) }, false},
		"chown":     {files[:1], func(path string) error { return os.Chown(path, os.Getuid(), os.Getgid()) }, false},
		"hard link": {files[:1], func(path string) error { return os.Link(path, path+".link") }, false},
		"copy in place with preserved times": {files, func(path string) error {
			info, statErr := os.Stat(path)
			content, readErr := os.ReadFile(path)
			return errors.Join(statErr, readErr, os.WriteFile(path, content, 0), os.Chtimes(path, info.ModTime(), info.ModTime()))
		}, true},
	} {
		options := Options{Directory: t.TempDir(), Station: testStation}
		store, _ := openManualStore(t, options)
		require.NoError(t, store.Write(&decision.Batch{LostBefore: testEpoch}))
		require.NoError(t, store.Close())
		time.Sleep(20 * time.Millisecond) // File times have the resolution of the kernel's tick.
		for _, file := range test.files {
			require.NoError(t, test.changeFile(filepath.Join(options.Directory, file)))
		}
		store, recovered := openManualStore(t, options)
		require.NoError(t, store.Close())
		require.Equal(t, test.isLost, recovered.DiskLost, "DiskLost after "+name)
	}
}

func TestReadOnlyFileSystemKeepsHistoryReadable(t *testing.T) {
	for _, isMigrated := range []bool{false, true} {
		options := Options{Directory: t.TempDir(), Station: testStation, FS: vfs.Default}
		if installFixture(t, &options, "format3.zip"); isMigrated {
			requireFormat3Content(t, options, false)
		}
		readOnly := options
		readOnly.FS = injectFault(vfs.Default, func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
				return &os.PathError{Op: "write", Path: operation.Path, Err: syscall.EROFS}
			}
			return nil
		})
		store, recovered := openManualStore(t, readOnly)
		require.False(t, recovered.DiskLost, "DiskLost")
		require.ErrorIs(t, store.GetFailure(), syscall.EROFS, "GetFailure")
		require.ErrorIs(t, store.Write(&decision.Batch{Records: makeRecords(40, 41, false)}), syscall.EROFS, "Write")
		require.ErrorIs(t, store.maintainArchive(1), syscall.EROFS, "maintainArchive")
		require.Equal(t, 33, len(listRecords(t, store, Span{}, -1)), "record count")
		_, _, err := Open(options)
		require.ErrorIs(t, err, ErrLocked, "Open for writing")
		require.NoError(t, store.Close())
		requireFormat3Content(t, options, false)
	}
}

func TestRestartKnowsWhatRetentionDeletedAndWhenTheLastCrashEnded(t *testing.T) {
	options := makeOptions(vfs.NewMem())
	options.Retention, options.Now = time.Hour, func() time.Time { return testEpoch.Add(time.Hour + 5*time.Second) }
	store, _ := openManualStore(t, options)
	require.NoError(t, store.Write(&decision.Batch{Records: makeRecords(0, 10, true), DrainMark: decision.DrainSet, CrashFreeSince: testEpoch}))
	require.NoError(t, errors.Join(store.maintainArchive(1), store.maintainLog(true)))
	store.uptimeAtOpen += 2 * time.Hour
	_, err := store.pruneExpired(context.Background())
	require.NoError(t, errors.Join(err, store.Close()))
	store, recovered := openManualStore(t, options)
	defer store.Close()
	require.Equal(t, makeID(4).CreatedAt(), recovered.PrunedUntil, "PrunedUntil")
	require.Equal(t, testEpoch, recovered.CrashFreeSince, "CrashFreeSince")
}
