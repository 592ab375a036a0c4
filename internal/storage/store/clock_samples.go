package store

import (
	"slices"
	"sort"
	"sync/atomic"
	"time"
)

// IDs sort by creation time, which is not the order of writing once the clock has been set back. Samples of the wall clock
// against the uptime give each record the latest time that the clock had shown before it: decision.Record.MaxWallTime.

const (
	clockSamplesName = "CLOCK"
	// clockSampleInterval is below the margin by which a centre's position trails the station's clock.
	clockSampleInterval = time.Hour
	// maxClockSamples covers 100 days of uptime.
	maxClockSamples = 2400
	// maxClockSampleLead leaves out the samples of a clock that was far ahead, which would mark every later record.
	maxClockSampleLead = 2 * clockSampleInterval
)

// clockSample is in whole seconds.
type clockSample struct {
	Uptime   int64 `json:"uptime"`
	UnixTime int64 `json:"time"`
}

// clockHistory has one writer, and any number of readers.
type clockHistory struct {
	files *sideFiles
	// samples is oldest first.
	samples   atomic.Pointer[[]clockSample]
	isUnsaved bool
}

// load takes a missing or damaged file for an empty one, since it holds no decision.
func (h *clockHistory) load(uptime time.Duration) {
	var samples []clockSample
	if h.files.readJSON(clockSamplesName, &samples) != nil {
		samples = nil
	}
	// A restart takes the uptime back to the last checkpoint.
	for index := range samples {
		samples[index].Uptime = min(samples[index].Uptime, int64(uptime/time.Second))
	}
	h.samples.Store(&samples)
}

// addSample adds one if the wall clock is clockSampleInterval away from the last one, in either direction.
func (h *clockHistory) addSample(now time.Time, uptime time.Duration) {
	samples := *h.samples.Load()
	if len(samples) == 0 || now.Sub(time.Unix(samples[len(samples)-1].UnixTime, 0)).Abs() >= clockSampleInterval {
		samples = slices.Concat(samples[max(0, len(samples)+1-maxClockSamples):], []clockSample{{int64(uptime / time.Second), now.Unix()}})
		h.samples.Store(&samples)
		h.isUnsaved = true
	}
	if h.isUnsaved {
		h.isUnsaved = h.files.writeJSON(clockSamplesName, samples) != nil
	}
}

// buildIndex returns a function that gives the latest sampled time up to an uptime, or zero.
func (h *clockHistory) buildIndex(now time.Time) func(uptime time.Duration) time.Time {
	limit := now.Add(maxClockSampleLead).Unix()
	var peaks []clockSample
	for _, sample := range *h.samples.Load() {
		if sample.UnixTime <= limit && (len(peaks) == 0 || sample.UnixTime > peaks[len(peaks)-1].UnixTime) {
			peaks = append(peaks, sample)
		}
	}
	return func(uptime time.Duration) time.Time {
		count := sort.Search(len(peaks), func(index int) bool { return peaks[index].Uptime > int64(uptime/time.Second) })
		if count == 0 {
			return time.Time{}
		}
		return time.Unix(peaks[count-1].UnixTime, 0).UTC()
	}
}
