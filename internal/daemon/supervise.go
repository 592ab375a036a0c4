package daemon

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/pelham-grid/gonogo/internal/fleet"
)

const (
	readinessPollInterval = 5 * time.Second
	// startupPollInterval applies until the station is first ready, for at most readinessPollInterval.
	startupPollInterval = 50 * time.Millisecond
)

// superviseStation handles signals and logs changes of status, until the station must stop.
func (d *daemon) superviseStation(ctx context.Context, failures <-chan error) error {
	if d.isReloadDue {
		d.reloadFiles()
	}
	ticker := time.NewTicker(startupPollInterval)
	defer ticker.Stop()
	startupEnd := time.Now().Add(readinessPollInterval)
	isSignalled, wasReady, isFirstPoll := false, false, true
	var knownClones []fleet.StationID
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
				d.reloadFiles()
			case isSignalled:
				return ErrInterrupted
			default:
				isSignalled = true
				_ = d.driver.Drain(ctx) // It fails only after driver.stop.
			}
		case <-ticker.C:
			status, err := d.driver.getNodeStatus(ctx)
			if isFirstPoll && !status.Ready && time.Now().Before(startupEnd) {
				continue
			}
			ticker.Reset(readinessPollInterval)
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

// reloadFiles replaces the fleet and key together, and the token and certificate each by itself.
func (d *daemon) reloadFiles() {
	err := errors.Join(d.reloadMembership(), d.server.reloadTokens(), d.driver.certificate.reload())
	d.driver.metrics.isReloadOK.Set(convertBool(err == nil))
	if err != nil {
		d.logger.Error("reload refused a file; its previous content stays in use", "error", err)
	} else {
		d.logger.Info("reloaded", "stations", len(d.driver.GetFleet().Stations()))
	}
}

func (d *daemon) reloadMembership() error {
	member, err := loadMembership(&d.config)
	if err != nil {
		return err
	}
	if member.self.ID != d.self {
		return newFieldError("fleet_file", "the ID of station %s changed from %d to %d", d.config.Station, d.self, member.self.ID)
	}
	if member.self.IsCentre != (d.driver.centre != nil) {
		return newFieldError("fleet_file", "%s would change between station and control centre, which needs a restart", d.config.Station)
	}
	if err := d.driver.setMembership(member); err != nil {
		return err
	}
	d.driver.socket.setSourceAddress(member.self.Address.Addr())
	return d.saveCentreNames()
}
