package main

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/daemon"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/require"
)

type testStation struct {
	*client.Client
	address, tokenFile string
}

// startStations runs the real stations north and east on loopback, and returns once both are ready.
func startStations(t *testing.T) (north, east testStation) {
	directory := t.TempDir()
	fleetFile := filepath.Join(directory, "fleet.csv")
	var (
		members      []fleet.Station
		reservations []*net.UDPConn
	)
	for i, name := range []string{"north", "east"} {
		key, err := fleet.GeneratePrivateKey(rand.Reader)
		require.NoError(t, err)
		require.NoError(t, fleet.WritePrivateKey(filepath.Join(directory, name+".key"), key))
		socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort("127.0.0.1:0")))
		require.NoError(t, err)
		reservations = append(reservations, socket)
		members = append(members, fleet.Station{
			ID: fleet.StationID(i + 1), Name: name, Address: socket.LocalAddr().(*net.UDPAddr).AddrPort(), PublicKey: key.DerivePublicKey(),
		})
	}
	stations, err := fleet.New(members)
	require.NoError(t, err)
	require.NoError(t, fleet.Save(fleetFile, stations))

	var started []testStation
	for i, member := range members {
		config := daemon.DefaultConfig()
		config.Station, config.FleetFile, config.API.ListenAddress = member.Name, fleetFile, "127.0.0.1:0"
		config.KeyFile, config.DataDirectory = filepath.Join(directory, member.Name+".key"), filepath.Join(directory, member.Name)
		require.NoError(t, reservations[i].Close())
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
