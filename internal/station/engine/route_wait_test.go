package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/action"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

func TestIdleFleetAdmitsRequestFromSlowTower(t *testing.T) {
	for _, delay := range []time.Duration{150 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond} {
		for slowIndex := range 2 {
			f, cells := startUniformFleet(t, 1, 8, 2)
			f.setLinkFault(linkFault{delay: delay}, cells[slowIndex]...)
			f.advance(40 * time.Second)
			members := []int{cells[0][3], cells[1][3]}
			id := f.open(members[0], f.buildShortestRequest(members...))
			require.NoError(t, f.waitForAnswer(id))
			f.advanceToDeadline(id, decision.ExecuteWindow)
			f.requireExecuted(id, members...)
		}
	}
}

// findShortestDeadline returns the first feasible multiple of 100 ms. A free deadline has time to spare.
func (f *testFleet) findShortestDeadline(initiator int, request decision.Request) time.Duration {
	f.t.Helper()
	for request.Deadline = time.Second; request.Deadline < time.Minute; request.Deadline += 100 * time.Millisecond {
		var err error
		f.callEngine(initiator, func(now clock.Now, e *engine.Engine) { _, err = e.Plan(now, request) })
		if err == nil {
			return request.Deadline
		}
	}
	f.t.Fatal("no deadline below a minute is feasible")
	return 0
}

func startFastFleet(t *testing.T, stationCount, towerCount int) *testFleet {
	t.Helper()
	f := startFleetFrom(t, fmt.Sprintf("stations: %d, towers: %d, tower_rate: 100Mbit, links: [{class: a, share: 1, delay: 2ms, jitter: 1ms, rate: 1Mbit}]", stationCount, towerCount), nil)
	f.waitUntilReady(listIndexes(stationCount)...)
	return f
}

func TestIdleFleetAdmitsOfferThatStallHasDelayed(t *testing.T) {
	for _, stall := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, 800 * time.Millisecond} {
		f := startFastFleet(t, 4, 1)
		relays, members := f.splitByRole()
		f.applyFault(scenario.FaultSpec{Kind: scenario.FaultPause, For: stall}, relays[0])
		request := f.buildRequest(members...)
		request.Deadline = 0
		id := f.open(members[0], request)
		require.NoError(t, f.waitForAnswer(id))
		f.advanceToDeadline(id, decision.ExecuteWindow)
		f.requireExecuted(id, members...)
	}
}

func TestIdleFleetAdmitsBurstWithFreeDeadlines(t *testing.T) {
	const stationCount = 80
	f := startFastFleet(t, stationCount, 1)
	var ids []decision.ID
	for initiator := range stationCount - 1 {
		request := f.buildRequest(initiator, initiator+1)
		request.Deadline = 0
		id, err := f.tryOpen(initiator, request)
		require.NoError(t, err)
		ids = append(ids, id)
	}
	f.advance(20 * time.Second)
	goCount := 0
	for _, id := range ids {
		if len(f.executeTimes[id]) == 2 {
			goCount++
		}
	}
	require.Equal(t, len(ids), goCount, "the number of GO decisions")
}

// openAfterDiskLoss opens a decision with a key at a station that has lost its disk, while a member is down.
// It returns the call's duration and error.
func openAfterDiskLoss(t *testing.T, loss float64, editRequest func(f *testFleet, initiator int, request *decision.Request)) (time.Duration, error) {
	t.Helper()
	f := startScenario(t, fmt.Sprintf("fleet: {stations: 12, towers: 2}\nnetwork: {loss: %g}", loss), nil)
	relays, members := f.listRelayAndMemberOfEachTower()
	_, others := f.splitByRole()
	f.decide(others...)
	f.Kill(members[0], time.Second, scenario.DiskEmpty)
	f.advance(30 * time.Second)
	request := f.buildRequest(members[0], members[1], relays[0], relays[1])
	request.Rounds, request.Deadline, request.IdempotencyKey = 50, time.Minute, "order-1"
	editRequest(f, members[0], &request)
	f.Kill(members[1], time.Hour, scenario.DiskKeep)
	calledAt := f.Now()
	id, err := f.tryOpen(members[0], request)
	require.NoError(t, err)
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDiskStall, For: 50 * time.Millisecond}, members[0])
	f.setLinkFault(linkFault{delay: 100 * time.Millisecond}, members[0])
	err = f.waitForAnswer(id)
	return f.Now() - calledAt, err
}

func TestLookupAfterDiskLossShortensWaitOfLossyPlan(t *testing.T) {
	// The only other member is down, so the lookup of the key lasts until its timeout.
	elapsed, err := openAfterDiskLoss(t, 0.2, func(_ *testFleet, _ int, request *decision.Request) { request.Members = request.Members[:2] })
	require.NoError(t, err)
	require.GreaterOrEqual(t, elapsed, action.OptionalReplyTimeout, "duration of the call")
	if elapsed > 1100*time.Millisecond {
		t.Errorf("the call took %v, expected at most 1.1 s", elapsed)
	}
}

// measureRefusalAfterDiskLoss returns the duration of an opening call that a relay refuses.
func measureRefusalAfterDiskLoss(t *testing.T, keyUse decision.KeyUse) time.Duration {
	t.Helper()
	elapsed, err := openAfterDiskLoss(t, 0, func(f *testFleet, initiator int, request *decision.Request) {
		// The shortest feasible deadline leaves a delayed offer no time.
		request.Deadline, request.KeyUse = f.findShortestDeadline(initiator, *request), keyUse
	})
	requireCode(t, fmt.Sprintf("the opening call with the key use %q", keyUse), err, decision.CodeBusy)
	return elapsed
}

func TestRefusalAfterDiskLossIsPromptWhileAMemberIsDown(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, keyUse := range []decision.KeyUse{decision.KeyUseFirst, ""} {
		require.LessOrEqual(t, measureRefusalAfterDiskLoss(t, keyUse), 900*time.Millisecond, "time until busy with the key use %q", keyUse)
	}
}

// A delay that the first measurement sees at every tower is part of the link class, and no anomaly.
func TestIdleFleetAdmitsRequestWhenAllLinksAreSlowFromStart(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, fault := range []linkFault{{delay: 110 * time.Millisecond}, {delay: 150 * time.Millisecond}, {delay: 400 * time.Millisecond}, {jitter: 300 * time.Millisecond}} {
		t.Run(fmt.Sprintf("delay %v, jitter %v", fault.delay, fault.jitter), func(t *testing.T) {
			t.Parallel()
			f, cells := startUniformFleet(t, 1, 8, 2)
			f.setLinkFault(fault, listIndexes(8)...)
			f.restartAndWait(listIndexes(8)...)
			f.advance(30 * time.Second)
			members := []int{cells[0][2], cells[1][2], cells[1][3]}
			for range 8 {
				id := f.open(members[0], f.buildShortestRequest(members...))
				require.NoError(t, f.waitForAnswer(id))
				f.advanceToDeadline(id, decision.ExecuteWindow)
				f.requireExecuted(id, members...)
			}
		})
	}
}

func TestSlowTowerIsAdmittedWhileAnotherTowerQueues(t *testing.T) {
	testutil.SkipIfShort(t)
	for slowIndex := range 2 {
		f, cells := startUniformFleet(t, 1, 12, 3)
		f.setLinkFault(linkFault{delay: 200 * time.Millisecond}, cells[slowIndex]...)
		f.advance(30 * time.Second)
		for index := 1; index < len(cells[2]); index++ {
			f.scheduleTraffic(12*time.Second, 4*time.Millisecond, slices.Concat(cells[2][index:], cells[2][:index])...)
		}
		f.advance(4 * time.Second)
		for range 5 {
			require.NoError(t, f.waitForAnswer(f.open(cells[0][2], f.buildShortestRequest(cells[0][2], cells[1][2]))))
		}
	}
}
