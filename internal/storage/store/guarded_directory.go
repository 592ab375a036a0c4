package store

import (
	"crypto/sha256"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// GuardedDirectory gives another pebble database the archive's protection against write errors and
// against the loss of its directory. The caller locks the directory.
type GuardedDirectory struct {
	path  string
	guard directoryGuard
	// Fingerprint differs in a copy of the directory. Unlike the guard's file ID, it is the same after a reboot.
	Fingerprint [len(fingerprint{})]byte
}

// GuardDirectory identifies the directory at path by the file openName in it, which the caller keeps open.
func GuardDirectory(fs vfs.FS, path, openName string) (*GuardedDirectory, error) {
	guard, openPath := directoryGuard{fs: fs}, fs.PathJoin(path, openName)
	id, err := guard.readFileID(openPath)
	guard.expected = map[string]fileID{openPath: id}
	digest := sha256.New()
	if err == nil {
		err = describeFile(digest, fs, openPath, omitChangeTime)
	}
	return &GuardedDirectory{path, guard, fingerprint(digest.Sum(nil))}, err
}

// VerifyPath returns ErrDirectoryLost unless the path still leads to the directory.
func (d *GuardedDirectory) VerifyPath() error { return d.guard.verifyPaths() }

// PrepareWrites precedes each writable pebble.Open. It fails unless freeBytes can be written.
func (d *GuardedDirectory) PrepareWrites(freeBytes int) error {
	fs := d.guard.fs
	if err := probeFreeSpace(fs, fs.PathJoin(d.path, temporaryName), freeBytes); err != nil {
		return err
	}
	return resyncManifests(fs, d.path)
}

// Fence is the file system of one pebble.Open. From its first failure on it drops every write and reports
// success, so a write is on disk only if VerifyUsable returns nil afterwards.
type Fence struct{ *fencedFS }

// NewFence returns a Fence that calls onFailure at its first failure.
func (d *GuardedDirectory) NewFence(onFailure func()) Fence {
	return Fence{&fencedFS{FS: d.guard.fs, archiveHooks: archiveHooks{guard: d.guard, onFailure: onFailure}}}
}

// GetFailure returns the first failure, with no access to the disk.
func (f Fence) GetFailure() error { return f.getFailure() }

// VerifyUsable is GetFailure after a check of the directory.
func (f Fence) VerifyUsable() error { return f.verifyUsable() }

// RecordFailure drops all further writes.
func (f Fence) RecordFailure(err error) { f.recordFailure(err) }
