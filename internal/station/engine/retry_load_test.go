package engine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

const loadStationCount = 20

// retryLoad opens decisions with short deadlines, which reserve much of each relay, beside retries of vetoed ones.
type retryLoad struct {
	fleetKeys, linkRate string
	// openInterval and retryInterval are the times between first attempts, and between retries.
	openInterval, retryInterval time.Duration
	// hasFlood adds urgent requests between all stations.
	hasFlood bool
}

type retryResult struct {
	// counts has the retries by their error code, which is empty for an admitted one.
	counts                   map[decision.ErrorCode]int
	admittedCount, noGoCount int
}

func (load retryLoad) run(t *testing.T, seed uint64) retryResult {
	const duration, step = 15 * time.Second, 10 * time.Millisecond
	f := startLoadFleet(t, seed, load.fleetKeys, load.linkRate)
	random := rand.New(rand.NewPCG(seed, 0))
	drawMembers := func() []int { return random.Perm(loadStationCount)[:3+random.IntN(8)] }
	type retry struct {
		initiator int
		request   decision.Request
	}
	retries := make([]retry, duration/load.retryInterval)
	for index := range retries {
		members := drawMembers()
		request := f.buildRequest(members...)
		request.Vote = protocol.VoteNo
		id := f.open(members[0], request)
		request.Vote, request.RetryOf = protocol.VoteYes, id
		retries[index] = retry{members[0], request}
		f.advance(100 * time.Millisecond)
	}
	f.advance(testDeadline + 5*time.Second)

	result := retryResult{counts: map[decision.ErrorCode]int{}}
	if load.hasFlood {
		startRelayedFlood(f, rpc.PriorityUrgent)
	}
	var calls, retryCalls []*engine.Call
	startCall := func(initiator int, request decision.Request) {
		f.callEngine(initiator, func(now clock.Now, e *engine.Engine) { calls = append(calls, e.Open(now, request)) })
	}
	for elapsed := time.Duration(0); elapsed < duration; elapsed += step {
		if elapsed%load.openInterval == 0 {
			members := drawMembers()
			request := f.buildShortestRequest(members...)
			startCall(members[0], request)
		}
		if elapsed%load.retryInterval == 0 {
			next := retries[elapsed/load.retryInterval]
			startCall(next.initiator, next.request)
			retryCalls = append(retryCalls, calls[len(calls)-1])
		}
		f.advance(step)
	}
	f.advance(2 * time.Minute)
	for _, call := range retryCalls {
		result.counts[decision.GetErrorCode(call.Err)]++
	}
	result.noGoCount, result.admittedCount = f.countNoGo(calls)
	return result
}

func TestRetriesUseWhatTheLedgerLeavesFree(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	result := retryLoad{linkRate: "1Mbit", openInterval: 100 * time.Millisecond, retryInterval: 100 * time.Millisecond}.run(t, 1)
	require.Equal(t, retryResult{counts: map[decision.ErrorCode]int{"": 150}, admittedCount: 300}, result)
}

func TestUrgentFloodLeavesRoomForManyReservations(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, load := range map[string]retryLoad{
		"narrow links":  {linkRate: "128kbit"},
		"narrow towers": {linkRate: "1Mbit", fleetKeys: "tower_rate: 400kbit, "},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			load.openInterval, load.retryInterval, load.hasFlood = 500*time.Millisecond, time.Second, true
			result := load.run(t, 1)
			require.Zero(t, result.noGoCount, "admitted decisions with NO-GO")
			require.GreaterOrEqual(t, result.admittedCount, 15)
		})
	}
}

// countNoGo requires the deadlines of openings to have passed.
func (f *testFleet) countNoGo(openings []*engine.Call) (noGoCount, admittedCount int) {
	for _, call := range openings {
		if call.Err == nil {
			if admittedCount++; len(f.executeTimes[call.ID]) == 0 {
				noGoCount++
			}
		}
	}
	return noGoCount, admittedCount
}

func startLoadFleet(t *testing.T, seed uint64, fleetKeys, linkRate string) *testFleet {
	f := startScenario(t, fmt.Sprintf("seed: %d\nnetwork: {loss: 0}\nfleet: {stations: %d, towers: 4, centres: 2, %s"+
		"links: [{class: a, share: 1, delay: 10ms, jitter: 1ms, rate: %s}]}", seed, loadStationCount, fleetKeys, linkRate), nil)
	f.waitUntilReady(listIndexes(loadStationCount)...)
	return f
}

// The least counts are what 0.5.0 admitted, less a tenth. It answered most of the other retries with unavailable after 4.5 s.
func TestRetriesBeyondNarrowLinksAreBusy(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, test := range map[string]struct {
		load             retryLoad
		minAdmittedCount int
	}{
		"field relays": {retryLoad{linkRate: "128kbit"}, 25},
		"wired relays": {retryLoad{linkRate: "64kbit", fleetKeys: "wired_relays: 2, "}, 64},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test.load.openInterval, test.load.retryInterval = time.Second, 200*time.Millisecond
			result := test.load.run(t, 1)
			require.Zero(t, result.noGoCount, "admitted decisions with NO-GO")
			require.Equal(t, 75, result.counts[""]+result.counts[decision.CodeBusy], "the answers %v", result.counts)
			require.GreaterOrEqual(t, result.counts[""], test.minAdmittedCount)
		})
	}
}
