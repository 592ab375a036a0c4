package linkstate

import (
	"math"
	"slices"
)

// delayHistory is a link's newest undisturbed samples, outliers included, in seconds. It shows a link that always
// differs from its class, and statistics that a fault has left behind.
type delayHistory struct {
	samples []float64
	// base is the lower quartile, or the lowest of the newest samples if that is higher.
	// upper is the highest sample but one, once there are enough to leave one out.
	lowest, base, median, upper float64
	// jitter is the upper quartile of the differences between consecutive samples, which a step does not move.
	jitter float64
	// The last lowCount samples were far below the earlier ones.
	lowCount int
	// reorderExcess is the constant delay that covers the jitter that overtaken frames have shown.
	reorderExcess float64
}

func (h *delayHistory) addSample(seconds float64) {
	h.keepNewest(historyLength - 1)
	h.samples = append(h.samples, seconds)
	h.updateStatistics()
}

func (h *delayHistory) keepNewest(count int) {
	h.samples = slices.Delete(h.samples, 0, max(len(h.samples)-count, 0))
}

func (h *delayHistory) updateStatistics() {
	var buffer [historyLength]float64
	sorted, count := append(buffer[:0], h.samples...), len(h.samples)
	slices.Sort(sorted)
	h.lowest, h.base, h.median, h.upper = sorted[0], sorted[count/4], sorted[count/2], sorted[count-1-min(2*count/historyLength, 1)]
	h.base = max(h.base, slices.Min(h.samples[max(count-staleSampleCount, 0):]))
	differences := append(buffer[:0], 0)
	for index := range count - 1 {
		differences = append(differences, math.Abs(h.samples[index+1]-h.samples[index]))
	}
	slices.Sort(differences)
	// A single spike causes two large differences.
	h.jitter = differences[max(count-1-max(count/4, 2), 0)]
}

// getBaseExcess returns by how much the link exceeds the mean of its class without a queue.
func (h *delayHistory) getBaseExcess(class moments, tolerance float64) float64 {
	if excess := h.base - class.mean; len(h.samples) >= minHistorySamples && excess > tolerance/2 {
		return excess
	}
	return 0
}

// getJitterExcess returns the constant delay that covers a link with more jitter than its class, or zero.
func (h *delayHistory) getJitterExcess(class moments) float64 {
	deviation := math.Sqrt(class.variance)
	if len(h.samples) < minHistorySamples || class.weight == 0 || h.jitter <= jitterDeviations*deviation+minSlowSync.Seconds() {
		return h.reorderExcess
	}
	// A single hop has half the mean of a round trip, but more than half of its deviation.
	return max(h.upper+h.jitter/2-class.mean-deviation, h.reorderExcess)
}

// getMedianExcess returns by how much a link exceeds the mean of its class, if most of its samples clearly do.
func (h *delayHistory) getMedianExcess(class moments) float64 {
	if len(h.samples) < historyLength/2 || class.weight == 0 || h.base <= class.mean+max(math.Sqrt(class.variance), minSlowSync.Seconds()) {
		return 0
	}
	return max(h.base, h.median) - class.mean
}

// reviewHistory takes any sample. After staleSampleCount low ones in a row it forgets everything before them.
// It requests probes for as long as more samples could soon change the estimates.
func (d *linkDelay) reviewHistory(seconds, tolerance, classDeviation float64, isUndisturbed bool) {
	h := &d.history
	if len(h.samples) >= minHistorySamples && seconds < h.lowest-2*h.jitter-tolerance {
		*h = delayHistory{samples: h.samples[:0]} // A constant delay has ended.
		d.probeCount = minHistorySamples
	}
	lowest, upper := min(h.lowest, seconds), max(h.upper, d.usual.mean+2*math.Sqrt(d.usual.variance))
	isLow := seconds <= lowest+(upper-lowest)/3 && upper-seconds > 2*tolerance
	switch {
	case isLow:
		d.probeCount = max(d.probeCount, 1)
	case isUndisturbed && len(h.samples) >= minHistorySamples && seconds > h.base+2*max(h.jitter, usualJitterDeviations*classDeviation)+tolerance/3:
		// By chance a history can show less jitter than its class has.
		h.lowCount, d.probeCount = 0, staleSampleCount
	default:
		h.lowCount = 0
	}
	if !isUndisturbed {
		return
	}
	if isLow {
		h.lowCount++
	}
	if h.lowCount == staleSampleCount {
		h.keepNewest(staleSampleCount - 1)
		h.lowCount, d.usual = 0, moments{}
		for _, sample := range h.samples {
			d.usual.addSample(sample)
		}
	}
	h.addSample(seconds)
}
