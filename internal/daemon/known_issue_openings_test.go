package daemon

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

// It is not parallel, since it counts the goroutines of the process.
func TestKnownIssueEveryOpeningRequestQueuesAheadOfTimers(t *testing.T) {
	const callerCount = 1500
	d := startReadyFleet(t, 2)[0].driver
	var callers sync.WaitGroup
	var returnedCount atomic.Int64
	defer callers.Wait()
	d.queueMutex.Lock()
	defer d.queueMutex.Unlock()
	for range callerCount {
		callers.Go(func() {
			_, _, _ = d.Open(t.Context(), decision.Request{})
			returnedCount.Add(1)
		})
	}
	var blockedCount, queuedCount int
	require.WaitUntil(t, "every call is blocked or has returned", func() bool {
		blockedCount, queuedCount = countBlockedCalls("Open")
		return blockedCount+int(returnedCount.Load()) == callerCount
	})
	var violation error
	if queuedCount == callerCount {
		violation = fmt.Errorf("a timer or a datagram waits for %d opening requests", queuedCount)
	}
	require.KnownIssue(t, violation)
}
