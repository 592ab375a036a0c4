package control

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
)

// lockRetryInterval is short enough for a standby to take over inside an execution window.
const lockRetryInterval = 100 * time.Millisecond

// DirectoryLock makes its holder the only active controller of a directory.
type DirectoryLock struct {
	file, directory *flock.Flock
	// token is open since the standby, so that it outlasts the previous process.
	token *recordToken
}

// LockDirectory waits, as a standby, until no other controller uses directory, which it creates if necessary.
func LockDirectory(ctx context.Context, directory string, logger *slog.Logger) (*DirectoryLock, error) {
	var token *recordToken
	defer func() { token.close() }()
	for hasLogged := false; ; hasLogged = true {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return nil, err
		}
		// The lock of the directory itself outlasts a deletion of the file.
		lock := &DirectoryLock{file: flock.New(filepath.Join(directory, "controller.lock")), directory: flock.New(directory, flock.SetFlag(os.O_RDONLY))}
		isLocked, err := lock.directory.TryLock()
		if isLocked {
			isLocked, err = lock.file.TryLock()
		}
		if isLocked {
			lock.token, token = token, nil
			return lock, nil
		}
		if err := errors.Join(err, lock.Close()); err != nil {
			return nil, err
		}
		if token == nil {
			token, _ = openRecordToken(directory) // Run reports an error that lasts.
		}
		if !hasLogged {
			logger.Info("on standby: another controller holds the lock", "path", lock.file.Path())
		}
		if err := sleep(ctx, lockRetryInterval); err != nil {
			return nil, err
		}
	}
}

// Close releases the lock.
func (l *DirectoryLock) Close() error {
	l.token.close()
	l.token = nil
	return errors.Join(l.file.Close(), l.directory.Close())
}

// checkSameDirectory fails once path no longer names original, since another controller may then lock path.
func checkSameDirectory(path string, original fs.FileInfo) error {
	if current, err := os.Stat(path); err != nil || !os.SameFile(current, original) {
		return errors.Join(fmt.Errorf("the directory %s was deleted or replaced", path), err)
	}
	return nil
}
