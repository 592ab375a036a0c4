package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/planning/placement"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const failoverScenario = `
duration: 40s
fleet:
  stations: 48
  towers: 6
  wired_relays: 2
  links:
    - {class: cellular, share: 0.7, delay: 20ms, jitter: 10ms, rate: 1Mbit, nat_timeout: 30s}
    - {class: radio, share: 0.3, delay: 45ms, jitter: 20ms, rate: 256kbit}
load: {rate: 4, group_size: {min: 4, max: 12}, rounds: 20, deadline: 14s, max_skew: 2s}
`

// failoverRun is a running simulation of failoverScenario.
type failoverRun struct {
	*Simulation
	t *testing.T
}

// runUntil takes the time since the start of the load.
func (r failoverRun) runUntil(at time.Duration) {
	require.NoError(r.t, r.RunUntil(r.t.Context(), r.GetLoadStart()+at))
}

func (r failoverRun) countFieldRelays() (count int) {
	for _, st := range r.stations[:r.world.Scenario.Fleet.Stations] {
		if st.readStatus(r.Now()).IsRelay {
			count++
		}
	}
	return count
}

// setFieldFleet gives the field stations a fleet file with the first wiredCount wired relays.
func (r failoverRun) setFieldFleet(wiredCount int) {
	stationCount := r.world.Scenario.Fleet.Stations
	f, err := fleet.New(slices.Clone(r.GetFleet().Stations()[:stationCount+wiredCount]))
	require.NoError(r.t, err)
	for station := range stationCount {
		r.Call(r.Now(), station, func(now clock.Now, e Engine) {
			require.NoError(r.t, e.(*engine.Engine).SetFleet(now, f, r.world.Stations[station].Key))
		})
	}
}

func TestTowersFollowTheFirstRelayThatServes(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const allTowers = 6
	for name, test := range map[string]struct {
		overrides []string
		// reload, unless nil, changes the fleet before 20 s.
		reload func(failoverRun)
		// Decisions that are submitted in the seconds from firstLost until endLost may fail.
		firstLost, endLost int
		// expectedFieldRelays is the number of field stations that relay after 20 s of the load. None does at its end.
		expectedFieldRelays int
	}{
		"one of two is killed": {overrides: []string{"faults=[{kind: kill, at: 10s, for: 12s, count: 1, select: wired_relays}]"}},
		"one of two is paused": {overrides: []string{"faults=[{kind: pause, at: 10s, for: 12s, count: 1, select: wired_relays}]"}},
		"one of two is down from the start": {
			overrides: []string{"faults=[{kind: kill, at: 0s, for: 22s, count: 1, select: wired_relays}]"},
		},
		"both are killed": {
			overrides: []string{"faults=[{kind: kill, at: 10s, for: 12s, count: 2, select: wired_relays}]"},
			firstLost: 5, endLost: 16, expectedFieldRelays: allTowers,
		},
		"the only one is killed": {
			overrides: []string{"fleet.wired_relays=1", "faults=[{kind: kill, at: 10s, for: 12s, count: 1, select: wired_relays}]"},
			firstLost: 5, endLost: 16, expectedFieldRelays: allTowers,
		},
		"two of three are killed": {
			overrides: []string{"fleet.wired_relays=3", "faults=[{kind: kill, at: 10s, for: 12s, count: 2, select: wired_relays}]"},
			firstLost: 5, endLost: 16, expectedFieldRelays: 2,
		},
		"the fleet gains two that are not running yet": {
			overrides: []string{"faults=[{kind: kill, at: 2s, for: 20s, count: 2, select: wired_relays}]"},
			reload: func(r failoverRun) {
				r.setFieldFleet(0)
				r.runUntil(10 * time.Second)
				r.setFieldFleet(2)
			},
			endLost: 1, expectedFieldRelays: allTowers,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var collector check.Collector
			s, err := New(Config{World: expandScenario(t, failoverScenario, test.overrides...), Sink: collector.NewPart(t.Name()), Workers: 1})
			require.NoError(t, err)
			require.NoError(t, s.Start(t.Context()))
			r := failoverRun{s, t}
			if test.reload != nil {
				test.reload(r)
			}
			r.runUntil(20 * time.Second)
			require.Equal(t, test.expectedFieldRelays, r.countFieldRelays(), "field relays during the fault")
			r.runUntil(40 * time.Second)
			require.Zero(t, r.countFieldRelays(), "field relays after the fault")
			require.NoError(t, s.Run(t.Context()))
			result, err := collector.Check(check.Options{})
			require.NoError(t, err)
			summary := report.New(result)
			require.Empty(t, summary.ViolationsByRule, "violations")
			require.LessOrEqual(t, summary.Busy+summary.Infeasible, 3, "refusals")
			for _, second := range summary.Series {
				if second.Second < test.firstLost || second.Second >= test.endLost {
					require.Equal(t, second.Admitted, second.Go, "decisions with GO of those admitted in second %d", second.Second)
				}
			}
		})
	}
}

// A member cannot tell the loss of the wired relays from that of its own tower, which must not cause a takeover.
func TestTowerOutageCausesNoTakeoverByFieldRelays(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	s, err := New(Config{World: expandScenario(t, failoverScenario, "duration=25s", "faults=[{kind: tower_outage, at: 2s, for: 15s, count: 3}]"), Sink: new(check.Collector).NewPart(t.Name()), Workers: 1})
	require.NoError(t, err)
	require.NoError(t, s.Start(t.Context()))
	r := failoverRun{s, t}
	for at := time.Duration(0); at < 25*time.Second; at += 250 * time.Millisecond {
		r.runUntil(at)
		require.Zero(t, r.countFieldRelays(), "field relays after %v", at)
	}
}

// The NATs forget a path after 30 s, so each path that is in use here has been kept open or is avoided.
func TestIdleMemberOfAWiredCellSendsLittleAndStaysReachable(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const member, maxBytesPerSecond, measuredTime = 5, 19, 10 * time.Minute
	world := expandScenario(t, failoverScenario, "duration=12m", "fleet.stations=16", "fleet.towers=2", "fleet.centres=2", "network.loss=0.01",
		"fleet.links=[{class: cellular, share: 1, delay: 20ms, jitter: 10ms, rate: 1Mbit, nat_timeout: 30s}]")
	world.Decisions = nil
	centre, byteCount, reportedAt := len(world.Stations)-1, 0, time.Duration(0)
	config := Config{World: world, Sink: new(check.Collector).NewPart(t.Name()), Workers: 1}
	config.Hooks.OnDeliver = func(at time.Duration, d Datagram) Verdict {
		if d.From == member || d.To == member {
			byteCount += len(d.Payload) + transport.HeaderBytes
		}
		if d.From == member && d.To == centre {
			reportedAt = at
		}
		return Verdict{}
	}
	s, err := New(config)
	require.NoError(t, err)
	t.Cleanup(s.closeCentres)
	require.NoError(t, s.Start(t.Context()))
	r := failoverRun{s, t}
	r.runUntil(time.Minute)
	byteCount = 0
	r.runUntil(time.Minute + measuredTime)
	require.Less(t, float64(byteCount)/measuredTime.Seconds(), float64(maxBytesPerSecond), "bytes a second, of which 19 are 50 MB a month")

	require.Greater(t, r.Now()-reportedAt, 30*time.Second, "the time since the last heartbeat")
	r.Call(r.Now(), centre, func(now clock.Now, e Engine) {
		_, err := e.(centreEngine).RPC().Start(now, rpc.Call{Kind: rpc.KindCentreStart, Peers: []fleet.StationID{world.Stations[member].ID}, Timeout: time.Second})
		require.NoError(t, err)
	})
	r.runUntil(time.Minute + measuredTime + time.Second)
	require.Less(t, r.Now()-reportedAt, time.Second, "the time since the answer to a centre")

	cell := placement.Get(r.GetFleet()).FindAreaCell(world.Stations[member].ID)
	r.Kill(scenario.ToIndex(cell.Relay.ID.GetProcess()), time.Hour, scenario.DiskKeep)
	r.runUntil(time.Minute + measuredTime + 2*time.Second)
	var members []int
	for _, station := range cell.Members {
		members = append(members, scenario.ToIndex(station.ID))
	}
	require.Equal(t, len(members)-1, (&publishingRun{Simulation: s, t: t}).countInvitations(members...), "members that the secondary relay has invited")
}

// Without a limit on handshakes and control messages, the stations' first contacts overflow the towers.
func TestFieldRelaysTakeAStormOverWithoutOverflow(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	r := report.New(checkRun(t, Config{World: expandScenario(t, `{duration: 17s, fleet: {stations: 80, towers: 2, wired_relays: 2},
		load: {rate: 12, rounds: 50, deadline: 20s}, faults: [{kind: kill, at: 6s, for: 1h, count: 2, select: wired_relays}]}`)}))
	require.Empty(t, r.ViolationsByRule, "violations")
	require.Zero(t, r.Drops["tower_up_queue"], "datagrams that overflowed a tower")
	for _, second := range r.Series[12:] {
		require.Equal(t, second.Eligible, second.Go, "decisions with GO of those submitted in second %d", second.Second)
	}
}
