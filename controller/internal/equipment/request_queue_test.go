package equipment

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueServesPromotedRequestsByTheirSlack(t *testing.T) {
	now := time.Now()
	expectedOrder := []Priority{
		{Urgency: UrgencyCheck},
		{DueAt: now, PromoteAt: now.Add(-time.Second)},
		{DueAt: now, PromoteAt: now.Add(-2 * time.Second), PromotionSlack: time.Hour},
		{DueAt: now.Add(-time.Hour)},
		{DueAt: now, PromoteAt: now.Add(time.Hour)},
	}
	var queue RequestQueue
	for index := len(expectedOrder) - 1; index >= 0; index-- {
		queue.waiting = append(queue.waiting, &QueuedRequest{Priority: expectedOrder[index], Unit: &UnitStatus{}, granted: make(chan struct{})})
	}
	for _, expected := range expectedOrder {
		queue.updateQueue(func() { queue.active = nil })
		require.Equal(t, expected, queue.active.Priority)
	}
}

func TestLaterCheckDoesNotInterleaveWithTheRequestsOfAnEarlierOne(t *testing.T) {
	const requestTime, requestCount = 150 * time.Millisecond, 7
	for name, dueDifference := range map[string]time.Duration{"repeated check": 1600 * time.Millisecond, "later window": 300 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var queue RequestQueue
				startedAt := time.Now()
				sendRequests := func(dueAt time.Time, lastUrgency Urgency) {
					for index := range requestCount {
						time.Sleep(time.Millisecond)
						request := &QueuedRequest{Priority: Priority{Urgency: UrgencyCheck, DueAt: dueAt}, Unit: &UnitStatus{}}
						if index == requestCount-1 {
							request.Urgency = lastUrgency
						}
						require.NoError(t, queue.AcquireTurn(t.Context(), request))
						time.Sleep(requestTime)
						queue.ReleaseTurn(request)
					}
				}
				var laterCheck sync.WaitGroup
				defer laterCheck.Wait()
				laterCheck.Go(func() {
					time.Sleep(requestTime / 2)
					sendRequests(startedAt.Add(dueDifference), UrgencyCheck)
				})
				sendRequests(startedAt, UrgencyCommand)
				require.Equal(t, requestCount*(requestTime+time.Millisecond), time.Since(startedAt))
			})
		})
	}
}

func TestCheckWithNoSuccessorDelaysALaterOneByAFractionOfTheirDifference(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue RequestQueue
		dueAt := time.Now()
		for _, step := range []struct{ dueDifference, expectedDelay time.Duration }{{0, 0}, {0, 0}, {32 * time.Millisecond, time.Millisecond}, {time.Hour, BackgroundDelay}, {-time.Hour, 0}} {
			dueAt = dueAt.Add(step.dueDifference)
			request, startedAt := &QueuedRequest{Priority: Priority{Urgency: UrgencyCheck, DueAt: dueAt}, Unit: &UnitStatus{}}, time.Now()
			require.NoError(t, queue.AcquireTurn(t.Context(), request))
			require.Equal(t, step.expectedDelay, time.Since(startedAt))
			queue.ReleaseTurn(request)
		}
	})
}
