package daemon

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet/fleettest"
)

func TestKnownIssueFaultCountOfADiskFaultIsLostAtARestart(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	configs, _ := createFleet(t, 2)
	station, directory := startStation(t, configs[0]), configs[0].DataDirectory
	testutil.WaitUntil(t, "the station answers", func() bool {
		_, err := station.GetStatus(t.Context())
		return err == nil
	})
	require.NoError(t, os.Rename(directory, directory+".moved"))
	testutil.WaitUntil(t, "the store has failed", func() bool { return station.driver.store.GetFailure() != nil })
	station.driver.metrics.faults.addCounts(faultCounts{RefusedLevels: 1})
	station.cancel()
	_ = station.waitForExit(t) // A stop may report the disk fault.
	require.NoError(t, os.Rename(directory+".moved", directory))

	station = startStation(t, configs[0])
	station.waitForMetric(t, `gonogo_levels_refused_total \d+`)
	var violation error
	if station.driver.metrics.faults.getCounts().RefusedLevels == 0 {
		violation = errors.New("gonogo_levels_refused_total has returned from 1 to 0")
	}
	testutil.RequireKnownIssue(t, violation)
}

func TestKnownIssueRecoveredDecisionLacksTheNameOfARemovedMember(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	configs, declared := createFleet(t, 3)
	stations := startReadyStations(t, configs)
	id := stations[0].openVetoed(t, "order-1", "s1", "s2").ID
	waitForRecord := func(station *testStation) (found client.Decision) {
		testutil.WaitUntil(t, station.config.Station+" has the NO-GO", func() bool {
			var err error
			found, err = station.Get(t.Context(), id, 0)
			return err == nil && found.Outcome == client.OutcomeNoGo && len(found.Members) > 0
		})
		return found
	}
	expected := waitForRecord(stations[0]).Members
	waitForRecord(stations[1])
	stations[0].stop(t)
	require.NoError(t, os.RemoveAll(configs[0].DataDirectory))
	fleettest.Save(t, configs[0].FleetFile, declared[:2])

	var violation error
	if members := waitForRecord(startStation(t, configs[0])).Members; !slices.Equal(members, expected) {
		require.ElementsMatch(t, []string{"s0", "s1", "#3"}, members)
		violation = fmt.Errorf("the members have changed from %q to %q", expected, members)
	}
	testutil.RequireKnownIssue(t, violation)
}
