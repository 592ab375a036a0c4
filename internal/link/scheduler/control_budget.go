package scheduler

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// ControlBudget limits control messages, so that a wave of reconciliation cannot take the capacity of
// live decisions. A paced message leaves half of the burst to the more urgent ones.
// SetRate must be called first.
type ControlBudget struct {
	limiter *rate.Limiter
	// pacedAt is when the next paced message may be sent whatever the balance.
	pacedAt time.Duration
}

func toTime(now clock.Now) time.Time { return time.Unix(0, int64(now.Mono)) }

// SetRate keeps the balance, up to burstBytes. The first call fills it.
func (b *ControlBudget) SetRate(now clock.Now, bytesPerSecond, burstBytes float64) {
	if b.limiter == nil {
		b.limiter = rate.NewLimiter(rate.Limit(bytesPerSecond), max(int(burstBytes), 1))
	}
	b.limiter.SetLimitAt(toTime(now), rate.Limit(bytesPerSecond))
	b.limiter.SetBurstAt(toTime(now), max(int(burstBytes), 1))
}

// Spend reports whether a message may be sent. Any positive balance allows one, so that a long message
// is not starved on a slow link.
func (b *ControlBudget) Spend(now clock.Now, messageBytes int) bool {
	if b.limiter.TokensAt(toTime(now)) < 0 {
		return false
	}
	b.chargeMessage(now, messageBytes)
	return true
}

// GetBalance returns the bytes that may be sent without a wait. It is negative after a long message.
func (b *ControlBudget) GetBalance(now clock.Now) float64 { return b.limiter.TokensAt(toTime(now)) }

// GetSendTime returns the time until byteCount bytes have been allowed.
func (b *ControlBudget) GetSendTime(now clock.Now, byteCount int) time.Duration {
	return clock.FromSeconds(max(float64(byteCount)-b.GetBalance(now), 0) / float64(b.limiter.Limit()))
}

// GetDelay returns the time until Spend allows a message.
func (b *ControlBudget) GetDelay(now clock.Now) time.Duration {
	if missingBytes := -b.limiter.TokensAt(toTime(now)); missingBytes > 0 {
		return clock.FromSeconds(missingBytes/float64(b.limiter.Limit())) + time.Microsecond // That covers the rounding.
	}
	return 0
}

// GetPacingDelay returns the time until the next paced message. Paced messages leave half of the burst
// to the others, and get minPacedControlShare of the rate however many those are.
func (b *ControlBudget) GetPacingDelay(now clock.Now) time.Duration {
	missingBytes := float64(b.limiter.Burst())/2 - b.limiter.TokensAt(toTime(now))
	return max(min(clock.FromSeconds(missingBytes/float64(b.limiter.Limit())), b.pacedAt-now.Mono), 0)
}

// SpendPaced charges a message that has waited for GetPacingDelay.
func (b *ControlBudget) SpendPaced(now clock.Now, messageBytes int) {
	wireBytes := b.chargeMessage(now, messageBytes)
	b.pacedAt = now.Mono + clock.FromSeconds(float64(wireBytes)/(minPacedControlShare*float64(b.limiter.Limit())))
}

func (b *ControlBudget) chargeMessage(now clock.Now, messageBytes int) (wireBytes int) {
	wireBytes = messageBytes + FrameBytes
	for rest := wireBytes; rest > 0; rest -= b.limiter.Burst() {
		b.limiter.ReserveN(toTime(now), min(rest, b.limiter.Burst()))
	}
	return wireBytes
}
