package clockoffset

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// getEpoch returns the Unix time at monotonic time zero. Clocks are compared by epoch, so a step of
// the local clock shows without a new sample.
func getEpoch(now clock.Now) time.Duration { return time.Duration(now.Wall.UnixNano()) - now.Mono }

// epochRange is an interval that contains a clock's epoch, on the local monotonic clock.
type epochRange struct{ low, high time.Duration }

// getProvenOffset returns the least amount by which epoch is ahead of the interval, negative if behind.
func (r epochRange) getProvenOffset(epoch time.Duration) time.Duration {
	return epoch - min(max(epoch, r.low), r.high)
}

// getDistance returns the gap between two intervals, or zero if they overlap.
func (r epochRange) getDistance(other epochRange) time.Duration {
	return max(r.low-other.high, other.low-r.high, 0)
}

func (r epochRange) getWidth() time.Duration { return r.high - r.low }

func (r epochRange) widen(slack time.Duration) epochRange {
	return epochRange{r.low - slack, r.high + slack}
}

// rangeSet holds the ends of several epochRanges, each end sorted by itself.
type rangeSet struct{ lows, highs []time.Duration }

func (s *rangeSet) count() int { return len(s.lows) }

func (s *rangeSet) reset() { s.lows, s.highs = s.lows[:0], s.highs[:0] }

func (s *rangeSet) add(r epochRange) {
	s.lows, s.highs = append(s.lows, r.low), append(s.highs, r.high)
}

func (s *rangeSet) sort() {
	slices.Sort(s.lows)
	slices.Sort(s.highs)
}

// getMajority returns an interval such that more than half of the clocks are provably on one side of
// any epoch outside it. The set must not be empty.
func (s *rangeSet) getMajority() epochRange {
	return epochRange{s.lows[(s.count()-1)/2], s.highs[s.count()/2]}
}

// getMedian returns an interval around the median clock. The exact epoch tieBreaker joins an even
// number of clocks: an interval across two clusters would let each of them pass for correct.
func (s *rangeSet) getMedian(tieBreaker time.Duration) epochRange {
	lower, upper := (s.count()-1)/2, s.count()/2
	return epochRange{min(max(tieBreaker, s.lows[lower]), s.lows[upper]), min(max(tieBreaker, s.highs[lower]), s.highs[upper])}
}
