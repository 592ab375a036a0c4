package main

import (
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/fleet/fleettest"
	"github.com/pelham-grid/gonogo/internal/server/daemon"
)

func TestNodeCheckRefusesWhatTheRunningNodeCannotReload(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, change := range map[string]func(*fleet.Station){
		"role": func(station *fleet.Station) { station.IsCentre = !station.IsCentre },
		"name": func(station *fleet.Station) { station.Name += " 2" },
	} {
		t.Run(name, func(t *testing.T) {
			_, path := writeLoneStation(t, t.TempDir())
			// The second pass changes a centre back to a station.
			for range 2 {
				config, err := daemon.LoadConfig(path)
				require.NoError(t, err)
				ctx, stop := context.WithCancel(t.Context())
				results := make(chan error, 2)
				go func() {
					results <- daemon.Run(ctx, config, daemon.Options{Logger: slog.New(slog.DiscardHandler), OnListening: func(_, _ netip.AddrPort) { results <- nil }})
				}()
				require.NoError(t, <-results)
				requireCommand(t, 0, "is valid", "node", "check", "--config", path)

				previous, err := fleet.Load(config.FleetFile)
				require.NoError(t, err)
				stations := slices.Clone(previous.Stations())
				change(&stations[0])
				fleettest.Save(t, config.FleetFile, stations)
				config.Station = stations[0].Name
				require.NoError(t, config.WriteFile(path))
				requireCommand(t, exitCodeFailure, "needs a restart", "node", "check", "--config", path)

				stop()
				require.NoError(t, <-results)
				requireCommand(t, 0, "is valid", "node", "check", "--config", path)
			}
		})
	}
}
