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
	centres := checkRun(t, Config{World: world, Workers: 2}).Centres
	require.Equal(t, "audited centres", len(centres), 2)
	for _, result := range centres {
		if result.RecordCount < 200 || result.MissingCount+result.WrongCount > 0 {
			t.Errorf("%+v", result)
		}
	}
	// A dark tower delays some alarms, and the first centre is down for others.
	if result := centres[1]; result.RaisedCount < 5 || result.AlarmDelayP50S > 5 {
		t.Errorf("the centre raised %d alarms, after %g s at the median", result.RaisedCount, result.AlarmDelayP50S)
	}
}

func TestReportsBypassACutToTheCentre(t *testing.T) {
	for _, isOneWay := range []bool{false, true} {
		world := expandScenario(t, smallScenario, "fleet.centres=1")
		centre := len(world.Stations) - 1
		// A station that is itself a relay has no other path, and is not expected to.
		member := slices.IndexFunc(world.Stations, func(s scenario.Station) bool { return s.Link.Class == "radio" })
		world.Faults = []scenario.Fault{{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultLinkCut, For: time.Hour, OneWay: isOneWay}, Stations: []int{centre, member}}}
		if result := checkRun(t, Config{World: world, Workers: 2}).Centres[0]; result.RecordCount < 200 || result.MissingCount+result.WrongCount > 0 {
			t.Errorf("one_way %t: %+v", isOneWay, result)
		}
	}
}
