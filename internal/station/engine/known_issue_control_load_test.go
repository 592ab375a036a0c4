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
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// Admission does not count a retry's round, so the relays drop it, and the caller waits for its timeout in place of a prompt busy.
func TestKnownIssueRetriesOverloadNarrowFieldRelays(t *testing.T) {
	t.Parallel()
	result := retryLoad{linkRate: "128kbit", openInterval: time.Second, retryInterval: 200 * time.Millisecond}.run(t, 1)
	require.Zero(t, result.noGoCount, "admitted decisions with NO-GO")
	var violation error
	if count := result.counts[decision.CodeUnavailable]; count > 0 {
		violation = fmt.Errorf("%d retries were unavailable without a fault", count)
	}
	testutil.RequireKnownIssue(t, violation)
}

// Cancellations may take a relay's whole rate. 100 of them start while the first 5 of 20 decisions with the shortest deadline are running.
func TestKnownIssueFloodOfCancellationsGivesNoGo(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := uint64(1); seed <= 5 && violation == nil; seed++ {
		if noGoCount, admittedCount := countNoGoAfterCancellations(t, seed); noGoCount > 0 {
			violation = fmt.Errorf("%d of %d admitted decisions of seed %d are NO-GO without loss", noGoCount, admittedCount, seed)
		}
	}
	testutil.RequireKnownIssue(t, violation)
}

func countNoGoAfterCancellations(t *testing.T, seed uint64) (noGoCount, admittedCount int) {
	f := startLoadFleet(t, seed, "tower_rate: 400kbit, ", "1Mbit")
	random := rand.New(rand.NewPCG(seed, 0))
	orders := make([]decision.ID, 100)
	for index := range orders {
		members := random.Perm(loadStationCount)[:6]
		request := f.buildRequest(members...)
		request.Deadline, request.Timing, request.CancelTime = 50*time.Minute, decision.TimingFixed, new(45*time.Minute)
		orders[index] = f.open(members[0], request)
		f.advance(100 * time.Millisecond)
	}
	f.advance(5 * time.Second)
	var openings, cancellations []*engine.Call
	for index := range 20 {
		members := random.Perm(loadStationCount)[:4]
		f.callEngine(members[0], func(now clock.Now, e *engine.Engine) {
			openings = append(openings, e.Open(now, f.buildShortestRequest(members...)))
		})
		if f.advance(300 * time.Millisecond); index == 4 {
			for _, id := range orders {
				f.callEngine(scenario.ToIndex(id.Initiator()), func(now clock.Now, e *engine.Engine) {
					cancellations = append(cancellations, e.Cancel(now, engine.Subject{ID: id}, "storm warning", "dispatcher"))
				})
			}
		}
	}
	f.advance(2 * time.Minute)
	for _, call := range cancellations {
		require.NoError(t, call.Err, "a cancellation")
	}
	return f.countNoGo(openings)
}
