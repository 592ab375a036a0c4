package link

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
)

const (
	// ColdDelayRatio is the assumed ratio of real to nominal delay before any measurement.
	ColdDelayRatio = 1.3
	// queueTarget is the queueing delay, on top of jitter, above which a link backs off.
	queueTarget = 12 * time.Millisecond
	// A delay that outlasts the reaction to it is a longer path and not a queue, so the base follows
	// the round trip with this time constant.
	baseTimeConstant = 4 * time.Second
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
	// stretch is the factor, from 1 to 2, by which queueing slows the link. Relays react further.
	stretch float64
	// sendTimes holds microseconds modulo 2^32, indexed by counter.
	sendTimes [sendTimeCount]uint32
}

func newPathEstimate(nominal time.Duration) pathEstimate {
	roundTrip := clock.Scale(nominal, ColdDelayRatio)
	return pathEstimate{nominal: nominal, roundTrip: roundTrip, deviation: roundTrip / 8, base: roundTrip, stretch: 1}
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
func (p *pathEstimate) addSample(now, sentAt time.Duration, ackDelayMillis uint8) time.Duration {
	const warmupSamples = 8
	sample := max(now-sentAt-time.Duration(ackDelayMillis)*time.Millisecond, 0)
	p.sampleCount = min(p.sampleCount+1, warmupSamples+1)
	// One sample from a paused peer must not inflate the timeouts for long.
	difference := min(sample, 3*p.roundTrip+100*time.Millisecond) - p.roundTrip
	p.roundTrip += difference / time.Duration(p.sampleCount)
	p.deviation += (difference.Abs() - p.deviation) / 8
	elapsed := (now - p.sampledAt).Seconds()
	p.sampledAt = now
	if p.sampleCount <= warmupSamples {
		p.base = min(p.roundTrip, clock.Scale(p.nominal, 2*ColdDelayRatio)+queueTarget)
		return sample
	}
	p.base = min(p.roundTrip, p.base+clock.Scale(p.roundTrip-p.base, min(elapsed/baseTimeConstant.Seconds(), 1)))
	target := queueTarget + p.base/32
	p.stretch = 1 + min(float64(max(p.roundTrip-p.base-target, 0))/float64(p.base+target), 1)
	return sample
}

// stretchInterval slows a frame interval down for congestion.
func (p *pathEstimate) stretchInterval(interval time.Duration) time.Duration {
	return clock.Scale(interval, p.stretch)
}

// getReorderTime returns how much later than a frame another must be sent to rarely overtake it.
func (p *pathEstimate) getReorderTime() time.Duration { return 3*p.deviation + time.Millisecond }
