package daemon

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestDecisionExecutesWhileRequestsQueue(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	stations := startReadyFleet(t, 2)
	executions := []<-chan string{stations[0].runController(t), stations[1].runController(t)}
	opened, err := stations[0].Open(t.Context(), stations[0].makeOpenRequest(t, "s1"))
	require.NoError(t, err)
	testutil.WaitUntil(t, "the second member has voted", func() bool {
		shown, err := stations[1].Get(t.Context(), opened.ID, 0)
		return err == nil && shown.Vote == client.VoteYes
	})
	func() {
		stations[1].driver.queueMutex.Lock() // As a queue that outlasts the window.
		defer stations[1].driver.queueMutex.Unlock()
		requireExecution(t, executions[0], opened)
		time.Sleep(time.Until(opened.ExecuteAt.Add(decision.ExecuteWindow)))
	}()
	requireExecution(t, executions[1], opened)
}

// It is not parallel, since it sets the processor count of a station for the whole process.
func TestQueueOfCostlyRequestsLetsOtherGoroutinesRun(t *testing.T) {
	testutil.SkipIfShort(t)
	const requestCount, otherCount, turnCount = 400, 100, 10
	d := startReadyFleet(t, 2)[0].driver
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var callers sync.WaitGroup
	var finishedCount atomic.Int64
	d.queueMutex.Lock()
	for range requestCount {
		callers.Go(func() {
			_ = d.callEngine(func(clock.Now) error {
				for startedAt := time.Now(); time.Since(startedAt) < 2*time.Millisecond; {
					continue
				}
				finishedCount.Add(1)
				return nil
			})
		})
	}
	time.Sleep(100 * time.Millisecond)
	d.queueMutex.Unlock()
	// These goroutines wait in the scheduler's global queue, like those that the network has woken.
	var others sync.WaitGroup
	for range otherCount {
		others.Go(func() {
			for range turnCount {
				runtime.Gosched()
			}
		})
	}
	others.Wait()
	callCount := finishedCount.Load()
	callers.Wait()
	if callCount > 5*turnCount {
		t.Errorf("%d turns of other goroutines took %d calls of 2 ms, expected at most %d", turnCount, callCount, 5*turnCount)
	}
}

// It is not parallel, since it counts the goroutines of the process.
func TestCancellationThatOvertakesAQueuedRetryCoversIt(t *testing.T) {
	stations := startReadyFleet(t, 2)
	stations[0].runController(t)
	stations[1].runController(t)
	request := stations[0].makeOpenRequest(t, "s1")
	request.Vote = client.VoteNo
	vetoed, err := stations[0].Open(t.Context(), request)
	require.NoError(t, err)
	testutil.WaitUntil(t, "the second member knows of the veto", func() bool {
		shown, err := stations[1].Get(t.Context(), vetoed.ID, 0)
		return err == nil && shown.Group == client.GroupAllNoGo
	})
	request.Vote, request.RetryOf, request.IdempotencyKey = client.VoteYes, vetoed.ID, "order-2"
	var retryErr error
	var caller sync.WaitGroup
	func() {
		stations[0].driver.queueMutex.Lock()
		defer stations[0].driver.queueMutex.Unlock()
		caller.Go(func() { _, retryErr = stations[0].Open(t.Context(), request) })
		testutil.WaitUntil(t, "the retry is queued", func() bool {
			_, queuedCount := countBlockedCalls("Open")
			return queuedCount == 1
		})
		_, err = stations[1].Cancel(t.Context(), vetoed.ID, "crew on the line")
	}()
	caller.Wait()
	require.NoError(t, err)
	require.ErrorContains(t, retryErr, "conflict: after_cancellations")
}
