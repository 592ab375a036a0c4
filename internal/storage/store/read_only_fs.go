package store

import (
	"errors"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readOnlyFS serves a directory that was on a read-only file system at the start. Only a shared lock is possible there,
// so it refuses every change for good, also after a remount.
type readOnlyFS struct{ vfs.FS }

var errReadOnly = &os.PathError{Op: "write", Path: "the data directory, which needs a restart once it is writable", Err: syscall.EROFS}

type readOnlyFile struct{ vfs.File }

func (readOnlyFile) Write([]byte) (int, error)          { return 0, errReadOnly }
func (readOnlyFile) WriteAt([]byte, int64) (int, error) { return 0, errReadOnly }
func (readOnlyFile) Sync() error                        { return nil }

func (fs readOnlyFS) OpenReadWrite(path string, _ vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.Open(path, options...)
	return readOnlyFile{file}, err
}

func (fs readOnlyFS) OpenDir(path string) (vfs.File, error) {
	file, err := fs.FS.OpenDir(path)
	return readOnlyFile{file}, err
}

func (fs readOnlyFS) Lock(path string) (io.Closer, error) {
	file, err := fs.Open(path)
	if err != nil || file.Fd() == vfs.InvalidFd {
		return file, err
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (fs readOnlyFS) Remove(path string) error {
	if _, err := fs.Stat(path); err != nil {
		return err
	}
	return errReadOnly
}

func (readOnlyFS) Create(string, vfs.DiskWriteCategory) (vfs.File, error) { return nil, errReadOnly }
func (readOnlyFS) RemoveAll(string) error                                 { return errReadOnly }
func (readOnlyFS) Rename(string, string) error                            { return errReadOnly }
func (readOnlyFS) Link(string, string) error                              { return errReadOnly }
func (readOnlyFS) MkdirAll(string, os.FileMode) error                     { return errReadOnly }
