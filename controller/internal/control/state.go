package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment/timing"
	"github.com/pelham-grid/gonogo/controller/internal/latency"
)

// state is everything that the controller needs after a restart.
type state struct {
	Stream client.StreamState `json:"stream"`
	// Interlocks maps names of equipment to decision IDs.
	Interlocks map[string]string `json:"interlocks,omitempty"`
	// Operations holds, by decision ID, the executions whose results the station has not saved yet.
	Operations map[string]operation `json:"operations,omitempty"`
	// RebuiltAt is the station's time when the file was last missing. KnownIDs has the earlier decisions whose interlocks are accounted for.
	RebuiltAt time.Time `json:"rebuilt_at,omitzero"`
	KnownIDs  []string  `json:"known_ids,omitempty"`
	// LastProposalAt is the latest CreatedAt of the proposals so far. A GO that was created later shows that the file is an old copy.
	LastProposalAt time.Time `json:"last_proposal_at,omitzero"`
	// WriteTimes outlast a restart, since no write may measure them before the next vote.
	WriteTimes timing.WriteTimes `json:"write_times,omitempty"`
	// CommandFailures is by the scope of a command.
	CommandFailures map[string]commandFailure `json:"command_failures,omitempty"`
	// Failures has the last failed result of each action, by its normalized text. The map is replaced, and never edited.
	Failures map[string]client.Failure `json:"failures,omitempty"`
	// DeviceFaults has the fault of each unreadable device, by name, so that a restart ends no alarm. The map is replaced, and never edited.
	DeviceFaults map[string]string `json:"device_faults,omitempty"`
	// ReadTimes has timing.Device.GetReadTime by the name of each reserved device, since a vote after a restart may precede its next read.
	ReadTimes map[string]time.Duration `json:"read_times_ns,omitempty"`
}

type operation struct {
	DecisionID string `json:"decision_id"`
	Action     string `json:"action"`
	// Targets is what the action meant at the start, since a restart may bring another configuration.
	Targets config.Action `json:"targets,omitzero"`
	// IsReadOnly means that no command can have been sent.
	IsReadOnly bool `json:"is_read_only,omitempty"`
	// Window is zero if it had closed at the start.
	Window executionWindow `json:"window,omitzero"`
	// IsTimely means that the station has dated a proof for every device to inside Window.
	IsTimely bool `json:"is_timely,omitempty"`
	// IsLate accompanies a Result that is withheld, because the operation was not proven timely.
	IsLate bool `json:"is_late,omitempty"`
	// HasUnansweredCommand tells the next process that a command may still arrive, although the operation IsTimely.
	HasUnansweredCommand bool `json:"has_unanswered_command,omitempty"`
	// SupersededNames has the devices that a later decision has commanded. With any, no reading shows the result.
	SupersededNames []string `json:"superseded_names,omitempty"`
	// Result is empty until the equipment has been read back.
	Result client.Result `json:"result,omitempty"`
}

// stateFile is safe for concurrent use. Only save waits for the disk, and concurrent calls share a write.
type stateFile struct {
	path      string
	directory fs.FileInfo
	// isNew means that the file did not exist at the start.
	isNew bool
	// replaceFile is the function of that name, except in tests of a disk that hangs.
	replaceFile func(path string, content []byte) error

	mutex sync.Mutex
	state state
	// version counts the edits, and savedVersion those that are on disk.
	version, savedVersion atomic.Uint64
	writes                singleflight.Group
	writeTimes            latency.Window
	// writeStartedAt is nil unless a write is in progress.
	writeStartedAt atomic.Pointer[time.Time]
}

// loadState also reads the file of the former example controller, whose one interlock covers all of equipmentNames.
func loadState(directory string, equipmentNames []string) (*stateFile, error) {
	var stored struct {
		state
		InterlockHolder string     `json:"interlock_holder"`
		Operation       *operation `json:"operation"`
	}
	directoryInfo, err := os.Stat(directory)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(directory, "state.json")
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("load %s: %w", path, err)
	}
	// A map is nil if its key is absent or null.
	stored.Interlocks, stored.Operations = maps.Collect(maps.All(stored.Interlocks)), maps.Collect(maps.All(stored.Operations))
	if stored.InterlockHolder != "" {
		for _, name := range equipmentNames {
			stored.Interlocks[name] = stored.InterlockHolder
		}
	}
	if stored.Operation != nil {
		stored.Operations[stored.Operation.DecisionID] = *stored.Operation
	}
	return &stateFile{path: path, directory: directoryInfo, isNew: err != nil, replaceFile: replaceFile, state: stored.state}, nil
}

func (f *stateFile) findOperation(decisionID string) (operation, bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	current, found := f.state.Operations[decisionID]
	return current, found
}

// getSnapshot leaves out the maps that edits change in place. The caller must not change the others.
func (f *stateFile) getSnapshot() state {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return state{RebuiltAt: f.state.RebuiltAt, KnownIDs: f.state.KnownIDs, Failures: f.state.Failures, ReadTimes: f.state.ReadTimes, DeviceFaults: f.state.DeviceFaults}
}

func (f *stateFile) hasOperation(decisionID string) bool {
	_, found := f.findOperation(decisionID)
	return found
}

// update applies edit in memory. The next save writes it.
func (f *stateFile) update(edit func(*state)) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	edit(&f.state)
	f.version.Add(1)
}

func (f *stateFile) updateOperation(decisionID string, edit func(*operation)) {
	f.update(func(s *state) {
		edited := s.Operations[decisionID]
		edit(&edited)
		s.Operations[decisionID] = edited
	})
}

// save returns nil once every earlier edit is on disk.
func (f *stateFile) save(ctx context.Context) error {
	for version := f.version.Load(); f.savedVersion.Load() < version; {
		var err error
		select {
		case result := <-f.writes.DoChan("", func() (any, error) { return nil, f.writeSnapshot() }):
			err = result.Err
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil {
			// A note is short, so the cause must not follow a long path.
			if pathError, found := errors.AsType[*fs.PathError](err); found {
				err = pathError.Err
			}
			return fmt.Errorf("the controller cannot save state.json: %w", err)
		}
	}
	return nil
}

func (f *stateFile) checkDirectory() error {
	return checkSameDirectory(filepath.Dir(f.path), f.directory)
}

// getWriteAge returns for how long the present write has been in progress, or zero.
func (f *stateFile) getWriteAge() time.Duration {
	if startedAt := f.writeStartedAt.Load(); startedAt != nil {
		return time.Since(*startedAt)
	}
	return 0
}

func (f *stateFile) writeSnapshot() error {
	startedAt := time.Now()
	f.writeStartedAt.Store(&startedAt)
	defer f.writeStartedAt.Store(nil)
	f.mutex.Lock()
	version := f.version.Load()
	content, err := json.Marshal(&f.state)
	f.mutex.Unlock()
	if err := errors.Join(err, f.checkDirectory()); err != nil {
		return err
	}
	if err := f.replaceFile(f.path, content); err != nil {
		return err
	}
	f.savedVersion.Store(version)
	f.writeTimes.AddSample(time.Since(startedAt))
	return nil
}

// replaceFile is atomic and durable.
func replaceFile(path string, content []byte) error {
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
