package kv

import (
	"context"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// fence hides write errors from pebble, which answers many of them by ending the process or by
// panicking in a background goroutine. From the first failure on, every mutation is dropped and
// reported as a success. The disk is then in the state of a crash at that moment, and pebble can
// close normally. Its owner must call getFailure before it trusts any write.
type fence struct {
	vfs.FS
	guard     Guard
	logger    pebbleLogger
	onFailure func()
	// failed has the first failure as its cause.
	failed     context.Context
	markFailed context.CancelCauseFunc
}

func newFence(options *Options, logger pebbleLogger) *fence {
	f := &fence{FS: options.FS, guard: options.Guard, logger: logger, onFailure: options.OnFailure}
	f.failed, f.markFailed = context.WithCancelCause(context.Background())
	return f
}

func (f *fence) getFailure() error { return context.Cause(f.failed) }

func (f *fence) recordFailure(err error) {
	if f.markFailed(err); f.onFailure != nil {
		f.onFailure()
	}
}

// verifyUsable keeps pebble, which opens files by path, out of a directory that replaced its own.
func (f *fence) verifyUsable() error {
	if f.getFailure() == nil {
		if err := f.guard.VerifyPaths(); err != nil {
			f.recordFailure(err)
		}
	}
	return f.getFailure()
}

// runMutation always returns nil.
func (f *fence) runMutation(mutate func() error) error {
	if f.verifyUsable() == nil {
		if err := mutate(); err != nil {
			f.recordFailure(err)
		}
	}
	return nil
}

func (f *fence) openForWriting(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	_ = f.runMutation(func() (err error) {
		file, err = open()
		return err
	})
	if f.getFailure() != nil {
		if file != nil {
			_ = file.Close()
		}
		file = newMemoryFile()
	}
	return &fencedFile{File: file, fs: f}, nil
}

// Open fails after a failure, so that pebble does not take a dropped file for corruption.
func (f *fence) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if err := f.verifyUsable(); err != nil {
		return nil, err
	}
	file, err := f.FS.Open(name, options...)
	if err == nil && isTable(name) {
		file = tableFile{file, f, name}
	}
	return file, err
}

// List hides its error too. pebble.Open lists the directory once compactions may run, and would free their caches if it then failed.
func (f *fence) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	if err != nil {
		f.recordFailure(err)
	}
	return names, nil
}

func (f *fence) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if isManifest(f.PathBase(name)) {
		return &fencedFile{File: &manifestFile{File: newMemoryFile(), fs: f.FS, path: name}, fs: f}, nil
	}
	return f.openForWriting(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

// Lock does nothing. The caller's own lock covers the directory, and a database must stay open for
// reads until its replacement is.
func (f *fence) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

func (f *fence) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openForWriting(func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

func (f *fence) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openForWriting(func() (vfs.File, error) { return f.FS.ReuseForWrite(oldName, newName, category) })
}

func (f *fence) OpenDir(name string) (vfs.File, error) {
	return f.openForWriting(func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

func (f *fence) Link(oldName, newName string) error {
	return f.runMutation(func() error { return f.FS.Link(oldName, newName) })
}

func (f *fence) Rename(oldName, newName string) error {
	return f.runMutation(func() error { return f.FS.Rename(oldName, newName) })
}

func (f *fence) Remove(name string) error {
	return f.runMutation(func() error { return f.FS.Remove(name) })
}

func (f *fence) RemoveAll(name string) error {
	return f.runMutation(func() error { return f.FS.RemoveAll(name) })
}

func (f *fence) Unwrap() vfs.FS { return f.FS }

func newMemoryFile() vfs.File {
	file, _ := vfs.NewMem().Create("memory", vfs.WriteCategoryUnspecified) // It cannot fail.
	return file
}

type fencedFile struct {
	vfs.File
	fs *fence
}

func (f *fencedFile) Write(content []byte) (int, error) {
	return len(content), f.fs.runMutation(func() error {
		_, err := f.File.Write(content)
		return err
	})
}

func (f *fencedFile) WriteAt(content []byte, offset int64) (int, error) {
	return len(content), f.fs.runMutation(func() error {
		_, err := f.File.WriteAt(content, offset)
		return err
	})
}

func (f *fencedFile) Sync() error { return f.fs.runMutation(f.File.Sync) }

func (f *fencedFile) SyncData() error { return f.fs.runMutation(f.File.SyncData) }

// SyncTo and Preallocate are only hints, of no use for small files.
func (f *fencedFile) SyncTo(int64) (fullSync bool, err error) { return false, nil }

func (f *fencedFile) Preallocate(_, _ int64) error { return nil }

func (f *fencedFile) Close() error {
	if err := f.File.Close(); err != nil {
		f.fs.recordFailure(err)
	}
	return nil
}
