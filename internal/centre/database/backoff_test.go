package database

import (
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pelham-grid/gonogo/internal/require"
)

// fullFS refuses new tables until freeAt, or for maxRefusalCount attempts, since a loop that never
// sleeps stops the virtual clock.
type fullFS struct {
	vfs.FS
	freeAt       time.Time
	refusalCount atomic.Int64
}

const maxRefusalCount = 1000

func (f *fullFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if filepath.Ext(name) == ".sst" && time.Now().Before(f.freeAt) && f.refusalCount.Add(1) < maxRefusalCount {
		return nil, syscall.ENOSPC
	}
	return f.FS.Create(name, category)
}

func TestOpenOnFullDiskSpacesItsFlushes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fullTime = 20 * tableRetryDelay
		fs := &fullFS{FS: vfs.NewMem()}
		d, err := Open(Options{Directory: "centre", FS: fs})
		require.NoError(t, err)
		_, err = d.Update(time.Now(), func(t *Transaction) { t.SetStation(1, Station{Receipt: 7}) })
		require.NoError(t, err)
		require.NoError(t, d.Close())

		fs.freeAt = time.Now().Add(fullTime)
		d, err = Open(Options{Directory: "centre", FS: fs})
		require.NoError(t, err)
		require.Equal(t, "receipt", d.ListStations()[1].Receipt, 7)
		require.NoError(t, d.Close())
		require.Equal(t, "refused flushes", fs.refusalCount.Load(), int64(fullTime/tableRetryDelay))
	})
}
