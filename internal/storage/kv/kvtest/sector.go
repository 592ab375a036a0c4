// Package kvtest has the disk faults that the tests of several databases share.
package kvtest

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FailSector returns fs with EIO for each positioned read of path that covers offset.
func FailSector(fs vfs.FS, path string, offset int64) vfs.FS { return failingFS{fs, path, offset} }

type failingFS struct {
	vfs.FS
	path   string
	offset int64
}

func (f failingFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err == nil && path == f.path {
		file = failingFile{file, f.offset}
	}
	return file, err
}

type failingFile struct {
	vfs.File
	offset int64
}

func (f failingFile) ReadAt(content []byte, start int64) (int, error) {
	if start <= f.offset && f.offset < start+int64(len(content)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(content, start)
}
