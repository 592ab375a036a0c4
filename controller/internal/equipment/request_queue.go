package equipment

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"
)

// Urgency is the class of a request. A shared connection serves the highest first.
type Urgency int

// Urgencies.
const (
	// UrgencyBackground is for every request outside an execution window.
	UrgencyBackground Urgency = iota
	// urgencySilentUnit replaces the higher ones for a unit that has stopped answering.
	urgencySilentUnit
	// UrgencyCheck is for the reads that precede a command.
	UrgencyCheck
	urgencyCommand
	// UrgencyPulseEnd is for the write that ends a pulse on time.
	UrgencyPulseEnd
)

// Priority orders the requests on a shared connection: by Urgency, then by a PromoteAt that has passed, then by DueAt.
type Priority struct {
	Urgency Urgency
	DueAt   time.Time
	// PromoteAt, unless zero, is when a waiting request goes ahead of the others of its Urgency.
	PromoteAt time.Time
	// PromotionSlack lets requests that are promoted up to that much later go first.
	PromotionSlack time.Duration
	// OnSend, if set, is called just before each request is sent.
	OnSend func()
	// FailsIfPreempted leaves it to the caller when to repeat a request that has yielded to a more urgent one.
	FailsIfPreempted bool
	// ShouldDefer, if set, is called once a repeatable request has the connection. If it returns true, the request waits and queues again.
	ShouldDefer func(address string, requestTimeout time.Duration) bool
}

// backgroundDelay keeps the connection free after an urgent request, for the command that follows a check.
// After a request with no response, it lets the caller withdraw its other requests.
const backgroundDelay = 10 * time.Millisecond

// After a check's request, the connection stays free for its next read or its command: a check that is due later waits for
// 1/successorDelayDivisor of the difference, up to backgroundDelay. So checks that are due together lose no time.
const successorDelayDivisor = 32

// queuedRequest is one request's entry in a requestQueue.
type queuedRequest struct {
	Priority
	unit    *unitState
	granted chan struct{}
	// isUnanswered is set by the active request, before it releases its turn.
	isUnanswered bool
}

func (r *queuedRequest) getUrgency() Urgency {
	if r.unit.isSilent.Load() {
		return min(r.Urgency, urgencySilentUnit)
	}
	return r.Urgency
}

// getSilenceRank orders the requests to silent units: one that only seemed silent goes before the one that held the bus, and would again.
func (r *queuedRequest) getSilenceRank() int {
	if r.getUrgency() == urgencySilentUnit && !r.unit.wasBehindHeldBus.Load() {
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
	// checkEndedAt is zero unless the last request had UrgencyCheck. checkDueAt is then its DueAt.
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
		if request.Urgency == UrgencyCheck {
			q.checkEndedAt, q.checkDueAt = time.Now(), request.DueAt
		}
		if request.Urgency > UrgencyBackground || request.isUnanswered {
			q.backgroundAfter = time.Now().Add(backgroundDelay)
			time.AfterFunc(backgroundDelay, func() { q.updateQueue(func() {}) })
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
	delay := q.checkEndedAt.Add(min(next.DueAt.Sub(q.checkDueAt)/successorDelayDivisor, backgroundDelay)).Sub(now)
	if next.getUrgency() == UrgencyCheck && delay > 0 {
		time.AfterFunc(delay, func() { q.updateQueue(func() {}) })
	} else if next.getUrgency() > urgencySilentUnit || !time.Now().Before(q.backgroundAfter) {
		q.active, q.waiting = next, slices.DeleteFunc(q.waiting, func(other *queuedRequest) bool { return other == next })
		close(next.granted)
	}
}

func (q *requestQueue) hasMoreUrgentRequest(request *queuedRequest) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.ContainsFunc(q.waiting, func(other *queuedRequest) bool { return other.getUrgency() > request.getUrgency() })
}
