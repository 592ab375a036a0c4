package timing

import (
	"sync"
	"time"
)

// StallCounter sums the time of a connection's requests that stall. It is safe for concurrent use.
type StallCounter struct {
	mutex sync.Mutex
	total time.Duration
	// startedAt is zero unless a request is active. That counts in full once it has lasted for threshold.
	startedAt time.Time
	threshold time.Duration
}

// StartRequest takes the time after which the request counts as stalled.
func (c *StallCounter) StartRequest(threshold time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.startedAt, c.threshold = time.Now(), threshold
}

// EndRequest must follow StartRequest.
func (c *StallCounter) EndRequest(isUnanswered bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if duration := time.Since(c.startedAt); isUnanswered || duration > c.threshold {
		c.total += duration
	}
	c.startedAt = time.Time{}
}

func (c *StallCounter) getTotal() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if duration := time.Since(c.startedAt); !c.startedAt.IsZero() && duration > c.threshold {
		return c.total + duration
	}
	return c.total
}
