package daemon

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/decimal"
	"github.com/pelham-grid/gonogo/internal/centre/scada"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// maxScadaBytes holds 10,000 actions with their members.
const maxScadaBytes = 8 << 20

// loadScadaConfig returns nil without scada_file.
func loadScadaConfig(config *Config, isCentre bool) (*scada.Config, error) {
	if config.ScadaFile == "" {
		return nil, nil
	} else if !isCentre {
		return nil, newFieldError("scada_file", "only a control centre serves SCADA, and the fleet file makes %s a station", config.Station)
	}
	content, err := readConfigText(config.ScadaFile, maxScadaBytes)
	if err != nil {
		return nil, &fieldError{field: "scada_file", cause: err}
	}
	loaded := new(scada.Config)
	if err = decimal.UnmarshalYAML(content, loaded); err == nil {
		loaded.ResolvePaths(filepath.Dir(config.ScadaFile))
		err = loaded.Validate()
	}
	if err != nil {
		return nil, newFieldError("scada_file", "%s: %s", config.ScadaFile, err.Error())
	}
	return loaded, nil
}

// checkScadaFile also fails for what makes only a part of the file unusable, which does not prevent a start.
func checkScadaFile(config *Config, member membership) error {
	loaded, err := loadScadaConfig(config, member.self == nil || member.self.IsCentre)
	if loaded == nil {
		return err
	}
	if err := findScadaProblems(loaded, member.fleet, time.Now()); err != nil {
		return newFieldError("scada_file", "%s: %s", config.ScadaFile, err.Error())
	}
	return nil
}

// findScadaProblems takes a valid config. stations is nil if the fleet file is unknown.
func findScadaProblems(config *scada.Config, stations *fleet.Fleet, now time.Time) (err error) {
	if config.TLS != nil {
		var settings *tls.Config
		if settings, err = config.TLS.Load(); err == nil {
			err = checkCertificateDates("SCADA", &settings.Certificates[0], now)
		}
	}
	if stations != nil {
		err = errors.Join(err, config.CheckActions(stations))
	}
	return err
}

// scadaServer is a centre's IEC 104 server with its socket.
type scadaServer struct {
	*scada.Server
	listener net.Listener
}

// listenScada does nothing without scada_file. At a centre it must follow openCentre.
func (d *daemon) listenScada() error {
	config, err := loadScadaConfig(&d.config, d.driver.centre != nil)
	if config == nil {
		return err
	}
	if err := findScadaProblems(config, d.driver.centre.GetFleet(), d.readWallClock()); err != nil {
		d.logger.Error("a part of scada_file cannot work", "error", err)
	}
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return &fieldError{field: "scada_file", cause: fmt.Errorf("listen_address: %w", err)}
	}
	d.scada = &scadaServer{scada.New(*config, d.driver.centre, d.readWallClock, d.logger), listener}
	d.logger.Info("serving IEC 104", "scada_address", listener.Addr(), "tls", config.TLS != nil)
	return nil
}

// serveScada passes a failure on, which stops the node.
func (d *daemon) serveScada(ctx context.Context, failures chan<- error) {
	if err := d.scada.Serve(ctx, d.scada.listener); err != nil {
		select {
		case failures <- err:
		case <-ctx.Done():
		}
	}
}
