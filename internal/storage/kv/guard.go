package kv

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// ErrDirectoryLost means that the next start would not find what has been written.
var ErrDirectoryLost = errors.New("the data directory was deleted, replaced or unmounted")

// NewDirectoryLostError returns ErrDirectoryLost with its cause and its remedy.
func NewDirectoryLostError(cause error) error {
	return fmt.Errorf("%w (%w); put it back, or restart the station to recover from the other members", ErrDirectoryLost, cause)
}

// fileID identifies a file while it is open, since its inode number cannot be reused until then.
type fileID struct{ device, inode uint64 }

// Guard notices that the data directory's paths no longer lead to the files in use. A sync
// cannot: it succeeds on a deleted file. It is immutable, and the zero value checks nothing.
type Guard struct {
	fs       vfs.FS
	expected map[string]fileID
}

// NewGuard remembers which file each of paths leads to.
func NewGuard(fs vfs.FS, paths ...string) (Guard, error) {
	guard := Guard{fs: fs, expected: map[string]fileID{}}
	for _, path := range paths {
		id, err := guard.readFileID(path)
		if err != nil {
			return Guard{}, MarkMissingAsCorrupt(err)
		}
		guard.expected[path] = id
	}
	return guard, nil
}

func (g Guard) readFileID(path string) (fileID, error) {
	info, err := g.fs.Stat(path)
	if err != nil {
		return fileID{}, err
	}
	status, hasInode := info.Sys().(*syscall.Stat_t)
	if !hasInode {
		return fileID{}, nil // An in-memory file system.
	}
	return fileID{device: status.Dev, inode: status.Ino}, nil
}

// VerifyPaths returns ErrDirectoryLost unless each path still leads to its file.
func (g Guard) VerifyPaths() error {
	for path := range g.expected {
		if err := g.VerifyPath(path); err != nil {
			return err
		}
	}
	return nil
}

// VerifyPath is VerifyPaths for one of the paths.
func (g Guard) VerifyPath(path string) error {
	switch actual, err := g.readFileID(path); {
	case errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.ENOTDIR):
		return NewDirectoryLostError(fmt.Errorf("%s does not exist", path))
	case err == nil && actual != g.expected[path]:
		return NewDirectoryLostError(fmt.Errorf("%s is not the file that was opened", path))
	default:
		return err
	}
}

// DescribeFile writes what identifies the file at path, as opposed to its content, and stays the same after a reboot: its inode
// number and birth time.
func DescribeFile(out io.Writer, fs vfs.FS, path string, includeChangeTime bool) error {
	file, err := fs.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if file.Fd() == vfs.InvalidFd {
		return nil // An in-memory file system has no inodes.
	}
	var status unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &status); err != nil {
		return fmt.Errorf("stat %s: %w", path, err)
	}
	fmt.Fprintln(out, status.Ino)
	if includeChangeTime {
		fmt.Fprintln(out, status.Ctim.Nano())
	}
	// Old kernels and some file systems have no birth time.
	var extended unix.Statx_t
	if unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &extended) == nil && extended.Mask&unix.STATX_BTIME != 0 {
		fmt.Fprintln(out, extended.Btime.Sec, extended.Btime.Nsec)
	}
	return nil
}
