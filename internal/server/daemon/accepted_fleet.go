package daemon

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/durable"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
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

// loadFleet returns the newer of the fleet file and accepted, which may be nil. If it returns accepted with an error,
// the file is valid, but would undo a change.
func loadFleet(config *Config, accepted *fleet.Fleet) (*fleet.Fleet, error) {
	loaded, err := fleet.Reload(config.FleetFile, accepted)
	if err != nil {
		return nil, &fieldError{field: "fleet_file", cause: err}
	} else if accepted == nil || loaded == accepted {
		return loaded, nil
	}
	switch err := accepted.CheckSuccessor(loaded); {
	case err == nil:
		return loaded, nil
	case accepted.HasSameStations(loaded):
		return accepted, nil
	default:
		return accepted, newFieldError("fleet_file", "%s does not follow the fleet that this node has accepted (%s): %w; "+
			"to undo a change, run gonogo fleet build over the newest fleet file", config.FleetFile, config.getAcceptedFleetFile(), err)
	}
}

// fleetCopy keeps the fleet in use on disk, so that no restart with an older file restores a removed station or a replaced key.
// It is safe for concurrent use.
type fleetCopy struct {
	path, historyPath string
	logger            *slog.Logger

	mutex sync.Mutex
	// saved is the file's content, or nil.
	saved     *fleet.Fleet
	hasFailed bool
}

// openFleetCopy carries on without a damaged copy, which the next save replaces.
func openFleetCopy(config *Config, logger *slog.Logger) *fleetCopy {
	saved, err := fleet.Load(config.getAcceptedFleetFile())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Error("cannot check whether the fleet file is older than the accepted one", "error", err)
	}
	return &fleetCopy{path: config.getAcceptedFleetFile(), historyPath: config.getFleetHistoryFile(), logger: logger, saved: saved}
}

// save waits for the disk if getMember returns a fleet that the file does not hold. It logs a failure, which retrySaves repairs.
func (c *fleetCopy) save(getMember func() *membership) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	member := getMember()
	if c.saved == nil || c.saved != member.fleet && !c.saved.Equal(member.fleet) {
		var err error
		if member.snapshot != nil {
			// After a crash between the two writes, the node fetches the revision again, which gives a new history.
			err = durable.ReplaceFile(c.historyPath, member.snapshot.EncodeHistory(), 0o644)
		}
		if err = errors.Join(err, fleet.Save(c.path, member.fleet)); err != nil {
			if !c.hasFailed {
				c.logger.Warn("until the accepted fleet is saved, a restart would accept an older fleet file", "error", err)
			}
			c.hasFailed = true
			return err
		}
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
