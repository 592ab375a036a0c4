package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/durable"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/fleetsync"
)

// fleetCopyRetryInterval is the time between attempts to write the copy to a full or failed disk.
const fleetCopyRetryInterval = 5 * time.Second

// getAcceptedFleetFile returns the path of the node's copy of the newest fleet that it has applied.
func (c *Config) getAcceptedFleetFile() string {
	return filepath.Join(c.DataDirectory, "accepted-fleet.csv")
}

// getFleetHistoryFile returns the path of the changes that have led to the accepted fleet.
func (c *Config) getFleetHistoryFile() string {
	return filepath.Join(c.DataDirectory, "accepted-fleet.history")
}

// fleetChoice is the fleet that a node finds on its disk.
type fleetChoice struct {
	// member is valid unless unusableErr is set.
	member      membership
	unusableErr error
	// newest is the newest verified revision, or nil.
	newest *fleetsync.Snapshot
	// fileErr is why fleet_file is not in use. A start carries on, since the node must still relay and finish its decisions.
	fileErr error
}

// chooseFleet prefers fleet_file, and falls back to accepted, which may be nil.
func chooseFleet(config *Config, accepted *fleet.Fleet) (choice fleetChoice) {
	if config.Publishing.isEnabled() {
		return chooseSignedFleet(config, accepted)
	}
	chosen, err := fleet.Load(config.FleetFile)
	if err != nil {
		return fleetChoice{unusableErr: &fieldError{field: "fleet_file", cause: err}}
	}
	if accepted != nil {
		err = accepted.CheckSuccessor(chosen)
	}
	if err != nil {
		if !accepted.HasSameStations(chosen) {
			choice.fileErr = newFieldError("fleet_file", "%s does not follow the fleet that this node has accepted (%s): %w; "+
				"to undo a change, run gonogo fleet build over the newest fleet file", config.FleetFile, config.getAcceptedFleetFile(), err)
		}
		chosen = accepted
	}
	if choice.member, err = findMembership(config, chosen); err != nil {
		choice.unusableErr = errors.Join(choice.fileErr, err)
	}
	return choice
}

// requireFile returns the choice only if fleet_file is not refused.
func (c fleetChoice) requireFile() (membership, error) {
	if err := cmp.Or(c.fileErr, c.unusableErr); err != nil {
		return membership{}, err
	}
	return c.member, nil
}

// describeFetchCause leaves out the advice of unusableErr, since the file on the disk may be older than node.yaml.
func (c fleetChoice) describeFetchCause() string {
	if unknown, isUnknown := errors.AsType[*unknownStationError](c.unusableErr); isUnknown && unknown.keyOwner != "" {
		return fmt.Sprintf("station: %s, which has key_file under the name %q", unknown.description, unknown.keyOwner)
	}
	return c.unusableErr.Error()
}

// ErrFetchDue means that a start would fetch a fleet file.
var ErrFetchDue = errors.New("a start will fetch a fleet file from a relay")

// checkMembership returns what a start would use. It also fails on a file that a start would only log.
func checkMembership(config *Config) (membership, error) {
	accepted, _ := fleet.LoadCopy(config.getAcceptedFleetFile()) // A start also carries on without it.
	choice := chooseFleet(config, accepted)
	if choice.fileErr == nil && choice.unusableErr != nil && len(choice.listRelays(config)) > 0 {
		return membership{}, fmt.Errorf("%w, because of %s", ErrFetchDue, choice.describeFetchCause())
	}
	return choice.requireFile()
}

// LoadFleet returns the fleet that the node of config would run with after a reload.
func LoadFleet(config *Config) (*fleet.Fleet, error) {
	member, err := checkMembership(config)
	return member.fleet, err
}

// fleetCopy keeps the fleet in use on disk, so that no restart with an older file restores a removed station or a replaced key.
// It is safe for concurrent use.
type fleetCopy struct {
	path, historyPath string
	logger            *slog.Logger
	// fleetFileAtStart describes fleet_file as the start found it, and may be nil.
	fleetFileAtStart fs.FileInfo

	mutex sync.Mutex
	// saved is the file's content, or nil.
	saved *fleet.Fleet
	// savedInfo describes the file that holds saved.
	savedInfo fs.FileInfo
	hasFailed bool
}

// openFleetCopy carries on without a damaged copy, which the next save replaces.
func openFleetCopy(config *Config, logger *slog.Logger) *fleetCopy {
	info := statFile(config.getAcceptedFleetFile())
	saved, err := fleet.LoadCopy(config.getAcceptedFleetFile())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Error("cannot check whether the fleet file is older than the accepted one", "error", err)
	}
	return &fleetCopy{
		path: config.getAcceptedFleetFile(), historyPath: config.getFleetHistoryFile(), logger: logger,
		fleetFileAtStart: statFile(config.FleetFile), saved: saved, savedInfo: info,
	}
}

// statFile returns nil on any error.
func statFile(path string) fs.FileInfo {
	info, _ := os.Stat(path)
	return info
}

// isFileReplaced reports whether path exists, and has been written or replaced since statFile returned previous.
func isFileReplaced(path string, previous fs.FileInfo) bool {
	info := statFile(path)
	return info != nil && (previous == nil || !os.SameFile(info, previous) || !info.ModTime().Equal(previous.ModTime()))
}

// save waits for the disk if getMember returns a fleet that the file does not hold. It logs a failure, which retrySaves repairs.
func (c *fleetCopy) save(getMember func() *membership) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	member := getMember()
	// A disk that is mounted again brings an earlier file back.
	if c.saved == nil || c.saved != member.fleet && !c.saved.Equal(member.fleet) || isFileReplaced(c.path, c.savedInfo) {
		var err error
		if member.snapshot != nil {
			// After a crash between the two writes, the node fetches the revision again, which gives a new history.
			err = durable.ReplaceFile(c.historyPath, member.snapshot.EncodeHistory(), 0o644)
		}
		if err = errors.Join(err, fleet.SaveCopy(c.path, member.fleet)); err != nil {
			if !c.hasFailed {
				c.logger.Warn("until the accepted fleet is saved, a restart would accept an older fleet file", "error", err)
			}
			c.hasFailed = true
			return err
		}
		c.savedInfo = statFile(c.path)
	}
	c.saved, c.hasFailed = member.fleet, false
	return nil
}

// retrySaves returns when ctx ends.
func (c *fleetCopy) retrySaves(ctx context.Context, getMember func() *membership) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-clock.WaitForTick(fleetCopyRetryInterval):
			_ = c.save(getMember)
		}
	}
}
