package modbus

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

func TestQueueServesPromotedRequestsByTheirSlack(t *testing.T) {
	now := time.Now()
	expectedOrder := []equipment.Priority{
		{Urgency: equipment.UrgencyCheck},
		{DueAt: now, PromoteAt: now.Add(-time.Second)},
		{DueAt: now, PromoteAt: now.Add(-2 * time.Second), PromotionSlack: time.Hour},
		{DueAt: now.Add(-time.Hour)},
		{DueAt: now, PromoteAt: now.Add(time.Hour)},
	}
	var queue requestQueue
	for index := len(expectedOrder) - 1; index >= 0; index-- {
		queue.waiting = append(queue.waiting, &queuedRequest{Priority: expectedOrder[index], unit: &unitState{}, granted: make(chan struct{})})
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
				var queue requestQueue
				startedAt := time.Now()
				sendRequests := func(dueAt time.Time, lastUrgency equipment.Urgency) {
					for index := range requestCount {
						time.Sleep(time.Millisecond)
						request := &queuedRequest{Priority: equipment.Priority{Urgency: equipment.UrgencyCheck, DueAt: dueAt}, unit: &unitState{}}
						if index == requestCount-1 {
							request.Urgency = lastUrgency
						}
						require.NoError(t, queue.acquireTurn(t.Context(), request))
						time.Sleep(requestTime)
						queue.releaseTurn(request)
					}
				}
				var laterCheck sync.WaitGroup
				defer laterCheck.Wait()
				laterCheck.Go(func() {
					time.Sleep(requestTime / 2)
					sendRequests(startedAt.Add(dueDifference), equipment.UrgencyCheck)
				})
				sendRequests(startedAt, equipment.UrgencyCommand)
				require.Equal(t, requestCount*(requestTime+time.Millisecond), time.Since(startedAt))
			})
		})
	}
}

func TestCheckWithNoSuccessorDelaysALaterOneByAFractionOfTheirDifference(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue requestQueue
		dueAt := time.Now()
		for _, step := range []struct{ dueDifference, expectedDelay time.Duration }{{0, 0}, {0, 0}, {32 * time.Millisecond, time.Millisecond}, {time.Hour, equipment.BackgroundDelay}, {-time.Hour, 0}} {
			dueAt = dueAt.Add(step.dueDifference)
			request, startedAt := &queuedRequest{Priority: equipment.Priority{Urgency: equipment.UrgencyCheck, DueAt: dueAt}, unit: &unitState{}}, time.Now()
			require.NoError(t, queue.acquireTurn(t.Context(), request))
			require.Equal(t, step.expectedDelay, time.Since(startedAt))
			queue.releaseTurn(request)
		}
	})
}
