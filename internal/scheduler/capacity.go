package scheduler

import (
	"slices"
	"time"
)

// capacityEstimator finds the share of the nominal capacity that exists, from queueing delay alone: loss on
// these links is mostly random. It decreases multiplicatively, at most once in a round trip, and increases
// by an amount that depends on time alone. Stations that share a bottleneck therefore converge to equal
// shares, as with AIMD and CUBIC.
type capacityEstimator struct {
	share float64
	// decreasedShare is the share as of decreasedAt, the last time that a queue was seen.
	decreasedShare float64
	decreasedAt    time.Duration
	// holdUntil is when the last decrease can first show in a round trip.
	holdUntil time.Duration
	// delays holds the samples since the last update, and tolerance and roundTrip are those of the newest.
	delays               []time.Duration
	tolerance, roundTrip time.Duration
	previousDelay        time.Duration
	// baseline is the delay that sending less has not removed, and queuedSince when the delay rose above it.
	baseline, queuedSince time.Duration
}

// RecordDelay takes a round trip through the station's bottleneck, and by how much it exceeded the usual one.
// An excess up to tolerance is no sign of a queue.
func (s *Scheduler) RecordDelay(roundTrip, excess, tolerance time.Duration) {
	e := &s.estimator
	e.delays, e.tolerance, e.roundTrip = append(e.delays, excess), tolerance, roundTrip
}

// GetCapacityShare returns the share of the nominal capacity that the station takes to exist.
func (s *Scheduler) GetCapacityShare() float64 { return s.estimator.share }

func (e *capacityEstimator) getQueue() time.Duration {
	return min(max(e.previousDelay-e.baseline, 0), drainTime)
}

// update takes in that the station uses usedShare of its nominal capacity, which is bytesPerSecond.
func (e *capacityEstimator) update(now time.Duration, usedShare, bytesPerSecond float64) {
	if len(e.delays) >= minDelaySamples {
		// A queue at the bottleneck delays every link, and a slow peer only its own.
		slices.Sort(e.delays)
		e.takeDelay(now, e.delays[len(e.delays)/4], usedShare, bytesPerSecond)
		e.delays = e.delays[:0]
	}
	if e.share < 1 {
		recovery := float64(now-e.decreasedAt) / float64(capacityRecoveryTime)
		e.share = min(e.decreasedShare+recovery*recovery*recovery, 1)
	}
}

func (e *capacityEstimator) takeDelay(now, delay time.Duration, usedShare, bytesPerSecond float64) {
	previousDelay := e.previousDelay
	isDraining := delay < previousDelay-e.tolerance
	e.previousDelay, e.baseline = delay, min(e.baseline, max(delay+e.tolerance/4, 0))
	queue := delay - e.baseline
	switch {
	case queue <= e.tolerance/2 || e.share == 1 && queue <= e.tolerance:
		e.queuedSince = now
	case usedShare > saturatedShare:
		// The nominal rate explains the queue, so the capacity is not in doubt.
		e.queuedSince = now
	case e.share == 1 && previousDelay-e.baseline <= e.tolerance:
		// One measurement may be a burst, or a pause of the process.
	case now < e.holdUntil || isDraining:
		e.decreasedShare, e.decreasedAt = e.share, now
	case now-e.queuedSince > baselineRoundTrips*(e.roundTrip+drainTime/2):
		e.baseline = delay
	case queue.Seconds()*bytesPerSecond > minQueuedFrames*FrameBytes:
		// By Little's law that product is the station's own bytes in the queue.
		factor := max(float64(drainTime)/float64(drainTime+queue), minDecreaseFactor)
		e.share = min(e.share, usedShare) * factor
		e.decreasedShare, e.decreasedAt, e.holdUntil = e.share, now, now+e.roundTrip+2*minControlPeriod
	}
}
