package store

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/internal/base/durable"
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

func readFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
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
	if err := errors.Join(file.Sync(), evictCachedPages(file)); err != nil {
		return nil, err
	}
	content, err := readFile(fs, path)
	// Read-ahead creates large page cache folios, which a write of one page would dirty as a whole.
	return content, errors.Join(err, evictCachedPages(file))
}

func evictCachedPages(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil // An in-memory file system has no page cache.
	}
	return os.NewSyscallError("fadvise", unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

// writeNewFile creates path, in place of any file of that name, and syncs its content.
func writeNewFile(fs vfs.FS, path string, content []byte) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// vfs.File.Write may modify its argument.
	if _, err = file.Write(bytes.Clone(content)); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// replaceFile gives path its content atomically and durably, without a write to the old file. Calls
// for one directory must not overlap, since they share one temporary file.
func replaceFile(fs vfs.FS, path string, content []byte) error {
	directory := fs.PathDir(path)
	temporaryPath := fs.PathJoin(directory, temporaryName)
	if err := writeNewFile(fs, temporaryPath, content); err != nil {
		return err
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return durable.SyncDirectory(fs.OpenDir, directory)
}

// probeFreeSpace fails unless a file of sizeBytes can be written at path.
func probeFreeSpace(fs vfs.FS, path string, sizeBytes int) error {
	content := make([]byte, sizeBytes)
	rand.Read(content) // A compressing file system would store zeros in no space.
	return errors.Join(writeNewFile(fs, path, content), removeIfPresent(fs, path))
}

func removeIfPresent(fs vfs.FS, path string) error {
	if err := fs.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// createDirectory creates path and its missing parents, durably and for the owner only.
func createDirectory(fs vfs.FS, path string) error {
	if _, err := fs.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := fs.PathDir(path)
	if parent != path {
		if err := createDirectory(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return durable.SyncDirectory(fs.OpenDir, parent)
}

func markMissingAsCorrupt(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}
