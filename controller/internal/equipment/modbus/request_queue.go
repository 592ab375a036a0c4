package modbus

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/controller/internal/equipment"
)

// After a check's request, the connection stays free for its next read or its command: a check that is due later waits for
// 1/successorDelayDivisor of the difference, up to equipment.BackgroundDelay. So checks that are due together lose no time.
const successorDelayDivisor = 32

// queuedRequest is one request's entry in a requestQueue.
type queuedRequest struct {
	equipment.Priority
	unit    *unitState
	granted chan struct{}
	// isUnanswered is set by the active request, before it releases its turn.
	isUnanswered bool
}

func (r *queuedRequest) getUrgency() equipment.Urgency {
	if r.unit.isSilent.Load() {
		return min(r.Urgency, equipment.UrgencySilentUnit)
	}
	return r.Urgency
}

// getSilenceRank orders the requests to silent units: one that only seemed silent goes before the one that held the bus, and would again.
func (r *queuedRequest) getSilenceRank() int {
	if r.getUrgency() == equipment.UrgencySilentUnit && !r.unit.wasBehindHeldBus.Load() {
		return 1
	}
	return 0
}

// getPromotionRank is lower for a request that goes earlier, and highest for one that is not promoted at now.
func (r *queuedRequest) getPromotionRank(now time.Time) time.Duration {
	if r.PromoteAt.IsZero() || r.PromoteAt.After(now) {
		return math.MaxInt64
	}
	return r.PromoteAt.Sub(now) + r.PromotionSlack
}

// requestQueue grants a connection to one request at a time. Each goroutine waits with at most one request.
type requestQueue struct {
	mutex           sync.Mutex
	active          *queuedRequest
	waiting         []*queuedRequest
	backgroundAfter time.Time
	// checkEndedAt is zero unless the last request had equipment.UrgencyCheck. checkDueAt is then its DueAt.
	checkEndedAt, checkDueAt time.Time
}

// acquireTurn blocks until request is active. After it succeeds, releaseTurn must follow.
func (q *requestQueue) acquireTurn(ctx context.Context, request *queuedRequest) error {
	request.granted = make(chan struct{})
	q.updateQueue(func() { q.waiting = append(q.waiting, request) })
	select {
	case <-request.granted:
		return nil
	case <-ctx.Done():
		q.releaseTurn(request)
		return ctx.Err()
	}
}

func (q *requestQueue) releaseTurn(request *queuedRequest) {
	q.updateQueue(func() {
		q.waiting = slices.DeleteFunc(q.waiting, func(other *queuedRequest) bool { return other == request })
		if q.active != request {
			return
		}
		q.active, q.checkEndedAt = nil, time.Time{}
		if request.Urgency == equipment.UrgencyCheck {
			q.checkEndedAt, q.checkDueAt = time.Now(), request.DueAt
		}
		if request.Urgency > equipment.UrgencyBackground || request.isUnanswered {
			q.backgroundAfter = time.Now().Add(equipment.BackgroundDelay)
			time.AfterFunc(equipment.BackgroundDelay, func() { q.updateQueue(func() {}) })
		}
	})
}

// updateQueue applies edit, and grants a free connection to the first request.
func (q *requestQueue) updateQueue(edit func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	edit()
	if q.active != nil || len(q.waiting) == 0 {
		return
	}
	now := time.Now()
	next := slices.MinFunc(q.waiting, func(a, b *queuedRequest) int {
		return cmp.Or(cmp.Compare(b.getUrgency(), a.getUrgency()), cmp.Compare(a.getSilenceRank(), b.getSilenceRank()),
			cmp.Compare(a.getPromotionRank(now), b.getPromotionRank(now)), a.DueAt.Compare(b.DueAt))
	})
	delay := q.checkEndedAt.Add(min(next.DueAt.Sub(q.checkDueAt)/successorDelayDivisor, equipment.BackgroundDelay)).Sub(now)
	if next.getUrgency() == equipment.UrgencyCheck && delay > 0 {
		time.AfterFunc(delay, func() { q.updateQueue(func() {}) })
	} else if next.getUrgency() > equipment.UrgencySilentUnit || !time.Now().Before(q.backgroundAfter) {
		q.active, q.waiting = next, slices.DeleteFunc(q.waiting, func(other *queuedRequest) bool { return other == next })
		close(next.granted)
	}
}

func (q *requestQueue) hasMoreUrgentRequest(request *queuedRequest) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.ContainsFunc(q.waiting, func(other *queuedRequest) bool { return other.getUrgency() > request.getUrgency() })
}
