package engine_test

import (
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

// 100 cancellations start while the first 5 of 20 decisions with the shortest deadline are running.
func TestFloodOfCancellationsLeavesRoomForGuaranteedDecisions(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for seed := uint64(1); seed <= 5; seed++ {
		noGoCount, admittedCount := countNoGoAfterCancellations(t, seed)
		require.Zero(t, noGoCount, "NO-GO among the %d admitted decisions of seed %d", admittedCount, seed)
		require.GreaterOrEqual(t, admittedCount, 15, "the admitted decisions of seed %d", seed)
	}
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
