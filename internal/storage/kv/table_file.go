package kv

import (
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pageBytes is the unit in which the kernel reads a file, and so the least that an unreadable sector costs.
const pageBytes = 4096

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// tableFile returns zeros for an unreadable sector, so that the table's checksums report it as any other damage. A read
// error that passes, or that the whole disk has, stays an error.
type tableFile struct {
	vfs.File
	fence *fence
	path  string
}

func (f tableFile) ReadAt(content []byte, offset int64) (int, error) {
	length, err := f.File.ReadAt(content, offset)
	if !errors.Is(err, syscall.EIO) {
		return length, err
	}
	for start := 0; start < len(content); {
		position := offset + int64(start)
		page := content[start:min(len(content), start+pageBytes-int(position%pageBytes))]
		// The second failure follows a successful read of another file.
		if length, err = f.File.ReadAt(page, position); errors.Is(err, syscall.EIO) && f.isDiskReadable() {
			if length, err = f.File.ReadAt(page, position); errors.Is(err, syscall.EIO) {
				f.fence.logger.Errorf("%s has an unreadable sector near offset %d: %v", f.path, position, err)
				clear(page)
				err = nil
			}
		}
		if err != nil {
			return start + length, err
		}
		start += len(page)
	}
	return len(content), nil
}

// isDiskReadable reads a manifest past the page cache.
func (f tableFile) isDiskReadable() bool {
	fs, directory := f.fence.FS, f.fence.PathDir(f.path)
	names, _ := fs.List(directory) // After an error it finds no manifest.
	index := slices.IndexFunc(names, isManifest)
	if index < 0 {
		return false
	}
	manifest, err := fs.Open(fs.PathJoin(directory, names[index]))
	if err != nil {
		return false
	}
	defer manifest.Close()
	if EvictCachedPages(manifest) != nil {
		return false
	}
	_, err = io.Copy(io.Discard, manifest)
	return err == nil
}
