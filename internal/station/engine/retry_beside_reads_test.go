package engine_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/station/operations"
)

// The limits are the retries that 0.5.0 admitted, less a tenth, and the reads that it failed.
func TestReadsOfActionsLeaveRoomForRetries(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const retryCount, opensPerRetry, readsPerRetry = 40, 4, 5
	f := startLoadFleet(t, 1, "", "256kbit")
	random := rand.New(rand.NewPCG(1, 0))
	drawMembers := func() []int { return random.Perm(loadStationCount)[:7] }
	var initiators []int
	var requests []decision.Request
	for range retryCount {
		members := drawMembers()
		request := f.buildRequest(members...)
		request.Vote = protocol.VoteNo
		request.RetryOf, request.Vote = f.open(members[0], request), protocol.VoteYes
		initiators, requests = append(initiators, members[0]), append(requests, request)
		f.advance(200 * time.Millisecond)
	}
	f.advance(testDeadline + 5*time.Second)

	var retries, reads []*engine.Call
	for index, request := range requests {
		f.callEngine(initiators[index], func(now clock.Now, e *engine.Engine) { retries = append(retries, e.Open(now, request)) })
		for step := range 60 {
			if step%(60/opensPerRetry) == 0 {
				members := drawMembers()
				opening := f.buildShortestRequest(members...)
				f.callEngine(members[0], func(now clock.Now, e *engine.Engine) { e.Open(now, opening) })
			}
			if step%(60/readsPerRetry) == 0 {
				subject := random.IntN(retryCount)
				f.callEngine(initiators[subject], func(now clock.Now, e *engine.Engine) {
					reads = append(reads, e.ReadAction(now, operations.Subject{ID: requests[subject].RetryOf}))
				})
			}
			f.advance(time.Second / 60)
		}
	}
	f.advance(time.Minute)
	noGoCount, admittedCount := f.countNoGo(retries)
	require.Zero(t, noGoCount, "admitted retries with NO-GO")
	require.GreaterOrEqual(t, admittedCount, 28, "admitted retries")
	failedReads := slices.DeleteFunc(reads, func(read *engine.Call) bool { return read.Err == nil })
	require.LessOrEqual(t, len(failedReads), 21, "failed reads")
}
