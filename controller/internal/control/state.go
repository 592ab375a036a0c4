package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/pelham-grid/gonogo/client"
)

// lockRetryInterval is short enough for a standby to take over inside an execution window.
const lockRetryInterval = 100 * time.Millisecond

// lockDirectory waits until no other controller uses directory, which it creates if necessary.
func lockDirectory(ctx context.Context, directory string, logger *slog.Logger) (*flock.Flock, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(directory, "controller.lock"))
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		logger.Info("on standby: another controller holds the lock", "path", lock.Path())
		_, err = lock.TryLockContext(ctx, lockRetryInterval)
	}
	return lock, err
}

// state is everything that the controller needs after a restart.
type state struct {
	Stream client.StreamState `json:"stream"`
	// Interlocks maps names of equipment to decision IDs.
	Interlocks map[string]string `json:"interlocks,omitempty"`
	// Operations holds, by decision ID, the executions whose results the station has not saved yet.
	Operations map[string]operation `json:"operations,omitempty"`
}

type operation struct {
	DecisionID string `json:"decision_id"`
	Action     string `json:"action"`
	// Result is empty until the equipment has been read back.
	Result client.Result `json:"result,omitempty"`
}

// stateFile is safe for concurrent use.
type stateFile struct {
	path  string
	mutex sync.Mutex
	state state
}

// loadState also reads the file of the former example controller, whose one interlock covers all of equipmentNames.
func loadState(directory string, equipmentNames []string) (*stateFile, error) {
	var stored struct {
		state
		InterlockHolder string     `json:"interlock_holder"`
		Operation       *operation `json:"operation"`
	}
	stored.Interlocks, stored.Operations = map[string]string{}, map[string]operation{}
	path := filepath.Join(directory, "state.json")
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("load %s: %w", path, err)
	}
	if stored.InterlockHolder != "" {
		for _, name := range equipmentNames {
			stored.Interlocks[name] = stored.InterlockHolder
		}
	}
	if stored.Operation != nil {
		stored.Operations[stored.Operation.DecisionID] = *stored.Operation
	}
	return &stateFile{path: path, state: stored.state}, nil
}

func (f *stateFile) hasOperation(decisionID string) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	_, found := f.state.Operations[decisionID]
	return found
}

// update applies edit, and replaces the file atomically and durably.
func (f *stateFile) update(edit func(*state)) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	edit(&f.state)
	file, err := os.OpenFile(f.path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(&f.state), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), f.path); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(f.path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
