package clock

import (
	"math"
	"time"
)

// FromSeconds converts seconds to a duration, truncated to nanoseconds.
func FromSeconds(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }

// Scale multiplies a duration by factor.
func Scale(d time.Duration, factor float64) time.Duration { return time.Duration(float64(d) * factor) }

// Rate is an exponentially weighted estimate of an amount per second.
type Rate struct {
	// Window is the time constant of the decay.
	Window    time.Duration
	total     float64
	decayedAt time.Duration
}

// Add counts amount at the monotonic time now.
func (r *Rate) Add(now time.Duration, amount float64) {
	// Decaying in coarse steps keeps the exponential off the per-datagram path.
	if elapsed := now - r.decayedAt; elapsed > r.Window/16 {
		r.total *= math.Exp(-float64(elapsed) / float64(r.Window))
		r.decayedAt = now
	}
	r.total += amount
}

// Get returns the rate at the monotonic time now.
func (r *Rate) Get(now time.Duration) float64 {
	return r.total * math.Exp(-float64(now-r.decayedAt)/float64(r.Window)) / r.Window.Seconds()
}
