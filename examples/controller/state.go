package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"github.com/pelham-grid/gonogo/client"
)

// lockRetryInterval is short enough for a standby to take over inside an execution window.
const lockRetryInterval = 100 * time.Millisecond

// lockDirectory waits until no other controller uses directory, which it creates if necessary.
func lockDirectory(ctx context.Context, directory string) (*flock.Flock, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(directory, "controller.lock"))
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		slog.Info("on standby: another controller holds the lock", "path", lock.Path())
		_, err = lock.TryLockContext(ctx, lockRetryInterval)
	}
	return lock, err
}

// state is everything that the controller needs after a restart.
type state struct {
	Stream client.StreamState `json:"stream"`
	// InterlockHolder is the ID of the decision for which the switchgear is reserved, or empty.
	InterlockHolder string     `json:"interlock_holder,omitempty"`
	Operation       *operation `json:"operation,omitempty"`
}

// operation is an execute whose result the station has not saved yet.
type operation struct {
	DecisionID string    `json:"decision_id"`
	Action     string    `json:"action"`
	ExpiresAt  time.Time `json:"expires_at,omitzero"`
	// Result is empty until the switchgear has been operated, or is known not to be.
	Result client.Result `json:"result,omitempty"`
}

func (s *state) load(path string) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = json.Unmarshal(content, s)
	}
	if err != nil {
		return fmt.Errorf("load %s: %w", path, err)
	}
	return nil
}

// save replaces the file atomically and durably.
func (s *state) save(path string) error {
	content, err := json.Marshal(s)
	if err != nil {
		return err
	}
	if err := writeAndSync(path+".tmp", os.O_TRUNC, content); err != nil {
		return err
	}
	if err := os.Rename(path+".tmp", path); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func writeAndSync(path string, openFlag int, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|openFlag, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}
