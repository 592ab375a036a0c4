package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/require"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

func TestCentresEndWithEveryRecordAndGetAlarmsInTime(t *testing.T) {
	world := expandScenario(t, smallScenario, "fleet.centres=2", `faults=[
	  {kind: kill, at: 8s, for: 10s, select: centres, count: 1, disk: empty}, {kind: kill, at: 9s, for: 20s, count: 2},
	  {kind: tower_outage, at: 15s, for: 10s}, {kind: switch_failure, at: 10s, for: 10s, count: 10}]`)
	statistics, err := Run(t.Context(), Config{World: world, Workers: 2})
	require.NoError(t, err)
	require.Equal(t, "audited centres", len(statistics.Centres), 2)
	for _, result := range statistics.Centres {
		if result.FactCount < 200 || result.MissingCount > 0 {
			t.Error(&result)
		}
	}
	// A dark tower delays some alarms, and the first centre is down for others.
	if delays := statistics.Centres[1].AlarmDelays; len(delays) < 5 || delays[len(delays)/2] > 5*time.Second {
		t.Errorf("the delays of the alarms are %v", delays)
	}
}

func TestReportsBypassACutToTheCentre(t *testing.T) {
	for _, isOneWay := range []bool{false, true} {
		world := expandScenario(t, smallScenario, "fleet.centres=1")
		centre := len(world.Stations) - 1
		// A station that is itself a relay has no other path, and is not expected to.
		member := slices.IndexFunc(world.Stations, func(s scenario.Station) bool { return s.Link.Class == "radio" })
		world.Faults = []scenario.Fault{{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultLinkCut, For: time.Hour, OneWay: isOneWay}, Stations: []int{centre, member}}}
		statistics, err := Run(t.Context(), Config{World: world, Workers: 2})
		require.NoError(t, err)
		if result := statistics.Centres[0]; result.FactCount < 200 || result.MissingCount > 0 {
			t.Errorf("one_way %t: %v", isOneWay, &result)
		}
	}
}
