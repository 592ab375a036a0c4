package store

import (
	"encoding/json"
	"slices"
	"sort"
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

// loadClockSamples takes a missing or damaged file for an empty one, since it holds no decision.
func (s *Store) loadClockSamples() {
	var samples []clockSample
	if content, err := readFile(s.options.FS, s.options.getPath(clockSamplesName)); err != nil || json.Unmarshal(content, &samples) != nil {
		samples = nil
	}
	// A restart takes the uptime back to the last checkpoint.
	for index := range samples {
		samples[index].Uptime = min(samples[index].Uptime, int64(s.uptimeAtOpen/time.Second))
	}
	s.clockSamples.Store(&samples)
}

// sampleClock adds a sample if the wall clock is clockSampleInterval away from the last one, in either direction.
func (s *Store) sampleClock() {
	samples, now := *s.clockSamples.Load(), s.options.Now()
	if len(samples) == 0 || now.Sub(time.Unix(samples[len(samples)-1].UnixTime, 0)).Abs() >= clockSampleInterval {
		samples = slices.Concat(samples[max(0, len(samples)+1-maxClockSamples):], []clockSample{{int64(s.getUptime() / time.Second), now.Unix()}})
		s.clockSamples.Store(&samples)
		s.hasUnsavedClockSample = true
	}
	if s.hasUnsavedClockSample {
		// replaceFile has one temporary file.
		s.namesMutex.Lock()
		defer s.namesMutex.Unlock()
		content, err := json.Marshal(samples)
		s.hasUnsavedClockSample = err != nil || replaceFile(s.options.FS, s.options.getPath(clockSamplesName), content) != nil
	}
}

// indexClockSamples returns a function that gives the latest sampled time up to an uptime, or zero.
func (s *Store) indexClockSamples() func(uptime time.Duration) time.Time {
	limit := s.options.Now().Add(maxClockSampleLead).Unix()
	var peaks []clockSample
	for _, sample := range *s.clockSamples.Load() {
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
