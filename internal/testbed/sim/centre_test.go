package sim

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

func TestCentresEndWithEveryRecordAndGetAlarmsInTime(t *testing.T) {
	testutil.SkipIfShort(t)
	world := expandScenario(t, smallScenario, "fleet.centres=2", `faults=[
	  {kind: kill, at: 8s, for: 10s, select: centres, count: 1, disk: empty}, {kind: kill, at: 9s, for: 20s, count: 2},
	  {kind: tower_outage, at: 15s, for: 10s}, {kind: switch_failure, at: 10s, for: 10s, count: 10}]`)
	centres := checkRun(t, Config{World: world, Workers: 2}).Centres
	require.Equal(t, 2, len(centres), "audited centres")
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

// listStationsInRole returns the indexes of the area relays, or of the other stations that can be members.
func listStationsInRole(t *testing.T, world *scenario.World, isRelay bool) (stations []int) {
	declared, err := world.BuildFleet(func(index int) netip.AddrPort { return netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index+1)) })
	require.NoError(t, err)
	for index, station := range world.Stations[:world.Scenario.Fleet.Stations] {
		if placement.Get(declared).FindServedCell(station.ID) != nil == isRelay {
			stations = append(stations, index)
		}
	}
	return stations
}

func cutFromCentre(world *scenario.World, station int, at time.Duration, isOneWay bool) {
	cut := scenario.FaultSpec{Kind: scenario.FaultLinkCut, At: at, For: time.Hour, OneWay: isOneWay}
	world.Faults = append(world.Faults, scenario.Fault{FaultSpec: cut, Stations: []int{len(world.Stations) - 1, station}})
}

func TestReportsBypassACutToTheCentre(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, isOneWay := range []bool{false, true} {
		for _, isRelay := range []bool{false, true} {
			world := expandScenario(t, smallScenario, "fleet.centres=1")
			cutFromCentre(world, listStationsInRole(t, world, isRelay)[0], 0, isOneWay)
			if result := checkRun(t, Config{World: world, Workers: 2}).Centres[0]; result.RecordCount < 200 || result.MissingCount+result.WrongCount > 0 {
				t.Errorf("one_way %t, relay %t: %+v", isOneWay, isRelay, result)
			}
		}
	}
}

func TestAlarmBypassesACutThatIsNotYetNoticed(t *testing.T) {
	world := expandScenario(t, smallScenario, "fleet.centres=1", "network.loss=0")
	members, terms := listStationsInRole(t, world, false)[:2], world.Scenario.Loads[0].Terms
	world.Decisions, world.Faults = nil, []scenario.Fault{{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultSwitchFailure, For: time.Hour}, Stations: members}}
	world.AddDecision(0, members[0], members, terms)
	for _, member := range members {
		cutFromCentre(world, member, terms.Deadline, false)
	}
	if result := checkRun(t, Config{World: world, Workers: 2}).Centres[0]; result.RaisedCount != 1 || result.MaxAlarmDelayS > 5 {
		t.Errorf("the centre raised %d alarms after %g s, expected 1 within 5 s", result.RaisedCount, result.MaxAlarmDelayS)
	}
}
