package engine_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// failOrdersTogether opens orderCount orders with one execution time, at which every member reports a failure.
func (f *testFleet) failOrdersTogether(orderCount int, drawMembers func(count int) []int) []decision.ID {
	const interval = 200 * time.Millisecond
	executeAt := f.Now() + time.Duration(orderCount)*interval + 30*time.Second
	ids, groups := make([]decision.ID, orderCount), make([][]int, orderCount)
	for index := range orderCount {
		groups[index] = drawMembers(6)
		request := f.buildRequest(groups[index]...)
		request.Action, request.Deadline, request.Timing = strings.Repeat("x", 250), executeAt-f.Now(), decision.TimingFixed
		ids[index] = f.open(groups[index][0], request)
		f.advance(interval - 10*time.Millisecond)
	}
	f.advance(executeAt + 10*time.Millisecond - f.Now())
	for index, id := range ids {
		for _, member := range groups[index] {
			require.NoError(f.t, f.reportResult(member, id, decision.ResultFailed))
		}
	}
	return ids
}

// countNoGoAfterAlarmFlood opens decisions with the shortest deadline while the stations report hundreds of failed orders.
// addLoad, unless nil, runs after the failures.
func countNoGoAfterAlarmFlood(t *testing.T, seed uint64, linkRate, towerRate string, addLoad func(f *testFleet, orders []decision.ID)) (noGoCount, admittedCount int) {
	t.Helper()
	const stationCount, orderCount = 12, 300
	f := startScenario(t, fmt.Sprintf("seed: %d\nnetwork: {loss: 0}\nfleet: {stations: %d, towers: 3, centres: 2, %s"+
		"links: [{class: a, share: 1, delay: 10ms, jitter: 1ms, rate: %s}]}", seed, stationCount, towerRate, linkRate), nil)
	f.waitUntilReady(listIndexes(stationCount)...)
	random := rand.New(rand.NewPCG(seed, 0))
	drawMembers := func(count int) []int { return random.Perm(stationCount)[:count] }
	if orders := f.failOrdersTogether(orderCount, drawMembers); addLoad != nil {
		addLoad(f, orders)
	}
	var admitted []decision.ID
	for range 60 {
		members := drawMembers(4)
		if id, err := f.tryOpen(members[0], f.buildShortestRequest(members...)); err == nil && f.waitForAnswer(id) == nil {
			admitted = append(admitted, id)
		}
		f.advance(200 * time.Millisecond)
	}
	f.advance(time.Minute)
	for _, id := range admitted {
		if len(f.executeTimes[id]) == 0 {
			noGoCount++
		}
	}
	return noGoCount, len(admitted)
}

func TestAlarmFloodLeavesRoomForGuaranteedDecisions(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, test := range map[string]struct{ linkRate, towerRate string }{
		"narrow links":  {"128kbit", ""},
		"narrow towers": {"1Mbit", "tower_rate: 400kbit, "},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := uint64(1); seed <= 5; seed++ {
				if noGoCount, admittedCount := countNoGoAfterAlarmFlood(t, seed, test.linkRate, test.towerRate, nil); noGoCount > 0 || admittedCount < 50 {
					t.Errorf("%d of %d admitted decisions of seed %d are NO-GO, expected 0 of at least 50", noGoCount, admittedCount, seed)
				}
			}
		})
	}
}
