package daemon

import (
	"cmp"
	"context"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

const (
	readinessPollInterval = 5 * time.Second
	// startupPollInterval applies until the station is first ready, for at most readinessPollInterval.
	startupPollInterval = 50 * time.Millisecond
	// minLargeFleetSize is the number of stations from which the garbage of loading a fleet is worth returning to the system.
	// It is as large as the fleet itself, and an idle station allocates too little to reuse it.
	minLargeFleetSize = 1000
)

// superviseStation handles signals and logs changes of status, until the station must stop.
func (d *daemon) superviseStation(ctx context.Context, reloader *reloader, failures <-chan error) error {
	if d.isReloadDue {
		reloader.requestReload()
	}
	ticker := time.NewTicker(startupPollInterval)
	defer ticker.Stop()
	startupEnd := time.Now().Add(readinessPollInterval)
	isSignalled, wasReady, isFirstPoll := false, false, true
	var knownClones []fleet.StationID
	var knownFleet *fleet.Fleet
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-d.driver.drained:
			return nil
		case err := <-failures:
			return err
		case received := <-d.options.Signals:
			switch {
			case received == syscall.SIGHUP:
				reloader.requestReload()
			case isSignalled:
				return ErrInterrupted
			default:
				isSignalled = true
				_ = d.driver.Drain(ctx) // It fails only after driver.stop.
			}
		case <-ticker.C:
			d.driver.reportHostFault()
			status, err := d.driver.getNodeStatus(ctx)
			if isFirstPoll && !status.Ready && time.Now().Before(startupEnd) {
				continue
			}
			ticker.Reset(clock.GetTimeToTick(readinessPollInterval))
			if current := d.driver.GetFleet(); current != knownFleet && len(current.Stations()) >= minLargeFleetSize {
				knownFleet = current
				debug.FreeOSMemory()
			}
			if err == nil {
				logClones(d.logger, d.driver.GetFleet(), knownClones, status.ClonedStations)
				knownClones = status.ClonedStations
			}
			switch {
			case err != nil || status.Draining || status.Ready == wasReady && !isFirstPoll:
			case status.Ready:
				d.logger.Info("ready")
			default:
				d.logger.Warn("not ready", "reason", status.NotReadyReason)
			}
			wasReady, isFirstPoll = status.Ready, false
		}
	}
}

// reportHostFault passes the faults that getNodeStatus adds to the engine's status on to the centres.
func (d *driver) reportHostFault() {
	fault := cmp.Or(d.certificate.getFault(), d.getDiskFault())
	_ = d.callEngine(func(clock.Now) error { // It fails only after stop.
		d.engine.SetHostFault(fault)
		return nil
	})
}
