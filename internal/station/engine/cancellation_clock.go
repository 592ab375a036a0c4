package engine

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// A tower whose clocks are all behind confirms them itself, and dates a cancellation too early. A decision with another tower
// has no GO until they are corrected, so a member moves the cancellations that it holds forward by that correction.

// minClockCorrection exceeds the drift of a disciplined clock while a retry is under way.
const minClockCorrection = 100 * time.Millisecond

func (e *Engine) getClockReading(now clock.Now) decision.ClockReading {
	return e.reconciler.GetClockReading(e.correctClock(now))
}

// findRedatedCancellation returns the one of attempts with a cancellation that precedes the request for retry only by the clock from before a correction, or nil.
func (e *Engine) findRedatedCancellation(now clock.Now, retry *decision.Spec, attempts []*decision.Record) *decision.Record {
	requestedAt, corrected := retry.RequestedRetry.CreatedAt(), e.correctClock(now)
	return findEarlierCancellation(requestedAt, attempts, func(held decision.HeldCancellation) bool {
		correction := held.LearnedAt.Mono - corrected.ToMono(held.LearnedAt.Wall)
		// A time that is ahead of LearnedAt is from a clock that did not have the whole error.
		at := slices.MinFunc([]time.Time{held.At, held.LearnedAt.Wall}, time.Time.Compare)
		return held.LearnedAt.ClockID == e.clockID && correction >= minClockCorrection && at.Add(correction).After(requestedAt)
	})
}

// findUndatedCancellation returns the one of attempts with a cancellation from an earlier boot that may be later than the caller's
// request behind the automatic retry, or nil. The correction since then is unknown, so only the start of this process bounds
// its time. The station withdraws from a caller's own retry from before that start in any case.
func (e *Engine) findUndatedCancellation(now clock.Now, retry *decision.Spec, attempts []*decision.Record) *decision.Record {
	requestedAt := retry.RequestedRetry.CreatedAt()
	if !retry.IsAutomaticRetry() || e.toMono(now, requestedAt) >= e.startedAt || !e.hasMemberInOtherTower(retry, attempts) {
		return nil
	}
	return findEarlierCancellation(requestedAt, attempts, func(held decision.HeldCancellation) bool { return held.LearnedAt.ClockID != e.clockID })
}

// hasMemberInOtherTower is false if the request and the cancellations of an action have the error of this station's clock alike.
func (e *Engine) hasMemberInOtherTower(retry *decision.Spec, attempts []*decision.Record) bool {
	members := append(slices.Clone(retry.Members), retry.ID.Initiator())
	for _, attempt := range attempts {
		members = append(members, attempt.Spec.Members...)
		for _, registered := range attempt.Retries {
			members = append(members, registered.Members...)
		}
	}
	return slices.ContainsFunc(members, e.isInOtherTower)
}

// findEarlierCancellation returns the one of attempts with a cancellation that is not dated after requestedAt and isSelected, or nil.
func findEarlierCancellation(requestedAt time.Time, attempts []*decision.Record, isSelected func(decision.HeldCancellation) bool) *decision.Record {
	for _, attempt := range attempts {
		for _, held := range attempt.ListCancellations() {
			if !attempt.Spec.Test && !held.At.After(requestedAt) && isSelected(held) {
				return attempt
			}
		}
	}
	return nil
}
