package engine_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// startDrainFleet returns three towers of four stations, with target and peer on the first two. linkKeys are those of a scenario's link.
func startDrainFleet(t *testing.T, wiredRelayCount int, linkKeys string, configure func(int, *engine.Config)) *routeFleet {
	f := &routeFleet{testFleet: startScenario(t, fmt.Sprintf(
		"network: {loss: 0}\nfleet: {stations: 12, towers: 3, wired_relays: %d, links: [{class: a, share: 1, jitter: 1ms, rate: 1Mbit, %s}]}", wiredRelayCount, linkKeys), configure)}
	f.advance(20 * time.Second)
	f.target = f.findMember(func(int) bool { return true })
	f.peer = f.findMember(func(station int) bool { return !slices.Contains(f.listTower(f.target), station) })
	return f
}

func (f *routeFleet) getFieldRelay(station int) int {
	return scenario.ToIndex(f.getFieldCell(station).Relay.ID)
}

// openBothWays opens count decisions of target and peer, one in each interval, and returns those that are admitted.
func (f *routeFleet) openBothWays(count int, interval time.Duration, edit func(*decision.Request)) (ids []decision.ID) {
	var calls []*engine.Call
	for index := range count {
		request := f.buildRequest(f.target, f.peer)
		request.Action, request.Deadline, request.Timing = fmt.Sprint("close Q", f.Now()), 0, decision.TimingEarliest
		edit(&request)
		f.callEngine([]int{f.target, f.peer}[index%2], func(now clock.Now, e *engine.Engine) { calls = append(calls, e.Open(now, request)) })
		f.advance(interval)
	}
	for _, call := range calls {
		for !call.IsDone {
			f.advance(10 * time.Millisecond)
		}
		if call.Err == nil {
			ids = append(ids, call.ID)
		}
	}
	require.Greater(f.t, len(ids), count*3/4, "the number of admitted decisions")
	return ids
}

// startDrains drains stations at once. Each starts again downtime after its exit.
func (f *routeFleet) startDrains(downtime time.Duration, stations ...int) {
	for _, station := range stations {
		f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDrain, For: downtime}, station)
	}
}

func (f *routeFleet) isRunning(station int) (isRunning bool) {
	f.Call(f.Now(), station, func(_ clock.Now, e sim.Engine) { isRunning = e != nil })
	f.advance(time.Microsecond)
	return isRunning
}

func (f *routeFleet) waitForExit(station int, timeout time.Duration) {
	f.t.Helper()
	for timeoutAt := f.Now() + timeout; f.isRunning(station); f.advance(100 * time.Millisecond) {
		require.Less(f.t, f.Now(), timeoutAt, "station %d has not exited within %v", station, timeout)
	}
}

func (f *routeFleet) requireExecutedByBoth(ids []decision.ID) {
	f.t.Helper()
	failedCount := 0
	for _, id := range ids {
		if len(f.executeTimes[id]) != 2 {
			failedCount++
		}
	}
	require.Zero(f.t, failedCount, "the number of %d decisions that not both members have executed", len(ids))
}

func TestDrainOfRelaysStopsNoRunningDecision(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	listFieldRelay := func(f *routeFleet) []int { return []int{f.getFieldRelay(f.target)} }
	listWiredRelays := func(f *routeFleet) []int { return f.listWiredRelays(f.target) }
	for name, test := range map[string]struct {
		wiredRelayCount int
		linkKeys        string
		listDrained     func(f *routeFleet) []int
	}{
		"field relay on slow links": {0, "delay: 300ms", listFieldRelay},
		"field relay behind a NAT":  {0, "delay: 45ms, nat_timeout: 30s", listFieldRelay},
		"both towers":               {0, "delay: 45ms", func(f *routeFleet) []int { return append(f.listTower(f.target), f.listTower(f.peer)...) }},
		"the only wired relay":      {1, "delay: 45ms", listWiredRelays},
		"both wired relays":         {2, "delay: 45ms, nat_timeout: 30s", listWiredRelays},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startDrainFleet(t, test.wiredRelayCount, test.linkKeys, nil)
			ids := f.openBothWays(10, 20*time.Millisecond, func(request *decision.Request) { request.Rounds = 50 })
			f.advanceToCommit(ids[len(ids)-1], time.Second)
			drained := test.listDrained(f)
			f.startDrains(time.Hour, drained...)
			for _, station := range drained {
				f.waitForExit(station, 3*time.Minute)
			}
			f.advance(3 * time.Minute)
			f.requireExecutedByBoth(ids)
		})
	}
}

func TestDrainOfARelayUnderLoadEndsAndCostsNoDecision(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, wiredRelayCount := range []int{0, 1, 2} {
		for _, linkKeys := range []string{"delay: 45ms", "delay: 120ms", "delay: 45ms, nat_timeout: 30s"} {
			t.Run(fmt.Sprintf("%d wired relays, %s", wiredRelayCount, linkKeys), func(t *testing.T) {
				t.Parallel()
				f := startDrainFleet(t, wiredRelayCount, linkKeys, nil)
				relay := append(f.listWiredRelays(f.target), f.getFieldRelay(f.target))[0]
				f.Schedule(f.Now()+5*time.Second, func() {
					f.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultDrain, For: time.Hour}, Stations: []int{relay}})
				})
				ids := f.openBothWays(100, 300*time.Millisecond, func(*decision.Request) {})
				require.False(t, f.isRunning(relay), "the relay still runs")
				f.advance(time.Minute)
				f.requireExecutedByBoth(ids)
			})
		}
	}
}

func TestScheduledDecisionsOutlastTwoDrains(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, linkKeys := range []string{"delay: 45ms", "delay: 45ms, nat_timeout: 30s"} {
		t.Run(linkKeys, func(t *testing.T) {
			t.Parallel()
			f := startDrainFleet(t, 0, linkKeys, nil)
			ids := f.openBothWays(10, time.Second, func(request *decision.Request) { request.CancelTime = new(2 * time.Minute) })
			for _, member := range []int{f.target, f.peer} {
				f.startDrains(2*time.Second, f.getFieldRelay(member))
				f.waitForExit(f.getFieldRelay(member), 3*time.Minute)
				f.advance(10 * time.Second)
			}
			f.advance(3 * time.Minute)
			f.requireExecutedByBoth(ids)
		})
	}
}

func TestScheduledDecisionsOutlastAChangeOfTheirCellNodes(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, kind := range []scenario.FaultKind{scenario.FaultDrain, scenario.FaultKill} {
		for name, test := range map[string]struct {
			wiredRelayCount int
			// findRemoved returns the node whose row is deleted. The remaining wired relays then restart in turn.
			findRemoved func(f *routeFleet) int
		}{
			"primary removed":                   {3, func(f *routeFleet) int { return f.listWiredRelays(f.target)[0] }},
			"secondary removed":                 {3, func(f *routeFleet) int { return f.listWiredRelays(f.target)[1] }},
			"lowest station removed":            {3, func(f *routeFleet) int { return f.listTower(f.target)[0] }},
			"lowest station removed, one relay": {1, func(f *routeFleet) int { return f.listTower(f.target)[0] }},
		} {
			t.Run(fmt.Sprint(name, ", ", kind), func(t *testing.T) {
				t.Parallel()
				var edited *fleet.Fleet
				f := startDrainFleet(t, test.wiredRelayCount, "delay: 45ms, nat_timeout: 30s", func(_ int, config *engine.Config) { config.Fleet = cmp.Or(edited, config.Fleet) })
				groups, removed := [][]int{{f.target, f.listTower(f.target)[1]}, {f.target, f.peer}, {f.peer, f.target}}, test.findRemoved(f)
				var ids []decision.ID
				for _, group := range groups {
					request := f.buildRequest(group...)
					request.Deadline, request.Rounds, request.CancelTime = 0, 50, new(3*time.Minute)
					ids = append(ids, f.open(group[0], request))
				}
				stop := func(station int, downtime time.Duration) {
					f.advance(20 * time.Second)
					f.applyFault(scenario.FaultSpec{Kind: kind, For: downtime}, station)
					if test.wiredRelayCount > 1 {
						f.waitForExit(station, 10*time.Second)
					}
				}
				stop(removed, time.Hour)
				remaining := slices.Delete(listIndexes(len(f.world.Stations)), removed, removed+1)
				edited = editFleet(t, f.GetFleet(), func(rows []fleet.Station) []fleet.Station { return slices.Delete(rows, removed, removed+1) })
				f.advance(5 * time.Second)
				f.setFleet(edited, remaining...)
				for _, relay := range remaining {
					if relay >= f.world.Scenario.Fleet.Stations {
						stop(relay, 3*time.Second)
					}
				}
				f.advance(3 * time.Minute)
				f.requireExecutedByBoth(ids)
			})
		}
	}
}
