package reconcile

import (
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
