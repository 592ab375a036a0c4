package link

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
)

const (
	// ColdDelayRatio is the assumed ratio of real to nominal delay before any measurement.
	ColdDelayRatio = 1.3
	// queueTarget is the queueing delay, on top of jitter, above which a link backs off.
	queueTarget = 20 * time.Millisecond
	maxBackoff  = 8
	// The backoff changes by at most these fractions of itself per second.
	backoffGrowth = 1.0
	backoffDecay  = 0.15
	// sendTimeCount frames are remembered for round-trip samples.
	sendTimeCount = 128
)

// pathEstimate tracks a link's round trip and derives congestion from queueing delay alone: on
// these links loss is mostly random, and slowing down for it would only miss deadlines.
type pathEstimate struct {
	nominal              time.Duration
	roundTrip, deviation time.Duration
	// base is the smoothed round trip without queueing.
	base        time.Duration
	sampleCount int
	sampledAt   time.Duration
	// backoff is the slow, integral part of the control; stretch adds the proportional part.
	backoff, stretch float64
	// sendTimes holds microseconds modulo 2^32, indexed by counter.
	sendTimes [sendTimeCount]uint32
}

func newPathEstimate(nominal time.Duration) pathEstimate {
	roundTrip := clock.Scale(nominal, ColdDelayRatio)
	return pathEstimate{nominal: nominal, roundTrip: roundTrip, deviation: roundTrip / 8, base: roundTrip, backoff: 1, stretch: 1}
}

func (p *pathEstimate) recordSendTime(now time.Duration, counter uint64) {
	p.sendTimes[counter%sendTimeCount] = uint32(now.Microseconds())
}

// findSendTime returns when counter, which is age frames old, was sent.
func (p *pathEstimate) findSendTime(now time.Duration, counter, age uint64) (sentAt time.Duration, found bool) {
	elapsed := uint32(now.Microseconds()) - p.sendTimes[counter%sendTimeCount]
	return now - time.Duration(elapsed)*time.Microsecond, age < sendTimeCount
}

// addSample takes one acknowledgement and returns its round trip.
func (p *pathEstimate) addSample(now, sentAt time.Duration, ackDelayMillis uint8, usage *usageMeter) time.Duration {
	const warmupSamples = 8
	sample := max(now-sentAt-time.Duration(ackDelayMillis)*time.Millisecond, 0)
	p.sampleCount = min(p.sampleCount+1, warmupSamples+1)
	// One sample from a paused peer must not inflate the timeouts for long.
	difference := min(sample, 3*p.roundTrip+100*time.Millisecond) - p.roundTrip
	p.roundTrip += difference / time.Duration(p.sampleCount)
	p.deviation += (difference.Abs() - p.deviation) / 8
	elapsed := min(now-p.sampledAt, p.roundTrip).Seconds()
	p.sampledAt = now
	if p.sampleCount <= warmupSamples {
		p.base = min(p.roundTrip, clock.Scale(p.nominal, 2*ColdDelayRatio)+queueTarget)
		return sample
	}
	// The base creeps up so that it follows a longer route, and forgets a lucky minimum.
	p.base = min(p.roundTrip, p.base+clock.Scale(p.roundTrip-p.base, elapsed/30))
	target := queueTarget + p.base/16
	excess := p.roundTrip - p.base - target
	growth := min(max(float64(excess)/float64(4*target), -backoffDecay), backoffGrowth)
	p.backoff = max(p.backoff*math.Exp(growth*elapsed), 1)
	if p.backoff > maxBackoff {
		// A delay that a far lower rate did not reduce is a longer path, not a queue.
		p.base, p.backoff, excess = p.roundTrip, maxBackoff/2, 0
	}
	p.stretch = p.backoff * (1 + min(float64(max(excess, 0))/float64(p.base+target), 1))
	usage.addPathSample(float64(p.base)/float64(max(p.nominal, time.Millisecond)), p.backoff)
	return sample
}

// stretchInterval slows a frame interval down for congestion.
func (p *pathEstimate) stretchInterval(interval time.Duration) time.Duration {
	return clock.Scale(interval, p.stretch)
}

// getReorderTime returns how much later than a frame another must be sent to rarely overtake it.
func (p *pathEstimate) getReorderTime() time.Duration { return 3*p.deviation + time.Millisecond }
