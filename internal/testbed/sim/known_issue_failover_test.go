package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// After an outage the secondary relay serves some members, and each relay budgets the tower's whole rate.
func TestKnownIssueTwoWiredRelaysExceedATowersRateAfterAnOutage(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const stationCount, towerBitRate, headerBytes = 30, 800_000, 28
	world := expandScenario(t, fmt.Sprintf(`{seed: 2, duration: 9s, network: {loss: 0},
		fleet: {stations: %d, towers: 1, tower_rate: %dkbit, wired_relays: 3, queue: 227ms,
			links: [{class: a, share: 0.46, delay: 13ms, jitter: 5ms, rate: 813kbit}, {class: b, share: 0.54, delay: 217ms, jitter: 211ms, rate: 53Mbit}]},
		load: {rate: [{at: 0s, rate: 35}, {at: 2.5s, rate: 178}, {at: 6.6s, rate: 35}], group_size: {min: 18, max: 18}, spread: 1, deadline: 42s},
		faults: [{kind: tower_outage, at: 3.5s, for: 3s, count: 1, select: busiest}]}`, stationCount, towerBitRate/1000))
	var bitsBySecond [60]int
	s, err := New(Config{World: world, Sink: new(check.Collector).NewPart(t.Name()), Hooks: Hooks{OnSend: func(now time.Duration, datagram Datagram) Verdict {
		if datagram.From >= stationCount && datagram.To < stationCount {
			bitsBySecond[now/time.Second] += 8 * (len(datagram.Payload) + headerBytes)
		}
		return Verdict{}
	}}})
	require.NoError(t, err)
	require.NoError(t, s.Start(t.Context()))
	require.NoError(t, s.RunUntil(t.Context(), s.GetLoadStart()+10*time.Second))
	var violation error
	if peak := slices.Max(bitsBySecond[:]); peak > towerBitRate*5/4 {
		violation = fmt.Errorf("the relays sent %d bit/s to a tower of %d bit/s", peak, towerBitRate)
	}
	testutil.RequireKnownIssue(t, violation)
}

// A relay can take over a member behind a NAT only if that member has recently sent to it.
func TestKnownIssueDeathOfAFieldRelayCostsMoreDecisionsBehindNATs(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	countNoGo := func(natTimeout string) (count int) {
		result := runWiredStorm(t, func(s wiredStorm) {
			for _, tower := range s.world.Towers[:3] {
				s.Kill(slices.Min(tower.Stations), time.Hour, scenario.DiskKeep)
			}
		}, "fleet.wired_relays=0", "network.loss=0", "load.group_size.max=5",
			"fleet.links=[{class: a, share: 1, delay: 30ms, jitter: 5ms, rate: 1Mbit, nat_timeout: "+natTimeout+"}]")
		require.Empty(t, result.Violations)
		for _, d := range result.Decisions {
			if d.Admitted && d.Eligible && !d.Affected && !d.Go {
				count++
			}
		}
		return count
	}
	var violation error
	if directCount, natCount := countNoGo("0s"), countNoGo("30s"); natCount > directCount+5 {
		violation = fmt.Errorf("%d decisions of running members are NO-GO behind NATs, and %d without", natCount, directCount)
	}
	testutil.RequireKnownIssue(t, violation)
}

// The two lowest stations of a tower die while it has a delay, which ends 3 s later.
func TestKnownIssueDelayStaysInPlansAfterATowersRelaysHaveDied(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	findLongestLateDeadline := func(killedCount int) (longest time.Duration) {
		result := runWiredStorm(t, func(s wiredStorm) {
			s.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultDelay, For: 15 * time.Second, Delay: 300 * time.Millisecond}, Towers: []int{0}})
			s.Schedule(s.Now()+12*time.Second, func() {
				for _, station := range slices.Sorted(slices.Values(s.world.Towers[0].Stations))[:killedCount] {
					s.Kill(station, time.Hour, scenario.DiskKeep)
				}
			})
		}, "fleet.wired_relays=0", "fleet.stations=18", "fleet.towers=3", "network.loss=0", "duration=200s", "load.rate=0.5", "load.group_size.max=5", "load.deadline=null")
		for _, d := range result.Decisions {
			if d.Go && d.SubmittedAt > 2*time.Minute {
				longest = max(longest, d.Deadline)
			}
		}
		require.Positive(t, longest, "the longest deadline with GO")
		return longest
	}
	var violation error
	if expected, actual := findLongestLateDeadline(0), findLongestLateDeadline(2); actual > 3*expected {
		violation = fmt.Errorf("a deadline is %v over 100 s after the delay, and %v without the deaths", actual, expected)
	}
	testutil.RequireKnownIssue(t, violation)
}
