package daemon

import (
	"crypto/rand"
	"errors"
	"net"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/fleet/fleettest"
	"github.com/pelham-grid/gonogo/internal/server/access"
	"github.com/pelham-grid/gonogo/internal/storage/store"
)

func (s *testStation) waitForTokenCode(t *testing.T, secret string, expected client.ErrorCode) {
	t.Helper()
	caller, err := client.New(client.Config{Address: s.apiAddress.String(), Token: secret})
	require.NoError(t, err)
	defer caller.Close()
	testutil.WaitUntil(t, "the token's error code is "+string(expected), func() bool {
		_, err := caller.DescribeToken(t.Context())
		return client.GetErrorCode(err) == expected && (err == nil) == (expected == "")
	})
}

func (s *testStation) reloadFleet(t *testing.T) {
	t.Helper()
	expected, err := fleet.Load(s.config.FleetFile)
	require.NoError(t, err)
	s.signals <- syscall.SIGHUP
	s.waitForMetric(t, `gonogo_station_info\{fleet_revision="`+expected.GetRevision().String()+`".*`)
}

func TestReloadReplacesADeletedDefaultToken(t *testing.T) {
	t.Parallel()
	configs, _ := createFleet(t, 2)
	station := startStation(t, configs[0])
	require.NoError(t, os.Remove(configs[0].GetTokenFile()))
	station.signals <- syscall.SIGHUP
	station.waitForTokenCode(t, station.token, client.CodeUnauthorized)
	testutil.WaitUntil(t, "a new token is generated", func() bool {
		station.token, _ = loadToken(&configs[0])
		return station.token != ""
	})
	station.waitForTokenCode(t, station.token, "")
}

func TestReloadRevokesADeletedDefaultTokenThatCannotBeReplaced(t *testing.T) {
	t.Parallel()
	configs, _ := createFleet(t, 2)
	directory := t.TempDir()
	configs[0].API.TokenFile = filepath.Join(directory, "token")
	station := startStation(t, configs[0])
	require.NoError(t, os.RemoveAll(directory))
	station.signals <- syscall.SIGHUP
	station.waitForTokenCode(t, station.token, client.CodeUnauthorized)
}

func TestStalledSyncDelaysNoRevocationAndNoSignal(t *testing.T) {
	t.Parallel()
	for role, isCentre := range map[string]bool{"station": false, "centre": true} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			configs, declared := createFleet(t, 3)
			declared[0].IsCentre = isCentre
			fleettest.Save(t, configs[0].FleetFile, declared[:2])
			node := startStation(t, configs[0])
			node.isStalled.Store(true)
			// The added station's name needs a sync. Its removal revokes its key.
			for _, stationCount := range []int{3, 2} {
				fleettest.Save(t, configs[0].FleetFile, declared[:stationCount])
				node.reloadFleet(t)
			}
			require.NoError(t, os.WriteFile(configs[0].GetTokenFile(), []byte(rand.Text()), 0o600))
			node.signals <- syscall.SIGHUP
			node.waitForTokenCode(t, node.token, client.CodeUnauthorized)

			node.signals <- syscall.SIGTERM
			node.signals <- syscall.SIGTERM
			if err := node.waitForExit(t); !errors.Is(err, ErrInterrupted) {
				require.NoError(t, err) // The drain may need no write.
			}
			node.isStalled.Store(false)
			testutil.WaitUntil(t, "the store is closed", func() bool {
				reopened, _, err := store.Open(store.Options{Directory: node.config.DataDirectory, Station: 1})
				return err == nil && reopened.Close() == nil
			})
		})
	}
}

func TestStalledReadOfTheDefaultTokenDelaysNoOtherRevocation(t *testing.T) {
	t.Parallel()
	configs, _ := createFleet(t, 2)
	config := &configs[0]
	config.API.TokensFile = filepath.Join(t.TempDir(), "tokens.yaml")
	token, secret, err := access.GenerateToken("operator", []access.Scope{"operate"})
	require.NoError(t, errors.Join(err, access.UpdateFile(config.API.TokensFile, func([]access.Token) ([]access.Token, error) { return []access.Token{token}, nil })))
	station := startStation(t, *config)
	station.waitForTokenCode(t, secret, "")

	// A read of a named pipe blocks until its writer closes.
	require.NoError(t, errors.Join(os.Remove(config.GetTokenFile()), syscall.Mkfifo(config.GetTokenFile(), 0o600)))
	writer, err := os.OpenFile(config.GetTokenFile(), os.O_RDWR, 0)
	require.NoError(t, errors.Join(err, os.Remove(config.API.TokensFile)))
	defer func() { require.NoError(t, errors.Join(os.Remove(config.GetTokenFile()), writer.Close())) }()
	station.signals <- syscall.SIGHUP
	station.waitForTokenCode(t, secret, client.CodeUnauthorized)
}

func TestReloadMovesEveryStationToItsNewPort(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const stationCount = 3
	configs, declared := createFleet(t, 2*stationCount)
	fleettest.Save(t, configs[0].FleetFile, declared[:stationCount])
	stations := startReadyStations(t, configs[:stationCount])
	for index := range stations {
		declared[index].Address = declared[stationCount+index].Address
	}
	fleettest.Save(t, configs[0].FleetFile, declared[:stationCount])

	occupier, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(declared[0].Address))
	require.NoError(t, err)
	stations[0].signals <- syscall.SIGHUP
	stations[0].waitForMetric(t, "gonogo_last_reload_successful 0")
	require.NoError(t, occupier.Close())

	var executions []<-chan string
	for index, station := range stations {
		station.reloadFleet(t)
		_, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(declared[index].Address))
		require.ErrorIs(t, err, syscall.EADDRINUSE, "binding the new port")
		executions = append(executions, station.runController(t))
	}
	// The stations still measure their new paths, so the plan for a given deadline can change between two calls.
	request := stations[0].makeOpenRequest(t, "s1", "s2")
	request.Deadline = 0
	opened, err := stations[0].Open(t.Context(), request)
	require.NoError(t, err)
	for _, executed := range executions {
		requireExecution(t, executed, opened)
	}
}

func TestOlderFleetFileRestoresNoRemovedStation(t *testing.T) {
	t.Parallel()
	configs, declared := createFleet(t, 3)
	config := configs[0]
	older, err := os.ReadFile(config.FleetFile)
	require.NoError(t, err)
	station := startStation(t, config)
	fleettest.Save(t, config.FleetFile, declared[:2])
	station.reloadFleet(t)
	testutil.WaitUntil(t, "the fleet is saved", func() bool {
		accepted, err := fleet.Load(config.getAcceptedFleetFile())
		return err == nil && len(accepted.Stations()) == 2
	})
	requireRefusal := func() {
		station.waitForMetric(t, "gonogo_last_reload_successful 0")
		require.Nil(t, station.driver.GetFleet().FindByID(declared[2].ID), "the removed station")
	}

	require.NoError(t, os.WriteFile(config.FleetFile, older, 0o600))
	station.signals <- syscall.SIGHUP
	requireRefusal()
	station.cancel()
	require.NoError(t, station.waitForExit(t))
	station = startStation(t, config)
	requireRefusal()

	require.NoError(t, fleet.Save(config.FleetFile, station.driver.GetFleet()))
	fleettest.Save(t, config.FleetFile, declared)
	station.reloadFleet(t)
	station.waitForMetric(t, "gonogo_last_reload_successful 1")
}
