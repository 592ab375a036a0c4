package engine_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

// failOrdersTogether opens orderCount orders with one execution time, at which every member reports a failure.
func (f *testFleet) failOrdersTogether(orderCount int, drawMembers func(count int) []int) {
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
}

// Reports of alarms are urgent control messages, which have no budget and for which admission reserves nothing.
func TestKnownIssueAlarmFloodOnNarrowLinksGivesNoGo(t *testing.T) {
	t.Parallel()
	const stationCount = 12
	var violation error
	for seed := uint64(1); seed <= 5 && violation == nil; seed++ {
		f := startScenario(t, fmt.Sprintf("seed: %d\nnetwork: {loss: 0}\nfleet: {stations: %d, towers: 3, centres: 2, "+
			"links: [{class: a, share: 1, delay: 10ms, jitter: 1ms, rate: 128kbit}]}", seed, stationCount), nil)
		f.waitUntilReady(listIndexes(stationCount)...)
		random := rand.New(rand.NewPCG(seed, 0))
		drawMembers := func(count int) []int { return random.Perm(stationCount)[:count] }
		f.failOrdersTogether(300, drawMembers)
		var admitted []decision.ID
		for range 60 {
			members := drawMembers(4)
			if id, err := f.tryOpen(members[0], f.buildShortestRequest(members...)); err == nil && f.waitForAnswer(id) == nil {
				admitted = append(admitted, id)
			}
			f.advance(200 * time.Millisecond)
		}
		f.advance(time.Minute)
		noGoCount := 0
		for _, id := range admitted {
			if len(f.executeTimes[id]) == 0 {
				noGoCount++
			}
		}
		if noGoCount > 0 {
			violation = fmt.Errorf("%d of %d admitted decisions of seed %d are NO-GO", noGoCount, len(admitted), seed)
		}
	}
	require.KnownIssue(t, violation)
}
