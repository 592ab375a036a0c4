package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

// tryDecide returns an error unless members execute a decision with a free deadline that the first of them opens.
func (f *testFleet) tryDecide(members ...int) error {
	f.t.Helper()
	request := f.buildRequest(members...)
	request.Deadline = 0
	id, err := f.tryOpen(members[0], request)
	if err == nil {
		err = f.waitForAnswer(id)
	}
	if err != nil {
		return err
	}
	if f.advanceToDeadline(id, decision.ExecuteWindow); len(f.executeTimes[id]) != len(members) {
		return fmt.Errorf("%d of the members %v have executed; the initiator has the reason %q", len(f.executeTimes[id]), members, f.getView(members[0], id).Reason)
	}
	return nil
}

func TestHandshakesWithADarkTowerLeaveRoomForGuaranteedDecisions(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	f := startScenario(t, "network: {loss: 0}\nfleet: {stations: 78, towers: 2, wired_relays: 1, links: [{class: a, share: 1, delay: 20ms, jitter: 1ms, rate: 32kbit}]}", fixThreshold(30))
	f.advance(30 * time.Second)
	var towers [2][]int
	for station := range 78 {
		towers[f.world.Stations[station].Tower] = append(towers[f.world.Stations[station].Tower], station)
	}
	local := towers[0][len(towers[0])-2:]
	wide := f.buildRequest(append(local[:1:1], towers[1][:min(39, len(towers[1]))]...)...)
	wide.Rounds, wide.Deadline, wide.Timing = 100, 2*time.Minute, decision.TimingEarliest
	require.NoError(t, f.waitForAnswer(f.open(local[0], wide)))
	f.advance(5 * time.Second)
	request := f.buildRequest(local...)
	request.Rounds, request.Deadline, request.Timing = 30, 0, decision.TimingEarliest
	var calls []*engine.Call
	for index := range 12 {
		id, _ := f.tryOpen(local[0], request) // The call has the error.
		calls = append(calls, f.openings[id])
		if f.advance(1500 * time.Millisecond); index == 0 {
			f.cutTower(towers[1])
		}
	}
	f.advance(time.Minute)
	noGoCount, admittedCount := f.countNoGo(calls)
	require.Zero(t, noGoCount, "admitted decisions with NO-GO")
	require.GreaterOrEqual(t, admittedCount, 6)
}

// startCutFleet returns a fleet of two wired relays, 40 s after stations have lost both. Its thresholds need every level.
func startCutFleet(t *testing.T, natTimeout string, listStations func(f *routeFleet) []int) *routeFleet {
	testutil.SkipIfShort(t)
	t.Parallel()
	f := startRouteFleetWith(t, "stations: 18, towers: 3, wired_relays: 2", natTimeout, fixThreshold(10))
	f.cutBothWays(listStations(f), f.listWiredRelays(f.target))
	f.advance(40 * time.Second)
	return f
}

func TestStationThatHasLostBothWiredRelaysDecides(t *testing.T) {
	for _, natTimeout := range []string{"0s", "30s"} {
		t.Run(natTimeout, func(t *testing.T) {
			f := startCutFleet(t, natTimeout, func(f *routeFleet) []int { return []int{f.target} })
			neighbor := f.findMember(func(station int) bool { return station != f.target && slices.Contains(f.listTower(f.target), station) })
			for _, group := range [][]int{{f.peer, f.target}, {f.target, f.peer}, {f.target, neighbor}, {neighbor, f.target, f.peer}} {
				require.NoError(t, f.tryDecide(group...))
			}
			clear(f.cuts)
			f.advance(40 * time.Second)
			require.NoError(t, f.tryDecide(f.peer, f.target), "after the cut")
		})
	}
}

func TestOtherTowersDecideWithATowerThatHasLostBothWiredRelays(t *testing.T) {
	f := startCutFleet(t, "0s", func(f *routeFleet) []int { return f.listTower(f.target) })
	require.NoError(t, f.tryDecide(f.target, f.peer))
	require.NoError(t, f.tryDecide(f.peer, f.target))
	f.requireCallsWork(f.peer, f.target, f.openVetoed(f.peer, f.target))
	f.requireCallsWork(f.target, f.peer, f.openVetoed(f.target, f.peer))
}

func TestKnownIssueNATSeparatesATowerThatHasLostBothWiredRelays(t *testing.T) {
	f := startCutFleet(t, "30s", func(f *routeFleet) []int { return f.listTower(f.target) })
	testutil.RequireKnownIssue(t, f.tryDecide(f.peer, f.target))
}
