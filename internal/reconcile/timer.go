package reconcile

import (
	"container/heap"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
)

// minRetryDelay exceeds the round trip between two radio links.
const minRetryDelay = 400 * time.Millisecond

// getRetryDelay grows with the time already spent waiting, which is exponential backoff with a
// factor of 4/3, and adds up to 50% of jitter.
func (r *Reconciler) getRetryDelay(elapsed, limit time.Duration) time.Duration {
	delay := min(max(elapsed/3, minRetryDelay), limit)
	return delay + r.drawJitter(delay/2)
}

func (r *Reconciler) drawJitter(limit time.Duration) time.Duration {
	return time.Duration(r.config.Random.Int64N(int64(limit)))
}

type timer struct {
	fire func(now clock.Now)
	at   time.Duration
	// position is the index in the timerQueue plus one, or zero if the timer is not set.
	position int
}

// timerQueue is a min-heap of timers.
type timerQueue []*timer

// setTimer moves t to at. clock.Never cancels it.
func (q *timerQueue) setTimer(t *timer, at time.Duration) {
	if t.position != 0 {
		heap.Remove(q, t.position-1)
	}
	if t.at = at; at != clock.Never {
		heap.Push(q, t)
	}
}

// expediteTimer makes t fire at or before at.
func (q *timerQueue) expediteTimer(t *timer, at time.Duration) {
	if t.position == 0 || at < t.at {
		q.setTimer(t, at)
	}
}

func (q *timerQueue) fireDue(now clock.Now) (next time.Duration) {
	for len(*q) > 0 {
		if at := (*q)[0].at; at > now.Mono {
			return at
		}
		heap.Pop(q).(*timer).fire(now)
	}
	return clock.Never
}

func (q timerQueue) Len() int           { return len(q) }
func (q timerQueue) Less(i, j int) bool { return q[i].at < q[j].at }

func (q timerQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].position, q[j].position = i+1, j+1
}

func (q *timerQueue) Push(value any) {
	t := value.(*timer)
	*q = append(*q, t)
	t.position = len(*q)
}

func (q *timerQueue) Pop() any {
	last := len(*q) - 1
	t := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	t.position = 0
	return t
}

// findNextTime returns the earliest of times that is after now, or clock.Never.
func findNextTime(now clock.Now, times ...time.Duration) time.Duration {
	next := clock.Never
	for _, at := range times {
		if at > now.Mono {
			next = min(next, at)
		}
	}
	return next
}
