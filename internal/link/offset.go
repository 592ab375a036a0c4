package link

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/wire"
)

// The network chooses how a round trip divides into its two directions, so a sample proves only
// that a peer's clock lies in an interval as wide as the round trip. Delay can widen that interval,
// and can never move it off the true value. Every offset here is a distance to such an interval.

const (
	// clockSampleLifetime bounds the drift of a sample, and how long a peer's past error lingers.
	clockSampleLifetime = 30 * time.Second
	// clockSlack covers rounding to milliseconds, and a drift of 100 ppm over clockSampleLifetime.
	clockSlack      = 5 * time.Millisecond
	offsetCacheTime = 200 * time.Millisecond
	// minClockQuorum peers outvote a station's own clock.
	minClockQuorum = 2
)

// getEpoch returns the Unix time at monotonic time zero. Clocks are compared by epoch, so a step of
// the local clock shows at once, without a new sample.
func getEpoch(now clock.Now) time.Duration { return time.Duration(now.Wall.UnixNano()) - now.Mono }

// epochRange is an interval that contains a clock's epoch, on the local monotonic clock.
type epochRange struct{ low, high time.Duration }

// getProvenOffset returns the least amount by which epoch is ahead of the interval, negative if behind.
func (r epochRange) getProvenOffset(epoch time.Duration) time.Duration {
	return epoch - min(max(epoch, r.low), r.high)
}

func (r epochRange) contains(other epochRange) bool {
	return r.low <= other.low && other.high <= r.high
}

// peerClock is the last sample of one peer.
type peerClock struct {
	isValid   bool
	sampledAt time.Duration
	// own is the peer's clock. If hasQuorum, median is the median of that and its peers' clocks; else it is own.
	own, median epochRange
	hasQuorum   bool
}

// addSample takes a sample that the peer read within roundTrip before now.
func (c *peerClock) addSample(now clock.Now, sample wire.ClockSample, roundTrip time.Duration) {
	epoch := time.Duration(sample.UnixMillis)*time.Millisecond - now.Mono
	own := epochRange{epoch - clockSlack, epoch + roundTrip + clockSlack}
	next := peerClock{isValid: true, sampledAt: now.Mono, own: own, hasQuorum: sample.HasQuorum(), median: epochRange{
		own.low - time.Duration(sample.MaxOffsetMillis)*time.Millisecond, own.high - time.Duration(sample.MinOffsetMillis)*time.Millisecond,
	}}
	// A sample that waited in a queue must not displace a recent one that says strictly more.
	isRedundant := c.isValid && c.hasQuorum == next.hasQuorum && next.own.contains(c.own) && next.median.contains(c.median)
	if !isRedundant || now.Mono-c.sampledAt > clockSampleLifetime/2 {
		*c = next
	}
}

// rangeSet holds the ends of several epochRanges, each end sorted by itself.
type rangeSet struct{ lows, highs []time.Duration }

func (s *rangeSet) reset() { s.lows, s.highs = s.lows[:0], s.highs[:0] }

func (s *rangeSet) add(r epochRange) {
	s.lows, s.highs = append(s.lows, r.low), append(s.highs, r.high)
}

func (s *rangeSet) sort() {
	slices.Sort(s.lows)
	slices.Sort(s.highs)
}

// getMedian returns an interval such that more than half of the clocks are provably on one side of
// any epoch outside it. The set must not be empty.
func (s *rangeSet) getMedian() epochRange {
	return epochRange{s.lows[(len(s.lows)-1)/2], s.highs[len(s.highs)/2]}
}

// getMedianWith is getMedian with one more clock, whose epoch is exact. The set must hold two ranges or more.
func (s *rangeSet) getMedianWith(epoch time.Duration) epochRange {
	low, high := len(s.lows)/2, (len(s.highs)+1)/2
	return epochRange{min(max(epoch, s.lows[low-1]), s.lows[low]), min(max(epoch, s.highs[high-1]), s.highs[high])}
}

// offsetEstimate caches the current samples.
type offsetEstimate struct {
	validUntil  time.Duration
	own, median rangeSet
	// hasQuorum means that the samples stand for at least minClockQuorum clocks.
	hasQuorum bool
}

func (t *Transport) refreshOffset(now clock.Now) *offsetEstimate {
	e := &t.offset
	if now.Mono < e.validUntil {
		return e
	}
	e.validUntil, e.hasQuorum = now.Mono+offsetCacheTime, false
	e.own.reset()
	e.median.reset()
	for _, l := range t.links {
		if c := &l.peerClock; c.isValid && now.Mono-c.sampledAt < clockSampleLifetime {
			e.own.add(c.own)
			e.median.add(c.median)
			e.hasQuorum = e.hasQuorum || c.hasQuorum || len(e.own.lows) >= minClockQuorum
		}
	}
	e.own.sort()
	e.median.sort()
	return e
}

// GetClockOffset returns the amount by which the local clock is provably ahead of the peers' clocks,
// or zero with no sample. Each peer stands for the median that it reports: a station whose only peer
// is a relay with a wrong clock must not conclude that its own clock is wrong. Without hasQuorum it
// is one clock against another, and either may be the wrong one.
func (t *Transport) GetClockOffset(now clock.Now) (offset time.Duration, hasQuorum bool) {
	e := t.refreshOffset(now)
	if len(e.median.lows) == 0 {
		return 0, false
	}
	return e.median.getMedian().getProvenOffset(getEpoch(now)), e.hasQuorum
}

// sampleClock derives its offset from the peers' own clocks only, so that no estimate feeds back into itself.
func (t *Transport) sampleClock(now clock.Now) wire.ClockSample {
	sample := wire.ClockSample{UnixMillis: now.Wall.UnixMilli()}
	if clocks := &t.refreshOffset(now).own; len(clocks.lows) >= minClockQuorum {
		epoch := getEpoch(now)
		median := clocks.getMedianWith(epoch)
		sample.MinOffsetMillis, sample.MaxOffsetMillis = (epoch-median.high).Milliseconds()-1, (epoch-median.low).Milliseconds()+1
	}
	return sample
}
