package reconcile

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
)

// drawRetryDelay grows with the time already spent waiting, which is exponential backoff with a factor of 3/2.
func (r *Reconciler) drawRetryDelay(elapsed, limit time.Duration) time.Duration {
	return r.addJitter(min(max(elapsed/2, minRetryDelay), limit))
}

// addJitter lengthens delay by up to 50%.
func (r *Reconciler) addJitter(delay time.Duration) time.Duration {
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
