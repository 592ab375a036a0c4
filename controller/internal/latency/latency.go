// Package latency summarizes the recent durations of a repeated request.
package latency

import (
	"slices"
	"sync"
	"time"
)

// sampleCount lets the median follow a change within three samples, and ignore two outliers.
const sampleCount = 5

// Window holds the latest samples. The zero value is empty. It is safe for concurrent use.
type Window struct {
	mutex   sync.Mutex
	samples []time.Duration
}

// AddSample replaces the oldest sample of a full window.
func (w *Window) AddSample(sample time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.samples = append(w.samples[max(len(w.samples)+1-sampleCount, 0):], sample)
}

// ListSamples returns a copy of the samples, oldest first.
func (w *Window) ListSamples() []time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.samples)
}

// ReplaceSamples takes a result of ListSamples.
func (w *Window) ReplaceSamples(samples []time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.samples = slices.Clone(samples[max(len(samples)-sampleCount, 0):])
}

// GetStatistics returns zeros for an empty window.
func (w *Window) GetStatistics() (median, maximum time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	sorted := slices.Sorted(slices.Values(w.samples))
	if len(sorted) == 0 {
		return 0, 0
	}
	return sorted[(len(sorted)-1)/2], sorted[len(sorted)-1]
}

// GetMedian returns zero for an empty window.
func (w *Window) GetMedian() time.Duration {
	median, _ := w.GetStatistics()
	return median
}

// GetConfirmedLatest raises the median to the latest sample, as far as the previous sample or the median plus confirmedIncrease supports that.
func (w *Window) GetConfirmedLatest(confirmedIncrease time.Duration) time.Duration {
	median, _ := w.GetStatistics()
	samples := w.ListSamples()
	if len(samples) < 2 {
		return median
	}
	previous, latest := samples[len(samples)-2], samples[len(samples)-1]
	return max(median, min(latest, max(previous, median+confirmedIncrease)))
}

// EndsWithOutlier reports whether the latest sample exceeds estimate by a quarter plus outlierMargin. Only another can show whether that lasts.
func (w *Window) EndsWithOutlier(estimate time.Duration) bool {
	const outlierMargin = 20 * time.Millisecond
	samples := w.ListSamples()
	return len(samples) > 0 && samples[len(samples)-1] > estimate+estimate/4+outlierMargin
}
