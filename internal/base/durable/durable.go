// Package durable writes small files so that a power loss leaves either the old state or the whole new one.
package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// ReplaceFile gives path its content and mode, in place of any file of that name.
func ReplaceFile(path string, content []byte, mode fs.FileMode) error {
	return publishFile(path, content, mode, os.Rename)
}

// CreateFile is ReplaceFile for a new file. If path exists, the error matches fs.ErrExist and the file is unchanged.
func CreateFile(path string, content []byte, mode fs.FileMode) error {
	return publishFile(path, content, mode, os.Link)
}

func publishFile(path string, content []byte, mode fs.FileMode, assignName func(temporaryPath, path string) error) error {
	directory := filepath.Dir(path)
	file, err := os.CreateTemp(directory, "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err == nil {
		err = assignName(file.Name(), path)
	}
	_ = os.Remove(file.Name()) // After a rename it is already gone.
	if err != nil {
		return err
	}
	return SyncDirectory(os.Open, directory)
}

type syncCloser interface {
	io.Closer
	Sync() error
}

// SyncDirectory makes the names in the directory at path durable. open is os.Open, or its equivalent in another file system.
func SyncDirectory[File syncCloser](open func(path string) (File, error), path string) error {
	directory, err := open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
