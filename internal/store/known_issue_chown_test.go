package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueRecursiveChownCountsAsRestore(t *testing.T) {
	options := Options{Directory: t.TempDir(), Station: testStation}
	store, _ := openManualStore(t, options)
	require.NoError(t, errors.Join(store.Write(&decision.Batch{LostBefore: testEpoch}), store.Close()))
	time.Sleep(20 * time.Millisecond) // File times have the resolution of the kernel's tick.
	require.NoError(t, filepath.WalkDir(options.Directory, func(path string, _ fs.DirEntry, err error) error {
		return errors.Join(err, os.Chown(path, os.Getuid(), os.Getgid()))
	}))
	store, recovered := openManualStore(t, options)
	require.NoError(t, store.Close())
	var violation error
	if recovered.DiskLost {
		violation = errors.New("DiskLost is true although no file's content changed")
	}
	require.KnownIssue(t, violation)
}
