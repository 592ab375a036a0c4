package daemon

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestDecisionExecutesWhileRequestsQueue(t *testing.T) {
	t.Parallel()
	stations := startReadyFleet(t, 2)
	executions := []<-chan string{stations[0].runController(t), stations[1].runController(t)}
	opened, err := stations[0].Open(t.Context(), stations[0].makeOpenRequest(t, "s1"))
	require.NoError(t, err)
	require.WaitUntil(t, "the second member has voted", func() bool {
		shown, err := stations[1].Get(t.Context(), opened.ID, 0)
		return err == nil && shown.Vote == client.VoteYes
	})
	stations[1].driver.queueMutex.Lock() // As a queue that never ends.
	defer stations[1].driver.queueMutex.Unlock()
	for _, executed := range executions {
		requireExecution(t, executed, opened)
	}
}

// It is not parallel, since it sets the processor count of a station for the whole process.
func TestQueueOfCostlyRequestsLetsOtherGoroutinesRun(t *testing.T) {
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
