package store

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDirectoryLost means that the next start would not find what the store has written.
var ErrDirectoryLost = errors.New("the data directory was deleted, replaced or unmounted")

func newDirectoryLostError(cause error) error {
	return fmt.Errorf("%w (%w); put it back, or restart the station to recover from the other members", ErrDirectoryLost, cause)
}

// fileID identifies a file while it is open, since its inode number cannot be reused until then.
type fileID struct{ device, inode uint64 }

// directoryGuard notices that the data directory's paths no longer lead to the files in use. A sync
// cannot: it succeeds on a deleted file. It is immutable.
type directoryGuard struct {
	fs       vfs.FS
	expected map[string]fileID
}

func newDirectoryGuard(options *Options, segmentFileNames [2]string) (directoryGuard, error) {
	guard := directoryGuard{fs: options.FS, expected: map[string]fileID{}}
	for _, path := range []string{
		options.getPath(identityName), options.getPath(archiveName),
		options.getPath(logName, segmentFileNames[0]), options.getPath(logName, segmentFileNames[1]),
	} {
		id, err := guard.readFileID(path)
		if err != nil {
			return directoryGuard{}, markMissingAsCorrupt(err)
		}
		guard.expected[path] = id
	}
	return guard, nil
}

func (g directoryGuard) readFileID(path string) (fileID, error) {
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

func (g directoryGuard) verifyPaths() error {
	for path := range g.expected {
		if err := g.verifyPath(path); err != nil {
			return err
		}
	}
	return nil
}

func (g directoryGuard) verifyPath(path string) error {
	switch actual, err := g.readFileID(path); {
	case errors.Is(err, os.ErrNotExist) || errors.Is(err, syscall.ENOTDIR):
		return newDirectoryLostError(fmt.Errorf("%s does not exist", path))
	case err == nil && actual != g.expected[path]:
		return newDirectoryLostError(fmt.Errorf("%s is not the file that was opened", path))
	default:
		return err
	}
}
