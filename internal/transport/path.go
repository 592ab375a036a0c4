package transport

import (
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
)

// Delay describes the part of a link's round trip that its nominal delays and rates do not explain.
type Delay struct {
	// Mean and Variance are in seconds and square seconds.
	Mean, Variance float64
	SampleCount    int
}

func (d *Delay) addSample(seconds float64) {
	d.SampleCount = min(d.SampleCount+1, delayMemory)
	difference := seconds - d.Mean
	d.Mean += difference / float64(d.SampleCount)
	if d.SampleCount > 1 {
		d.Variance += (difference*(seconds-d.Mean) - d.Variance) / float64(d.SampleCount-1)
	}
}

// sentFrame is what a link remembers of a frame until its fate is known.
type sentFrame struct {
	sentAt    time.Duration
	wireBytes uint16
	isQuiet   bool
	hasClock  bool
}

// path estimates a link's round trip.
type path struct {
	// roundTrip and deviation follow every sample, for timeouts.
	roundTrip, deviation time.Duration
	sampleCount          int
	sampledAt            time.Duration
	// excess is the smoothed round trip less its nominal value, and baseline the same without queues.
	excess, baseline time.Duration
	// delay has only the samples of frames that were sent alone. Of frames sent close together the
	// fastest is acknowledged, which would hide the jitter.
	delay Delay
}

func newPath(nominal time.Duration) path {
	return path{roundTrip: nominal + nominal/2, deviation: nominal / 4}
}

// addSample takes a round trip and its nominal value, and reports whether it met a queue.
// isQueueOwn says whether the station could be the cause of one.
func (p *path) addSample(now, roundTrip, nominal time.Duration, isQueueOwn bool) (hasQueued bool) {
	const warmupSamples = 8
	// One sample from a paused peer must not inflate the timeouts for long.
	roundTrip = min(roundTrip, 4*p.roundTrip+100*time.Millisecond+nominal)
	p.sampleCount = min(p.sampleCount+1, warmupSamples)
	difference := roundTrip - p.roundTrip
	p.roundTrip += difference / time.Duration(p.sampleCount)
	p.deviation += (difference.Abs() - p.deviation) / time.Duration(max(p.sampleCount, warmupSamples/2))
	p.excess += (roundTrip - nominal - p.excess) / time.Duration(p.sampleCount)
	elapsed := now - p.sampledAt
	p.sampledAt = now
	hasQueued = roundTrip-nominal > p.baseline+max(minQueueDelay, p.baseline)
	if p.sampleCount < warmupSamples || !isQueueOwn || p.excess < p.baseline {
		p.baseline += clock.Scale(p.excess-p.baseline, max(min(float64(elapsed)/float64(baselineTime), 1), 1/float64(p.sampleCount*p.sampleCount)))
	}
	return hasQueued && p.sampleCount == warmupSamples
}

// getAckWait returns how long an acknowledgement waits for a frame to travel in.
func (p *path) getAckWait() time.Duration { return p.roundTrip / ackWaitDivisor }

// getTimeout returns the time from a frame to its acknowledgement, if that is not held back.
func (p *path) getTimeout() time.Duration {
	return p.roundTrip + p.getAckWait() + p.getReorderTime() + minSpacing
}

// getReorderTime returns how much later than a frame another must be sent to rarely overtake it.
func (p *path) getReorderTime() time.Duration { return 4*p.deviation + time.Millisecond }

// GetDelay returns what the link has measured of its delay.
func (l *Link) GetDelay() Delay {
	delay := l.path.delay
	// On a link that is always busy only the baseline shows that the path has become longer.
	delay.Mean = math.Max(delay.Mean, l.path.baseline.Seconds()-math.Sqrt(delay.Variance))
	return delay
}
