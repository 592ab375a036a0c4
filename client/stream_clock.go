package client

import "time"

// driftDivisor allows the two monotonic clocks to differ in rate by 1/1,000: twice NTP's limit of slewing.
const driftDivisor = 1000

// streamClock maps the station's time since the start of a stream to this process's monotonic clock.
// It shows how long an execute has waited in buffers, without reading either wall clock.
type streamClock struct {
	// The stream started between requestedAt and connectedAt.
	requestedAt, connectedAt time.Time
	// startedAt is the latest start that the messages so far allow, as of the station's time lastElapsed.
	startedAt   time.Time
	lastElapsed time.Duration
}

// recordMessage takes a message that the station sent at elapsed, and returns the local time of sending.
func (c *streamClock) recordMessage(elapsed time.Duration, receivedAt time.Time) (sentAt time.Time) {
	c.startedAt = c.startedAt.Add((elapsed - c.lastElapsed) / driftDivisor)
	c.lastElapsed = elapsed
	if latestStart := receivedAt.Add(-elapsed); latestStart.Before(c.startedAt) {
		c.startedAt = latestStart
	}
	// This process may have been paused while it connected, so connectedAt says nothing of such a message.
	if earliest := c.requestedAt.Add(elapsed); earliest.Before(c.connectedAt) {
		return earliest
	}
	return c.startedAt.Add(elapsed)
}
