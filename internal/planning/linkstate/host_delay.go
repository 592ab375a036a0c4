package linkstate

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

const (
	// A host's load takes about hostTrendWindow, the length of a decision, to follow a step in the rate of requests.
	hostTrendWindow = 5 * time.Second
	// A rise of the mean by over minHostDelayRise in that time predicts levels that take twice as long if it is
	// hostDoublingRise more, and at most maxHostGrowth longer.
	minHostDelayRise, hostDoublingRise = 500 * time.Microsecond, 4 * time.Millisecond
	maxHostGrowth                      = 0.75
)

// recordHostDelay takes in the part of a round trip that has waited for processors.
func (m *delayMeter) recordHostDelay(now, delay time.Duration) {
	m.hostDelay.addSample(now, delay)
	m.config.Scheduler.SetHostDelay(m.hostDelay.mean)
	m.conditions.HostGrowth = m.hostDelay.getGrowth()
}

// hostDelayEstimator is the mean time for which the round trips of a station's links wait for a processor at either end.
// It is kept out of the links' statistics, where it would start probes, and outlast the load that caused it.
type hostDelayEstimator struct {
	mean       time.Duration
	sampleRate clock.Rate
	// earlierMean follows mean within hostTrendWindow, as of sampledAt.
	earlierMean, sampledAt time.Duration
	// busyUntil is busyHostMemory after the last sample that left the mean above maxUsualHostDelay.
	busyUntil time.Duration
}

func (e *hostDelayEstimator) addSample(now, delay time.Duration) {
	// A stall says little about the next round trip.
	delay = min(delay, maxHostDelayRatio*e.mean+minQueueDelay)
	e.sampleRate.Window = hostDelayWindow
	e.sampleRate.Add(now, 1)
	weight := e.sampleRate.Get(now) * hostDelayWindow.Seconds()
	if delay > e.mean {
		weight = max(weight, minHostDelayRiseCount)
	}
	e.mean += clock.Scale(delay-e.mean, 1/max(weight, 1))
	e.earlierMean += clock.Scale(e.mean-e.earlierMean, min(float64(now-e.sampledAt)/float64(hostTrendWindow), 1))
	if e.sampledAt = now; e.mean > maxUsualHostDelay {
		e.busyUntil = now + busyHostMemory
	}
}

// getGrowth returns prediction.Conditions.HostGrowth.
func (e *hostDelayEstimator) getGrowth() float64 {
	return min(max(float64(e.mean-e.earlierMean-minHostDelayRise)/float64(hostDoublingRise), 0), maxHostGrowth)
}

// wasBusy returns wire.Advert.WasHostBusy.
func (e *hostDelayEstimator) wasBusy(now time.Duration) bool { return now < e.busyUntil }

// getUsualPart returns the part of the mean that counts as delay of the links, since an idle host may have it too.
func (e *hostDelayEstimator) getUsualPart() time.Duration { return min(e.mean, maxUsualHostDelay) }

// getExcess returns the rest of the mean.
func (e *hostDelayEstimator) getExcess() time.Duration { return e.mean - e.getUsualPart() }
