// Package clock defines the time input of the deterministic state machines.
package clock

import (
	"math"
	"time"
)

// Never is a monotonic time after every timer.
const Never = time.Duration(math.MaxInt64)

// Now is one reading of both of a station's clocks.
type Now struct {
	// Mono never decreases and has an arbitrary, non-negative origin. All timers use it.
	Mono time.Duration
	// Wall may jump in either direction. It carries no monotonic reading.
	Wall time.Time
}

// ToMono converts a wall-clock time to the monotonic clock.
func (n Now) ToMono(wall time.Time) time.Duration {
	return n.Mono + wall.Sub(n.Wall)
}

// FindNextTime returns the earliest of times that is after Mono, or Never.
func (n Now) FindNextTime(times ...time.Duration) time.Duration {
	next := Never
	for _, at := range times {
		if at > n.Mono {
			next = min(next, at)
		}
	}
	return next
}
