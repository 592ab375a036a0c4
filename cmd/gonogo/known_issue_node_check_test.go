package main

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"

	"github.com/pelham-grid/gonogo/internal/daemon"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/fleet/fleettest"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueNodeCheckPassesAFleetFileThatTheReloadRefuses(t *testing.T) {
	for name, change := range map[string]func(*testing.T, daemon.Config, *fleet.Station){
		"new port in use": func(t *testing.T, _ daemon.Config, station *fleet.Station) {
			station.Address = netip.AddrPortFrom(station.Address.Addr(), station.Address.Port()+1)
			occupier, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(station.Address))
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, occupier.Close()) })
		},
		"new role and default token": func(t *testing.T, config daemon.Config, station *fleet.Station) {
			station.IsCentre = true
			require.NoError(t, os.WriteFile(config.GetTokenFile(), []byte(rand.Text()), 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, path := writeLoneStation(t, t.TempDir())
			config, err := daemon.LoadConfig(path)
			require.NoError(t, err)
			results := make(chan error, 2)
			go func() {
				results <- daemon.Run(t.Context(), config, daemon.Options{Logger: slog.New(slog.DiscardHandler), OnListening: func(_, _ netip.AddrPort) { results <- nil }})
			}()
			require.NoError(t, <-results)
			t.Cleanup(func() { require.NoError(t, <-results) })

			previous, err := fleet.Load(config.FleetFile)
			require.NoError(t, err)
			stations := slices.Clone(previous.Stations())
			change(t, config, &stations[0])
			fleettest.Save(t, config.FleetFile, stations)
			var violation error
			if newMainProcess(t, "node", "check", "--config", path).Run() == nil {
				violation = errors.New("node check exited with 0")
			}
			require.KnownIssue(t, violation)
		})
	}
}
