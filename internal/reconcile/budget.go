package reconcile

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
)

// The rates apply to all peers together, so that a backlog drains without a surge. Their sum is 25%
// of a 256 kbit/s link.
const (
	requestBytesPerSecond = 3200
	answerBytesPerSecond  = 4800
	budgetBurst           = 500 * time.Millisecond
	// datagramOverheadBytes estimates the IP, UDP and session headers.
	datagramOverheadBytes = 56
)

// budget is a token bucket on the monotonic clock.
type budget struct {
	bytesPerSecond int
	// spentUntil is the time at which the bytes sent so far conform to bytesPerSecond.
	spentUntil time.Duration
}

func (b *budget) getAvailableAt() time.Duration { return b.spentUntil - budgetBurst }

func (b *budget) chargeMessage(now clock.Now, length int) {
	b.spentUntil = max(b.spentUntil, now.Mono) + time.Duration(length+datagramOverheadBytes)*time.Second/time.Duration(b.bytesPerSecond)
}
