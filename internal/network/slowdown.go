package network

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
)

// slowdown compares the levels that a relay has lately seen with their plans. The planner's model cannot
// know everything that a load does to them.
type slowdown struct{ elapsed, planned clock.Rate }

func (h *host) RecordLevelTime(now clock.Now, elapsed, planned time.Duration) {
	s := &h.load.slowdown
	s.elapsed.Window, s.planned.Window = slowdownWindow, slowdownWindow
	// A longer stall is a fault, and says little about the next decision.
	s.elapsed.Add(now.Mono, min(elapsed, maxLevelSlowdown*planned).Seconds())
	s.planned.Add(now.Mono, planned.Seconds())
}

// getRatio returns wire.Advert.Slowdown.
func (s *slowdown) getRatio(now time.Duration) float64 {
	if s.planned.Window == 0 {
		return 1
	}
	return (s.elapsed.Get(now) + slowdownPrior) / (s.planned.Get(now) + slowdownPrior)
}
