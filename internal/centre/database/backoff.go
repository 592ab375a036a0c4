package database

import (
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableRetryDelay spaces the attempts of a flush or a compaction that fails, as on a full disk.
const tableRetryDelay = time.Second

// backoffFS delays the first table after each background error, which pebble retries at once. The
// error's callback cannot wait, because it holds the mutex that reads and commits need.
type backoffFS struct {
	vfs.FS
	hasFailed atomic.Bool
}

func (f *backoffFS) recordFailure() { f.hasFailed.Store(true) }

func (f *backoffFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if filepath.Ext(name) == ".sst" && f.hasFailed.Swap(false) {
		time.Sleep(tableRetryDelay)
	}
	return f.FS.Create(name, category)
}

func (f *backoffFS) Unwrap() vfs.FS { return f.FS }
