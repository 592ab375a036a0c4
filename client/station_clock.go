package client

import (
	"context"
	"net/http"
	"time"
)

// slewDivisor allows for a monotonic clock that is slow by 1/10, the most by which a time daemon can slew it on Linux.
const slewDivisor = 10

// ClockReading is one reading of a station's clocks.
type ClockReading struct {
	Process string    `json:"process" doc:"Identifies the station's process. Only uptimes of one process can be compared."`
	Uptime  Duration  `json:"uptime" format:"duration" doc:"Monotonic time since the start of the process."`
	Time    time.Time `json:"time" doc:"The wall clock, to which the times of a decision refer."`
}

var clockCall = call{method: http.MethodGet, path: "/v1/clock", operation: "clock"}

// ReadClock reads the station's clocks.
func (c *Client) ReadClock(ctx context.Context) (ClockReading, error) {
	return fetch[ClockReading](ctx, c, clockCall)
}

// WasLate reports whether actedAt, a result of time.Now, was after the window of execute by the station's clock. Call it
// right after switching. It detects a pause of this machine since Stream.Next, which this machine's own clocks cannot show.
func (c *Client) WasLate(ctx context.Context, execute Event, actedAt time.Time) (bool, error) {
	reading, _, err := c.readClockHedged(ctx)
	if err != nil {
		return false, err
	}
	remaining, isComparable := execute.getRemainingWindow(reading)
	if !isComparable {
		remaining = execute.Decision.ExecuteNotAfter.Sub(reading.Time)
	}
	return remaining < -time.Since(actedAt), nil
}

// getRemainingWindow returns what was left of an execute's window at reading.
func (e *Event) getRemainingWindow(reading ClockReading) (remaining time.Duration, isComparable bool) {
	if e.SentAt == nil || e.SentAt.Process != reading.Process || reading.Uptime < e.SentAt.Uptime {
		return 0, false
	}
	return time.Duration(e.SentAt.Uptime + e.ValidFor - reading.Uptime), true
}

// clockProbe is a ClockReading that the station took between two times of this process.
type clockProbe struct {
	reading                 ClockReading
	requestedAt, answeredAt time.Time
}

// maxProbeAge lets a burst of executes share one request.
const maxProbeAge = 20 * time.Millisecond

// confirmWindow returns the end of the window of execute on this process's clock, or zero if the station does not confirm it.
// This machine may have been paused, with its clocks, while the event waited in a buffer. Only a reading that the station
// took after sending the event can rule that out.
func (s *Stream) confirmWindow(execute *Event) time.Time {
	ctx, cancel := context.WithDeadline(s.ctx, execute.ExpiresAt)
	defer cancel()
	_, isUsable := execute.getRemainingWindow(s.probe.reading)
	for isUsable = isUsable && time.Since(s.probe.answeredAt) < maxProbeAge; !isUsable; {
		if reading, requestedAt, err := s.client.readClockHedged(ctx); err == nil {
			s.probe, isUsable = clockProbe{reading, requestedAt, time.Now()}, true
		} else if sleep(ctx, firstRetryDelay) != nil {
			return time.Time{}
		}
	}
	remaining, isComparable := execute.getRemainingWindow(s.probe.reading)
	if !isComparable {
		return time.Time{}
	}
	return s.probe.requestedAt.Add(remaining - remaining/slewDivisor)
}
