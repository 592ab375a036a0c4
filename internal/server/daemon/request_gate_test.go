package daemon

import (
	"context"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// countBlockedCalls returns how many goroutines are blocked inside method of a driver, and how many of them at the engine's mutex.
func countBlockedCalls(method string) (blockedCount, atMutexCount int) {
	stacks := make([]byte, 16<<20)
	for stack := range strings.SplitSeq(string(stacks[:runtime.Stack(stacks, true)]), "\n\n") {
		state, _, _ := strings.Cut(stack, "\n")
		switch {
		case !strings.Contains(stack, "(*driver)."+method+"("):
		case strings.Contains(stack, "(*driver).callEngine("):
			blockedCount, atMutexCount = blockedCount+1, atMutexCount+1
		case strings.Contains(state, "select") && !strings.Contains(stack, "scanRecords"):
			blockedCount++
		}
	}
	return blockedCount, atMutexCount
}

// It is not parallel, since it counts the goroutines of the process.
func TestOneCostlyRequestAtATimeWaitsForTheEngine(t *testing.T) {
	const callerCount = 20
	d := startReadyFleet(t, 2)[0].driver
	request := decision.Request{Members: []string{"s0", "s1"}, Action: "close tie"}
	for method, call := range map[string]func(context.Context){
		"Plan": func(ctx context.Context) { _, _ = d.Plan(ctx, request) },
		"List": func(ctx context.Context) { _, _ = d.List(ctx, decision.ID{}, 10, false) },
	} {
		var callers sync.WaitGroup
		var blockedCount, atMutexCount int
		require.NoError(t, d.callEngine(func(clock.Now) error {
			for range callerCount {
				callers.Go(func() { call(t.Context()) })
			}
			testutil.WaitUntil(t, "every call of "+method+" is blocked", func() bool {
				blockedCount, atMutexCount = countBlockedCalls(method)
				return blockedCount == callerCount
			})
			return nil
		}))
		callers.Wait()
		require.Equal(t, 1, atMutexCount, "calls of "+method+" that wait for the engine's mutex")
	}
}

func TestHandoverOfExecuteOvertakesQueuedInputs(t *testing.T) {
	t.Parallel()
	d, isDone := startReadyFleet(t, 2)[0].driver, make(chan error, 1)
	d.queueMutex.Lock() // As a queue that never ends.
	defer d.queueMutex.Unlock()
	go func() { isDone <- d.DeliverExecute(t.Context(), decision.ID{1}, func(time.Time) error { return nil }) }()
	testutil.WaitUntil(t, "the handover has returned", func() bool { return len(isDone) > 0 })
	require.NoError(t, <-isDone)
}
