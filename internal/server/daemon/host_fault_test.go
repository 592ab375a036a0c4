package daemon

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet/fleettest"
)

// waitForReadinessOfFirstStation waits until the centre shows s0 as ready, or else with expectedReason.
func (s *testStation) waitForReadinessOfFirstStation(t *testing.T, expectedReason string) {
	t.Helper()
	testutil.WaitUntil(t, "the centre's not_ready_reason of s0 is "+expectedReason, func() bool {
		list, err := s.ListStations(t.Context())
		require.NoError(t, err)
		return slices.ContainsFunc(list.Stations, func(state client.StationState) bool {
			return state.Name == "s0" && state.Ready == (expectedReason == "") && strings.Contains(state.NotReadyReason, expectedReason)
		})
	})
}

func TestCentreShowsAStationsCertificateAndDirectoryFaults(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	configs, declared := createFleet(t, 3)
	declared[2].IsCentre = true
	fleettest.Save(t, configs[0].FleetFile, declared)
	writeCertificate(t, &configs[0], time.Now().Add(-time.Minute))
	station := startStation(t, configs[0])
	centre := startReadyStations(t, configs[1:])[1]
	centre.waitForReadinessOfFirstStation(t, "the API certificate expired")

	writeCertificate(t, &configs[0], time.Now().Add(time.Hour))
	station.signals <- syscall.SIGHUP
	centre.waitForReadinessOfFirstStation(t, "")

	require.NoError(t, os.Rename(configs[0].DataDirectory, configs[0].DataDirectory+".moved"))
	centre.waitForReadinessOfFirstStation(t, "the data directory was deleted")
}
