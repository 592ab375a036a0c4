package equipment

import (
	"testing"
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
	var queue requestQueue
	for index := len(expectedOrder) - 1; index >= 0; index-- {
		queue.waiting = append(queue.waiting, &queuedRequest{Priority: expectedOrder[index], unit: &unitState{}, granted: make(chan struct{})})
	}
	for _, expected := range expectedOrder {
		queue.updateQueue(func() { queue.active = nil })
		require.Equal(t, expected, queue.active.Priority)
	}
}
