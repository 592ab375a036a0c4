package engine_test

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

var largeActionAttemptCount = flag.Int("large-action-attempts", 18, "number of attempts of TestLargeGroupRetriesAfterManyCancellationsAndAttempts")

func TestLargeGroupRetriesAfterManyCancellationsAndAttempts(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const memberCount = 40
	f := startScenario(t, fmt.Sprintf("network: {loss: 0}\nfleet: {stations: %d, towers: 2, centres: 1, wired_relays: 2, "+
		"links: [{class: a, share: 1, delay: 45ms, jitter: 1ms, rate: 256kbit}]}", memberCount), nil)
	members := listIndexes(memberCount)
	f.waitUntilReady(members...)
	request := f.buildRequest(members...)
	request.Deadline, request.CancelTime = 0, new(time.Minute)
	var slowest time.Duration
	runCall := func(name string, start func(now clock.Now, e *engine.Engine) *engine.Call) *engine.Call {
		startedAt := f.Now()
		call := f.runCall(0, start)
		require.NoError(t, call.Err, name)
		slowest = max(slowest, f.Now()-startedAt)
		f.advance(5 * time.Second)
		return call
	}
	cancel := func(now clock.Now, e *engine.Engine) *engine.Call {
		return e.Cancel(now, engine.Subject{ID: request.RetryOf}, strings.Repeat("n", decision.MaxNoteBytes), strings.Repeat("c", decision.MaxCallerBytes))
	}
	for number := 1; number <= *largeActionAttemptCount; number++ {
		request.IdempotencyKey = fmt.Sprint("attempt-", number)
		request.RetryOf = runCall(request.IdempotencyKey, func(now clock.Now, e *engine.Engine) *engine.Call { return e.Open(now, request) }).ID
		if request.AfterCancellations = nil; number < decision.MaxActionCancellations {
			request.AfterCancellations = []decision.CancellationID{runCall(fmt.Sprint("cancellation ", number), cancel).Cancellation.ID}
		}
		if number == decision.MaxActionCancellations-1 {
			request.Vote = protocol.VoteNo
		}
	}
	runCall("the last cancellation", cancel)
	read := runCall("the read", func(now clock.Now, e *engine.Engine) *engine.Call {
		return e.ReadAction(now, engine.Subject{ID: request.RetryOf})
	})
	require.False(t, read.Action.MaySwitch)
	require.Len(t, read.Action.Cancellations, decision.MaxActionCancellations)
	t.Logf("the slowest call took %v", slowest)
}
