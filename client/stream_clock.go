package client

import (
	"slices"
	"time"
)

const (
	// driftDivisor allows the two monotonic clocks to differ in rate by 1/1,000: twice NTP's limit of slewing.
	driftDivisor = 1000
	// streamClockMemory is the station time for which a message is evidence. It covers the last 2 s before an
	// execution, in which a station cannot detect its own pause. The station itself corrects for an earlier one.
	streamClockMemory = 2 * time.Second
	// streamClockResolution bounds the number of samples.
	streamClockResolution = 100 * time.Millisecond
)

// streamClock maps the station's time since the start of a stream to this process's monotonic clock.
// It shows how long an execute has waited in buffers, without reading either wall clock.
type streamClock struct {
	// The stream started between requestedAt and connectedAt.
	requestedAt, connectedAt time.Time
	// start is the station's clock at the start of the stream.
	start ClockReading
	// samples holds those of the last streamClockMemory and one more, oldest first.
	samples []streamSample
}

// streamSample says that, as of the station's time elapsed, the stream seemed to have started by latestStart.
type streamSample struct {
	elapsed     time.Duration
	latestStart time.Time
}

func newStreamClock(requestedAt, connectedAt time.Time) streamClock {
	return streamClock{requestedAt: requestedAt, connectedAt: connectedAt, samples: []streamSample{{0, connectedAt}}}
}

// inheritSamples keeps the recent samples of the previous connection to the same process. A pause of the station
// can end a connection, and only those samples show the pause.
func (c *streamClock) inheritSamples(previous streamClock, start ClockReading) {
	c.start = start
	var inherited []streamSample
	shift := time.Duration(start.Uptime - previous.start.Uptime)
	for _, sample := range previous.samples {
		if start.Process == previous.start.Process && sample.elapsed > shift-streamClockMemory-HeartbeatInterval {
			inherited = append(inherited, streamSample{sample.elapsed - shift, sample.latestStart.Add(shift)})
		}
	}
	c.samples = append(inherited, c.samples...)
}

// recordMessage takes a message that the station sent at elapsed, and returns the local time of sending.
// isConfirmable means that a reading of the station's clock will check the message's age too.
func (c *streamClock) recordMessage(elapsed time.Duration, receivedAt time.Time, isConfirmable bool) (sentAt time.Time) {
	for len(c.samples) > 1 && c.samples[1].elapsed <= elapsed-streamClockMemory {
		c.samples = slices.Delete(c.samples, 0, 1)
	}
	startedAt := receivedAt.Add(-elapsed)
	if elapsed >= c.samples[len(c.samples)-1].elapsed+streamClockResolution {
		c.samples = append(c.samples, streamSample{elapsed, startedAt})
	}
	// This process may have been paused while it connected, so connectedAt says nothing of such a message.
	if earliest := c.requestedAt.Add(elapsed); !isConfirmable && earliest.Before(c.connectedAt) {
		return earliest
	}
	for _, sample := range c.samples {
		if latestStart := sample.latestStart.Add((elapsed - sample.elapsed) / driftDivisor); latestStart.Before(startedAt) {
			startedAt = latestStart
		}
	}
	return startedAt.Add(elapsed)
}
