package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
)

// A tower whose clocks are all behind confirms them itself, and dates a cancellation too early. A decision with another tower
// has no GO until they are corrected, so a member moves the cancellations that it holds forward by that correction.

const (
	// maxDatedCancellations bounds the memory of cancellationOrigins.
	maxDatedCancellations = 1 << 14
	// minClockCorrection exceeds the drift of a disciplined clock while a retry is under way.
	minClockCorrection = 100 * time.Millisecond
)

// cancellationOrigins has the wall time of the monotonic clock's zero when this process first saved each cancellation.
type cancellationOrigins struct {
	byKey map[cancellationKey]time.Time
	// keys is oldest first.
	keys []cancellationKey
}

type cancellationKey struct {
	decision  decision.ID
	unixMilli int64
}

func (o *cancellationOrigins) addRecord(now clock.Now, record *decision.Record) {
	for _, held := range record.Cancellations {
		key := cancellationKey{record.Spec.ID, held.At.UnixMilli()}
		if _, isDated := o.byKey[key]; isDated {
			continue
		}
		if o.byKey == nil {
			o.byKey = map[cancellationKey]time.Time{}
		}
		if o.byKey[key], o.keys = now.Wall.Add(-now.Mono), append(o.keys, key); len(o.keys) > maxDatedCancellations {
			delete(o.byKey, o.keys[0])
			o.keys = o.keys[1:]
		}
	}
}

// findRedatedCancellation returns the one of attempts with a cancellation that precedes the request for retry only by the clock from before a correction, or nil.
func (e *Engine) findRedatedCancellation(now clock.Now, retry *decision.Spec, attempts []*decision.Record) *decision.Record {
	requestedAt, origin := retry.RequestedRetry.CreatedAt(), e.correctClock(now).Wall.Add(-now.Mono)
	for _, attempt := range attempts {
		for _, held := range attempt.Cancellations {
			earlierOrigin, isDated := e.cancellationOrigins.byKey[cancellationKey{attempt.Spec.ID, held.At.UnixMilli()}]
			correction := origin.Sub(earlierOrigin)
			isRedated := isDated && correction >= minClockCorrection && !held.At.After(requestedAt) && held.At.Add(correction).After(requestedAt)
			if isRedated && !attempt.Spec.Test {
				return attempt
			}
		}
	}
	return nil
}
