package store

import (
	"encoding/json"
	"errors"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

// runSteps stops at the first error.
func runSteps(steps ...func() error) error {
	for _, runStep := range steps {
		if err := runStep(); err != nil {
			return err
		}
	}
	return nil
}

// readDurableContent returns what the disk holds. After a crash of the process or a failed sync, the
// page cache may hold more.
func readDurableContent(fs vfs.FS, path string) ([]byte, error) {
	if _, err := fs.Stat(path); err != nil {
		return nil, err
	}
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := errors.Join(file.Sync(), kv.EvictCachedPages(file)); err != nil {
		return nil, err
	}
	content, err := kv.ReadFile(fs, path)
	// Read-ahead creates large page cache folios, which a write of one page would dirty as a whole.
	return content, errors.Join(err, kv.EvictCachedPages(file))
}

// sideFiles reads and replaces the small files of a data directory.
type sideFiles struct {
	options *Options
	guard   *kv.Guard
	// mutex guards the temporary file.
	mutex sync.Mutex
}

// readJSON leaves value alone if the file is absent.
func (f *sideFiles) readJSON(name string, value any) error {
	content, err := kv.ReadFile(f.options.FS, f.options.getPath(name))
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return json.Unmarshal(content, value)
}

func (f *sideFiles) writeJSON(name string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return f.writeFile(name, content)
}

// writeFile is atomic and durable, and stays out of a directory that has replaced the store's.
func (f *sideFiles) writeFile(name string, content []byte) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if err := f.guard.VerifyPaths(); err != nil {
		return err
	}
	return kv.ReplaceFile(f.options.FS, f.options.getPath(name), content)
}
