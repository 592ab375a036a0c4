package daemon

import (
	"context"
	"fmt"
	"net"
	"path/filepath"

	"github.com/pelham-grid/gonogo/internal/base/decimal"
	"github.com/pelham-grid/gonogo/internal/centre/scada"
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
