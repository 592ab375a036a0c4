package recovery

import (
	"time"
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
