package equipment

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// After a check's request, the connection stays free for its next read or its command: a check that is due later waits for
// 1/successorDelayDivisor of the difference, up to BackgroundDelay. So checks that are due together lose no time.
const successorDelayDivisor = 32

const (
	// SilenceMargin is added to twice a unit's longest recent response time. After that the unit counts as silent.
	SilenceMargin = 50 * time.Millisecond
	// StallMargin is the further time after which a request counts as stalled, which jitter should not cause.
	StallMargin = 200 * time.Millisecond
	// PreemptionPollInterval is how long an urgent request may wait for a request to a silent unit.
	PreemptionPollInterval = 5 * time.Millisecond
)

// UnitStatus is what a connection has observed of one of the units behind it.
type UnitStatus struct {
	IsSilent atomic.Bool
	// WasBehindHeldBus means that its last request may have got no response only because a gateway was busy with an abandoned one.
	WasBehindHeldBus atomic.Bool
}

// QueuedRequest is one request's entry in a RequestQueue.
type QueuedRequest struct {
	Priority
	Unit    *UnitStatus
	granted chan struct{}
	// IsUnanswered is set by the active request, before it releases its turn.
	IsUnanswered bool
}

// GetUrgency returns the Urgency of the request, unless its unit is silent.
func (r *QueuedRequest) GetUrgency() Urgency {
	if r.Unit.IsSilent.Load() {
		return min(r.Urgency, UrgencySilentUnit)
	}
	return r.Urgency
}

// getSilenceRank orders the requests to silent units: one that only seemed silent goes before the one that held the bus, and would again.
func (r *QueuedRequest) getSilenceRank() int {
	if r.GetUrgency() == UrgencySilentUnit && !r.Unit.WasBehindHeldBus.Load() {
		return 1
	}
	return 0
}

// getPromotionRank is lower for a request that goes earlier, and highest for one that is not promoted at now.
func (r *QueuedRequest) getPromotionRank(now time.Time) time.Duration {
	if r.PromoteAt.IsZero() || r.PromoteAt.After(now) {
		return math.MaxInt64
	}
	return r.PromoteAt.Sub(now) + r.PromotionSlack
}

// RequestQueue grants a connection to one request at a time. Each goroutine waits with at most one request.
type RequestQueue struct {
	mutex           sync.Mutex
	active          *QueuedRequest
	waiting         []*QueuedRequest
	backgroundAfter time.Time
	// checkEndedAt is zero unless the last request had UrgencyCheck. checkDueAt is then its DueAt.
	checkEndedAt, checkDueAt time.Time
}

// AcquireTurn blocks until request is active. After it succeeds, ReleaseTurn must follow.
func (q *RequestQueue) AcquireTurn(ctx context.Context, request *QueuedRequest) error {
	request.granted = make(chan struct{})
	q.updateQueue(func() { q.waiting = append(q.waiting, request) })
	select {
	case <-request.granted:
		return nil
	case <-ctx.Done():
		q.ReleaseTurn(request)
		return ctx.Err()
	}
}

// ReleaseTurn grants the connection to the next request.
func (q *RequestQueue) ReleaseTurn(request *QueuedRequest) {
	q.updateQueue(func() {
		q.waiting = slices.DeleteFunc(q.waiting, func(other *QueuedRequest) bool { return other == request })
		if q.active != request {
			return
		}
		q.active, q.checkEndedAt = nil, time.Time{}
		if request.Urgency == UrgencyCheck {
			q.checkEndedAt, q.checkDueAt = time.Now(), request.DueAt
		}
		if request.Urgency > UrgencyBackground || request.IsUnanswered {
			q.backgroundAfter = time.Now().Add(BackgroundDelay)
			time.AfterFunc(BackgroundDelay, func() { q.updateQueue(func() {}) })
		}
	})
}

// updateQueue applies edit, and grants a free connection to the first request.
func (q *RequestQueue) updateQueue(edit func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	edit()
	if q.active != nil || len(q.waiting) == 0 {
		return
	}
	now := time.Now()
	next := slices.MinFunc(q.waiting, func(a, b *QueuedRequest) int {
		return cmp.Or(cmp.Compare(b.GetUrgency(), a.GetUrgency()), cmp.Compare(a.getSilenceRank(), b.getSilenceRank()),
			cmp.Compare(a.getPromotionRank(now), b.getPromotionRank(now)), a.DueAt.Compare(b.DueAt))
	})
	delay := q.checkEndedAt.Add(min(next.DueAt.Sub(q.checkDueAt)/successorDelayDivisor, BackgroundDelay)).Sub(now)
	if next.GetUrgency() == UrgencyCheck && delay > 0 {
		time.AfterFunc(delay, func() { q.updateQueue(func() {}) })
	} else if next.GetUrgency() > UrgencySilentUnit || !time.Now().Before(q.backgroundAfter) {
		q.active, q.waiting = next, slices.DeleteFunc(q.waiting, func(other *QueuedRequest) bool { return other == next })
		close(next.granted)
	}
}

// HasMoreUrgentRequest reports whether a request of a higher urgency is waiting.
func (q *RequestQueue) HasMoreUrgentRequest(request *QueuedRequest) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.ContainsFunc(q.waiting, func(other *QueuedRequest) bool { return other.GetUrgency() > request.GetUrgency() })
}

// CountWaiting returns the number of requests that wait for their turn.
func (q *RequestQueue) CountWaiting() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.waiting)
}
