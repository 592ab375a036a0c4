package daemon

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// fleetCopyRetryInterval is the time between attempts to write the copy to a full or failed disk.
const fleetCopyRetryInterval = 5 * time.Second

// getAcceptedFleetFile returns the path of the node's copy of the newest fleet that it has applied.
func (c *Config) getAcceptedFleetFile() string {
	return filepath.Join(c.DataDirectory, "accepted-fleet.csv")
}

// loadFleet returns the newer of the fleet file and accepted, which may be nil. If it returns accepted with an error,
// the file is valid, but would undo a change.
func loadFleet(config *Config, accepted *fleet.Fleet) (*fleet.Fleet, error) {
	loaded, err := fleet.Load(config.FleetFile)
	if err != nil {
		return nil, &fieldError{field: "fleet_file", cause: err}
	} else if accepted == nil {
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
	path   string
	logger *slog.Logger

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
	return &fleetCopy{path: config.getAcceptedFleetFile(), logger: logger, saved: saved}
}

// save waits for the disk if getFleet returns a fleet that the file does not hold.
func (c *fleetCopy) save(getFleet func() *fleet.Fleet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	current := getFleet()
	if c.saved == nil || c.saved != current && !c.saved.Equal(current) {
		if err := fleet.Save(c.path, current); err != nil {
			if !c.hasFailed {
				c.logger.Warn("until the accepted fleet is saved, a restart would accept an older fleet file", "error", err)
			}
			c.hasFailed = true
			return
		}
	}
	c.saved, c.hasFailed = current, false
}

// retrySaves returns when ctx ends.
func (c *fleetCopy) retrySaves(ctx context.Context, getFleet func() *fleet.Fleet) {
	for ticks := time.Tick(fleetCopyRetryInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			c.save(getFleet)
		}
	}
}
