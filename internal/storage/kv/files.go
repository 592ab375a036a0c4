package kv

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

// temporaryName is the new content of a file that is being replaced.
const temporaryName = "TEMPORARY"

// ErrCorrupt means that a directory lacks a file that it must have, or that such a file is damaged.
var ErrCorrupt = errors.New("corrupt")

// ReadFile is os.ReadFile on fs.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// EvictCachedPages makes the next read of synced content reach the disk.
func EvictCachedPages(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil // An in-memory file system has no page cache.
	}
	return os.NewSyscallError("fadvise", unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

// WriteNewFile creates path, in place of any file of that name, and syncs its content.
func WriteNewFile(fs vfs.FS, path string, content []byte) error {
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

// ReplaceFile gives path its content atomically and durably, without a write to the old file. Calls
// for one directory must not overlap, since they share one temporary file.
func ReplaceFile(fs vfs.FS, path string, content []byte) error {
	directory := fs.PathDir(path)
	temporaryPath := fs.PathJoin(directory, temporaryName)
	if err := WriteNewFile(fs, temporaryPath, content); err != nil {
		return err
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return durable.SyncDirectory(fs.OpenDir, directory)
}

// ProbeFreeSpace fails unless a file of sizeBytes can be written in directory.
func ProbeFreeSpace(fs vfs.FS, directory string, sizeBytes int) error {
	path, content := fs.PathJoin(directory, "PROBE"), make([]byte, sizeBytes)
	rand.Read(content) // A compressing file system would store zeros in no space.
	return errors.Join(WriteNewFile(fs, path, content), RemoveIfPresent(fs, path))
}

// RemoveIfPresent succeeds if path is absent.
func RemoveIfPresent(fs vfs.FS, path string) error {
	if err := fs.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}

// CreateDirectory creates path and its missing parents, durably and for the owner only.
func CreateDirectory(fs vfs.FS, path string) error {
	if _, err := fs.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := fs.PathDir(path)
	if parent != path {
		if err := CreateDirectory(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return durable.SyncDirectory(fs.OpenDir, parent)
}

// MarkMissingAsCorrupt adds ErrCorrupt to the error of a missing file.
func MarkMissingAsCorrupt(err error) error {
	if errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}
