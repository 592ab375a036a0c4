package control

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/latency"
)

// stationTimes holds what the controller has measured of its station. A decision's times are on the station's wall clock, and this
// machine's may differ. It is safe for concurrent use.
type stationTimes struct {
	// roundTrips are those of the station's API.
	roundTrips latency.Window
	clock      atomic.Pointer[clockSample]
	// disconnectedAt is when the event stream last failed.
	disconnectedAt atomic.Pointer[time.Time]
}

// clockSample is the station's clock at a time of this process.
type clockSample struct {
	reading client.ClockReading
	readAt  time.Time
}

func (t *stationTimes) recordReading(reading client.ClockReading) {
	t.clock.Store(&clockSample{reading, time.Now()})
}

// estimateReading errs early. It returns zero until the station has answered.
func (t *stationTimes) estimateReading() (reading client.ClockReading) {
	if sample := t.clock.Load(); sample != nil {
		age := time.Since(sample.readAt)
		reading = sample.reading
		reading.Time, reading.Uptime = reading.Time.Add(age), reading.Uptime+client.Duration(age)
	}
	return reading
}

func (t *stationTimes) estimateNow() time.Time { return t.estimateReading().Time }

func (t *stationTimes) getRoundTrip() time.Duration {
	roundTrip, _ := t.roundTrips.GetStatistics()
	return roundTrip
}

// isCommitNear reports whether the next regular check, which follows two requests, could be too late to cancel.
func (t *stationTimes) isCommitNear(timeToCommit time.Duration) bool {
	return timeToCommit < 2*(superviseInterval+t.getRoundTrip())
}

// checkBeforeCommit runs check at the last time at which a cancellation still precedes commitAt. Its error ends the returned context,
// and the end of that context drops the check.
func (t *stationTimes) checkBeforeCommit(ctx context.Context, commitAt time.Time, check func(context.Context) error) (context.Context, context.CancelCauseFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(time.Until(commitAt)-cancellationMargin-t.getRoundTrip(), func() {
		if err := check(ctx); err != nil {
			cancel(err)
		}
	})
	context.AfterFunc(ctx, func() { timer.Stop() })
	return ctx, cancel
}

func (t *stationTimes) hasDisconnectedSince(since time.Time) bool {
	disconnectedAt := t.disconnectedAt.Load()
	return disconnectedAt != nil && !disconnectedAt.Before(since)
}

func (t *stationTimes) mayHaveReconnected() bool {
	return t.hasDisconnectedSince(time.Now().Add(-superviseInterval))
}
