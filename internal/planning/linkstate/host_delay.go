package linkstate

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
)

// hostDelayEstimator is the mean time for which the round trips of a station's links wait for a processor at either end.
// It is kept out of the links' statistics, where it would start probes, and outlast the load that caused it.
type hostDelayEstimator struct {
	mean       time.Duration
	sampleRate clock.Rate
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
	if e.mean > maxUsualHostDelay {
		e.busyUntil = now + busyHostMemory
	}
}

// wasBusy returns wire.Advert.WasHostBusy.
func (e *hostDelayEstimator) wasBusy(now time.Duration) bool { return now < e.busyUntil }

// getUsualPart returns the part of the mean that counts as delay of the links, since an idle host may have it too.
func (e *hostDelayEstimator) getUsualPart() time.Duration { return min(e.mean, maxUsualHostDelay) }

// getExcess returns the rest of the mean.
func (e *hostDelayEstimator) getExcess() time.Duration { return e.mean - e.getUsualPart() }
