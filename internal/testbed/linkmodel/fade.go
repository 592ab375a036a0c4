package linkmodel

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// fadeInterval is a span of time in which a link's fade state is constant, at one loss.
type fadeInterval struct {
	start, end time.Duration
	loss       float64
	isFaded    bool
}

func (f *fadeInterval) contains(at time.Duration, loss float64) bool {
	return f.start <= at && at < f.end && f.loss == loss
}

// findFadeInterval evaluates a two-state Markov process at any time, with no history.
//
// At each tick of a Poisson process the state is redrawn: faded with probability loss. With a mean
// tick interval of burst*(1-loss), fades are exponential with mean burst and cover a share loss of
// the time. Time is cut into cells of one mean interval, whose ticks are a hash chain of seed and the
// cell's number. The state is that of the latest tick, which is about one cell back.
func findFadeInterval(seed uint64, at time.Duration, loss float64, burst time.Duration) fadeInterval {
	cellLength := max(1, time.Duration(float64(burst)*(1-loss)))
	cell := at / cellLength
	interval := fadeInterval{end: (cell + 1) * cellLength, loss: loss}
	for hasTick := false; !hasTick; cell-- {
		hash := scenario.Hash(seed, uint64(cell))
		for tick := cell * cellLength; ; {
			hash = scenario.Hash(hash, 0)
			tick += 1 + time.Duration(-math.Log(1-scenario.ToFraction(hash))*float64(cellLength))
			if tick > (cell+1)*cellLength {
				break
			}
			if tick > at {
				interval.end = tick
				break
			}
			hasTick, interval.start = true, tick
			interval.isFaded = scenario.ToFraction(scenario.Hash(hash, 1)) < loss
		}
	}
	return interval
}
