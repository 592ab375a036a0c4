package scheduler

import (
	"math"
	"slices"
	"time"
)

// capacityEstimator finds the share of the nominal capacity that exists, from queueing delay: loss on
// these links is mostly random. It decreases multiplicatively, at most once in a round trip, and increases
// by an amount that depends on time alone. Stations that share a bottleneck therefore converge to equal
// shares, as with AIMD and CUBIC.
//
// A longer path looks like a queue at first. But a queue responds to a lower rate: it drains, or drops fewer
// frames. Decreases without such a response are undone, and the delay becomes the baseline. A delay that changes by itself
// seems to respond, so a station with little traffic also tests its decreases with a burst.
type capacityEstimator struct {
	share float64
	// decreasedShare is the share as of decreasedAt, the last time that a queue was seen.
	decreasedShare float64
	decreasedAt    time.Duration
	// queuedShare is the share before the last decrease.
	queuedShare float64
	// holdUntil is when the last decrease can first show in a round trip.
	holdUntil time.Duration
	// delays holds the samples since the last update, and tolerance and roundTrip are those of the newest.
	delays               []time.Duration
	tolerance, roundTrip time.Duration
	previousDelay        time.Duration
	baseline             time.Duration
	// Of frameCount frames sent from fatesSince on, arrivedCount have arrived. Without an overflow usualArrivalRatio do.
	fatesSince                                  time.Duration
	frameCount, arrivedCount, usualArrivalRatio float64
	// undoShare is the share before the current queue, or zero without one. response is the state when the queue last changed.
	undoShare float64
	response  queueState
	// isIdle means that the station sends little but probes, so it has no traffic to reduce.
	isIdle bool
	// hasGuarantee means that the station holds a guaranteed decision, whose plan relies on the nominal capacity.
	hasGuarantee bool
	shape        queueShape
	burst        burstTest
}

// queueState is what a station observed while it was allowed share of its nominal capacity.
type queueState struct {
	delay               time.Duration
	arrivalRatio, share float64
}

// RecordDelay takes a round trip through the station's bottleneck, and by how much it exceeded the usual one.
// An excess up to tolerance is no sign of a queue.
func (s *Scheduler) RecordDelay(roundTrip, excess, tolerance time.Duration) {
	e := &s.estimator
	e.delays, e.tolerance, e.roundTrip = append(e.delays, excess), tolerance, roundTrip
}

// RecordFate takes in whether a frame that was sent at sentAt has passed the station's bottleneck.
func (s *Scheduler) RecordFate(sentAt time.Duration, isLost bool) {
	if isLost {
		s.lostAt = max(s.lostAt, sentAt)
	}
	e := &s.estimator
	if sentAt < e.fatesSince {
		return
	}
	e.frameCount++
	if !isLost {
		e.arrivedCount++
	}
}

// HasLostSince reports whether a frame that was sent to a member after sentAt is known to be lost.
func (s *Scheduler) HasLostSince(sentAt time.Duration) bool { return s.lostAt > sentAt }

// SetIdle sets whether the station carries no decision. Unless it sends messages, a delay then lowers no estimate.
func (s *Scheduler) SetIdle(hasNoDecision bool) {
	s.estimator.isIdle = hasNoDecision && s.messageShare < maxIdleMessageShare*s.estimator.share
}

// GetCapacityShare returns the share of the nominal capacity that the station takes to exist.
func (s *Scheduler) GetCapacityShare() float64 { return min(s.estimator.share, s.shareLimit) }

// SetShareLimit sets a share that is known without any queue, such as what is left on the tower of a backup link. It is above zero.
func (s *Scheduler) SetShareLimit(share float64) { s.nextShareLimit = share }

func (e *capacityEstimator) getQueue(now time.Duration) time.Duration {
	return min(max(e.previousDelay-max(e.baseline, e.burst.getClearedDelay(now)), 0), drainTime)
}

// update takes in that the station uses usedShare of its nominal capacity, which is bytesPerSecond.
func (e *capacityEstimator) update(now time.Duration, usedShare, bytesPerSecond float64) {
	if count := len(e.delays); count >= minDelaySamples {
		e.shape.addMeasurement(e.delays, e.tolerance)
		// A queue at the bottleneck delays every link, and a slow peer only its own.
		slices.Sort(e.delays)
		e.takeDelay(now, e.delays[count/4], e.delays[count-1-count/4]-e.delays[count/4], usedShare, bytesPerSecond)
		e.delays = e.delays[:0]
	}
	if e.share < 1 {
		// The share returns quickly to where the queue was seen, stays near it, and then grows ever faster.
		plateau := max(e.queuedShare, e.decreasedShare)
		recovery := float64(now-e.decreasedAt)/float64(capacityRecoveryTime) - math.Cbrt(plateau-e.decreasedShare)
		e.share = min(plateau+recovery*recovery*recovery, 1)
	}
}

// takeDelay takes the lower quartile of some round trips' excess, and their interquartile range.
func (e *capacityEstimator) takeDelay(now, delay, spread time.Duration, usedShare, bytesPerSecond float64) {
	previousDelay := e.previousDelay
	e.previousDelay, e.baseline = delay, min(e.baseline, max(delay+spread+e.tolerance/4, 0))
	queue := delay - e.baseline
	switch {
	case queue <= e.tolerance/2 || e.share == 1 && queue <= e.tolerance:
		e.undoShare, e.frameCount, e.arrivedCount = 0, 0, 0
	case e.isIdle:
		// Jitter would pass for a queue that responds, and no link's history is kept during congestion.
	case usedShare > saturatedShare:
		// The nominal rate explains the queue, so the capacity is not in doubt.
	case e.share == 1 && previousDelay-e.baseline <= e.tolerance:
		// One measurement may be a burst, or a pause of the process.
	case e.share == 1 && e.hasGuarantee && e.mayBeJitter(now, queue):
		// Jitter that keeps the order of frames is no queue, and a lower rate would break a promise that still holds.
	case now < e.holdUntil || delay < previousDelay-e.tolerance:
		e.decreasedShare, e.decreasedAt = e.share, now
	case queue.Seconds()*bytesPerSecond <= minQueuedFrames*FrameBytes:
		// By Little's law that product is the station's own bytes in the queue.
	case e.burst.defersDecrease(now, delay, usedShare) && !e.hasOverflowed():
		e.burst.request(now, delay, usedShare, bytesPerSecond)
	default:
		e.burst.request(now, delay, usedShare, bytesPerSecond)
		e.reactToQueue(now, queueState{delay, e.arrivedCount / max(e.frameCount, 1), min(e.share, usedShare)}, spread, usedShare)
	}
}

// mayBeJitter is false if anything shows that the delay is a queue, or one was found within congestionMemory.
func (e *capacityEstimator) mayBeJitter(now, queue time.Duration) bool {
	return queue < maxJitterDelay && !e.hasOverflowed() && !e.shape.isQueue() && (e.decreasedAt == 0 || now-e.decreasedAt > congestionMemory)
}

// hasOverflowed reports whether more frames were lost since the queue began than the usual loss explains.
func (e *capacityEstimator) hasOverflowed() bool {
	return e.frameCount-e.arrivedCount > overflowLossRatio*(1-e.usualArrivalRatio)*e.frameCount+minOverflowCount
}

func (e *capacityEstimator) reactToQueue(now time.Duration, state queueState, spread time.Duration, usedShare float64) {
	// An arrivalRatio of zero usually means that no fate was known, so a rise from it is no response.
	hasResponded := (state.delay-e.response.delay).Abs() > max(e.tolerance, spread) ||
		e.response.arrivalRatio > 0 && state.arrivalRatio > overflowRatio*e.response.arrivalRatio
	testFactor := responseTestFactor
	if overflowRatio*state.arrivalRatio < e.usualArrivalRatio {
		testFactor = overflowTestFactor
	}
	switch {
	case e.undoShare == 0:
		e.undoShare, e.response = e.share, state
	case hasResponded:
		e.response = state
	case state.share <= testFactor*e.response.share:
		e.baseline, e.share, e.decreasedShare, e.undoShare = state.delay+spread, e.undoShare, e.undoShare, 0
		return
	}
	// The decrease starts from the traffic and not from the limit, which traffic that ignores it would drive to zero.
	e.share = min(e.share, usedShare*max(float64(drainTime)/float64(drainTime+state.delay-e.baseline), minDecreaseFactor))
	e.queuedShare, e.decreasedShare, e.decreasedAt, e.holdUntil = state.share, e.share, now, now+e.roundTrip+2*minControlPeriod
	e.fatesSince, e.frameCount, e.arrivedCount = now, 0, 0
}

// ResetCapacityShare forgets the queues so far, because the traffic has moved to another bottleneck.
func (s *Scheduler) ResetCapacityShare() { s.estimator.share, s.estimator.undoShare = 1, 0 }
