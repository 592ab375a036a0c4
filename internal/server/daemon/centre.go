package daemon

import (
	"context"
	"errors"
	"path/filepath"
	"syscall"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/server/api"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

const (
	// centreDirectoryName is the fleet's history, inside a centre's data directory.
	centreDirectoryName = "centre"
	// centreRingSize covers 30 s of the fleet's events in a storm.
	centreRingSize = 1 << 15
)

var errStoppedWhileOpening = errors.New("stopped before the centre's history was open")

// openCentre makes the node a control centre. Its engine then only carries messages and runs the rounds about actions.
func (d *daemon) openCentre(ctx context.Context, recovered *decision.Recovered) (err error) {
	useAllProcessors() // On one, an export would delay every alarm.
	if d.history, err = d.openHistory(ctx); err != nil {
		return err
	}
	d.driver.centre = centre.New(centre.Config{
		Self: d.self, Node: d.driver, Database: d.history, Settings: d.config.getSettings(), ReadClock: d.readWallClock, Logger: d.logger,
	})
	if err := d.saveCentreNames(); err != nil {
		return err
	}
	// A new database in a data directory that is not new replaces an earlier one.
	if d.history.IsNew() && !recovered.DiskLost {
		if err := d.driver.centre.StartRefill(); err != nil && d.history.GetFault() == nil {
			return err
		}
	}
	d.driver.hub.SetRingSize(centreRingSize)
	return d.driver.metrics.registry.Register(d.driver.centre)
}

// openHistory abandons database.Open if the node is told to stop, since a migration or a stalled
// disk cannot be interrupted. Exiting during it equals a crash, which loses no acknowledged report.
func (d *daemon) openHistory(ctx context.Context) (*database.Database, error) {
	var history *database.Database
	var err error
	opened := make(chan struct{})
	go func() {
		defer close(opened)
		history, err = database.Open(database.Options{
			Directory: filepath.Join(d.config.DataDirectory, centreDirectoryName), Retention: d.config.getSettings().Retention, FS: d.options.FS, Logger: d.logger,
		})
	}()
	switch {
	case !d.waitUnlessStopped(ctx, opened):
		go func() {
			if <-opened; err == nil {
				_ = history.Close() // Nothing was written to it.
			}
		}()
		return nil, errStoppedWhileOpening
	case errors.Is(err, syscall.ENOSPC):
		return nil, newFieldError("data_directory", "%w; free some space, and the stations send what the centre has missed", err)
	case err != nil:
		return nil, newFieldError("data_directory", "%w; if it is corrupt, move it away, and the stations send their decisions again", err)
	}
	return history, nil
}

// saveCentreNames records the current fleet's names, if the node is a centre. On a faulty disk the centre does so later.
func (d *daemon) saveCentreNames() error {
	if d.history != nil && d.history.GetFault() == nil {
		if err := d.driver.centre.SaveNames(); d.history.GetFault() == nil {
			return err
		}
	}
	return nil
}

func (d *daemon) getNameHistory() api.NameHistory {
	if d.history != nil {
		return d.history
	}
	return d.driver.store
}

// getBackend returns what the API and the metrics describe.
func (d *driver) getBackend() api.Backend {
	if d.centre != nil {
		return d.centre
	}
	return d
}

// UseRPC is centre.Node.UseRPC.
func (d *driver) UseRPC(use func(now clock.Now, endpoint *rpc.Endpoint)) {
	_ = d.callEngine(func(now clock.Now) error { // It fails only after stop.
		use(now, d.engine.RPC())
		return nil
	})
}

// RunActionCall is centre.Node.RunActionCall.
func (d *driver) RunActionCall(ctx context.Context, start func(clock.Now, centre.ActionEngine) *engine.Call) (*engine.Call, error) {
	return d.RunCall(ctx, func(now clock.Now, e *engine.Engine) *engine.Call { return start(now, e) })
}
