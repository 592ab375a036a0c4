package reconcile

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/pelham-grid/gonogo/internal/clock"
)

// budget limits the bytes sent, on the monotonic clock. One message may overdraw it.
type budget struct{ limiter *rate.Limiter }

func newBudget(bytesPerSecond float64) budget {
	return budget{rate.NewLimiter(rate.Limit(bytesPerSecond), int(bytesPerSecond*budgetBurst.Seconds()))}
}

func toInstant(now clock.Now) time.Time { return time.Unix(0, int64(now.Mono)) }

// getDelay returns the time until the next message may be sent.
func (b budget) getDelay(now clock.Now) time.Duration {
	debt := max(-b.limiter.TokensAt(toInstant(now)), 0)
	return time.Duration(debt / float64(b.limiter.Limit()) * float64(time.Second))
}

func (b budget) chargeMessage(now clock.Now, length int) {
	b.limiter.ReserveN(toInstant(now), length+datagramOverheadBytes)
}
