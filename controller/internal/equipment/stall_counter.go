package equipment

import (
	"sync"
	"time"
)

// stallCounter sums the time of a connection's requests that stall. It is safe for concurrent use.
type stallCounter struct {
	mutex sync.Mutex
	total time.Duration
	// startedAt is zero unless a request is active. That counts in full once it has lasted for threshold.
	startedAt time.Time
	threshold time.Duration
}

func (c *stallCounter) startRequest(threshold time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startedAt, c.threshold = time.Now(), threshold
}

func (c *stallCounter) endRequest(isUnanswered bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if duration := time.Since(c.startedAt); isUnanswered || duration > c.threshold {
		c.total += duration
	}
	c.startedAt = time.Time{}
}

func (c *stallCounter) getTotal() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if duration := time.Since(c.startedAt); !c.startedAt.IsZero() && duration > c.threshold {
		return c.total + duration
	}
	return c.total
}
