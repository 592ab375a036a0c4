package store

import (
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pelham-grid/gonogo/internal/base/rawio"
)

// DefaultFS is vfs.Default, except that it reads, writes and syncs a log on tmpfs with raw system calls.
// That is where a testbed keeps the directories of its many stations.
var DefaultFS vfs.FS = defaultFS{vfs.Default}

type defaultFS struct{ vfs.FS }

func (d defaultFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(path, category, options...)
	if err != nil || !isOnTmpfs(file) {
		return file, err
	}
	return &tmpfsFile{File: file, path: path, descriptor: file.Fd()}, nil
}

func isOnTmpfs(file vfs.File) bool { return file.Fd() != vfs.InvalidFd && rawio.IsOnTmpfs(file.Fd()) }

// tmpfsFile must not be closed during another call.
type tmpfsFile struct {
	vfs.File
	path       string
	descriptor uintptr
}

func (f *tmpfsFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return rawio.ReadAt(f.descriptor, buffer, offset)
}

func (f *tmpfsFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := rawio.WriteAt(f.descriptor, data, offset)
	if err != nil {
		err = &fs.PathError{Op: "write", Path: f.path, Err: err}
	}
	return count, err
}

func (f *tmpfsFile) SyncData() error { return rawio.SyncData(f.descriptor) }

func (f *tmpfsFile) Close() error {
	f.descriptor = vfs.InvalidFd
	return f.File.Close()
}
