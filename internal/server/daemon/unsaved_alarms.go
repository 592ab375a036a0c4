package daemon

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"

	"github.com/pelham-grid/gonogo/internal/station/engine"
)

// sharedMemoryDirectory outlasts a process, and does not stall or fail with the data directory.
const sharedMemoryDirectory = "/dev/shm"

// unsavedAlarmFile holds engine.Output.UnsavedAlarms. It exists only while there are some.
type unsavedAlarmFile struct {
	path   string
	logger *slog.Logger
}

// newUnsavedAlarmFile needs config.DataDirectory to exist.
func newUnsavedAlarmFile(config *Config, logger *slog.Logger) unsavedAlarmFile {
	// The name must not depend on how the path was spelled. A failure leaves the path that the step before gave.
	absolute, _ := filepath.Abs(config.DataDirectory)
	resolved, _ := filepath.EvalSymlinks(absolute)
	digest := sha256.Sum256(fmt.Appendln(nil, config.Station, cmp.Or(resolved, absolute, config.DataDirectory)))
	return unsavedAlarmFile{filepath.Join(sharedMemoryDirectory, fmt.Sprintf("gonogo-%d-%x.json", os.Geteuid(), digest[:8])), logger}
}

func (f unsavedAlarmFile) loadAlarms() []engine.UnsavedAlarm {
	alarms, err := f.readFile()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.logger.Warn("ignoring the unsaved alarms of the previous process", "path", f.path, "error", err)
		return nil
	}
	return alarms
}

// readFile refuses another user's file, since anyone may create one in sharedMemoryDirectory.
func (f unsavedAlarmFile) readFile() (alarms []engine.UnsavedAlarm, err error) {
	info, err := os.Lstat(f.path)
	if err != nil {
		return nil, err
	}
	if stat, ok := info.Sys().(*syscall.Stat_t); !ok || int(stat.Uid) != os.Geteuid() || !info.Mode().IsRegular() {
		return nil, fmt.Errorf("not a regular file of user %d", os.Geteuid())
	}
	content, err := os.ReadFile(f.path)
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(content, &alarms)
	return alarms, err
}

func (f unsavedAlarmFile) storeAlarms(alarms []engine.UnsavedAlarm) {
	if len(alarms) == 0 {
		_ = os.Remove(f.path) // A remaining file only repeats what is on disk.
	} else if err := f.replaceFile(alarms); err != nil {
		f.logger.Warn("a restart will forget the unsaved alarms", "path", f.path, "error", err)
	}
}

// replaceFile makes no sync, since the engine waits for it while syncs are stalled.
func (f unsavedAlarmFile) replaceFile(alarms []engine.UnsavedAlarm) error {
	temporary, err := os.CreateTemp(filepath.Split(f.path))
	if err != nil {
		return err
	}
	if err = errors.Join(json.NewEncoder(temporary).Encode(alarms), temporary.Close()); err == nil {
		err = os.Rename(temporary.Name(), f.path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporary.Name()))
	}
	return nil
}
