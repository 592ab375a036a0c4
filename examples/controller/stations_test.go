package main

import (
	"context"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/daemon"
	"github.com/pelham-grid/gonogo/internal/fleet/fleettest"
	"github.com/pelham-grid/gonogo/internal/require"
)

type testStation struct {
	*client.Client
	address, tokenFile string
}

// startStations runs the real stations north and east on loopback, and returns once both are ready.
func startStations(t *testing.T) (north, east testStation) {
	directory := t.TempDir()
	files := fleettest.Create(t, directory, "north", "east")
	var started []testStation
	for index, member := range files.Stations {
		config := daemon.DefaultConfig()
		config.Station, config.FleetFile, config.KeyFile = member.Name, files.FleetFile, files.KeyFiles[index]
		config.DataDirectory, config.API.ListenAddress = filepath.Join(directory, member.Name), "127.0.0.1:0"
		started = append(started, startStation(t, config))
	}
	for _, station := range started {
		require.WaitUntil(t, "the station is ready", func() bool { return station.CheckReady(t.Context()) == nil })
	}
	return started[0], started[1]
}

func startStation(t *testing.T, config daemon.Config) testStation {
	addresses := make(chan netip.AddrPort, 1)
	stopped, _ := runInBackground(t, func(ctx context.Context) error {
		return daemon.Run(ctx, config, daemon.Options{
			Logger:      slog.New(slog.NewTextHandler(t.Output(), nil)),
			OnListening: func(_, apiAddress netip.AddrPort) { addresses <- apiAddress },
		})
	})
	station := testStation{tokenFile: config.GetTokenFile()}
	select {
	case address := <-addresses:
		station.address = address.String()
	case <-stopped:
		t.FailNow()
	}
	token, err := os.ReadFile(station.tokenFile)
	require.NoError(t, err)
	station.Client, err = client.New(client.Config{Address: station.address, Token: string(token)})
	require.NoError(t, err)
	t.Cleanup(station.Close)
	return station
}

// runInBackground runs work until stop is called or the test ends. An error before that fails the test.
func runInBackground(t *testing.T, work func(context.Context) error) (stopped <-chan struct{}, stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := work(ctx); ctx.Err() == nil {
			t.Errorf("stopped early with error %v", err)
		}
	}()
	stop = func() {
		cancel()
		<-done
	}
	t.Cleanup(stop)
	return done, stop
}
