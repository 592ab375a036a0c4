package recovery

import (
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// IssueCancellation returns the identity of a cancellation that a caller requests at this station.
func (r *Reconciler) IssueCancellation(now clock.Now) decision.Cancellation {
	return decision.Cancellation{Origin: r.config.Self, At: r.cancellationClock.IssueTime(now.Wall)}
}

// EarlyCancellationError is a decision.ErrPending that asks for the cancellation again, as Replacement. A member moves a
// cancellation only by a correction of its own clock, so with the first time it could pass a retry from before the call.
type EarlyCancellationError struct{ Replacement decision.Cancellation }

func (e *EarlyCancellationError) Error() string {
	return "the time of the cancellation is over max_clock_error behind a member's clock"
}

func (e *EarlyCancellationError) Unwrap() error { return decision.ErrPending }

// isCancellationEarly reports whether cancelledAt is set, and over MaxClockError before memberTime.
func (r *Reconciler) isCancellationEarly(cancelledAt, memberTime time.Time) bool {
	return !cancelledAt.IsZero() && memberTime.Sub(cancelledAt) > r.config.MaxClockError
}

// GetClockReading returns now as a record holds it.
func (r *Reconciler) GetClockReading(now clock.Now) decision.ClockReading {
	return decision.ClockReading{Wall: now.Wall, Mono: now.Mono, ClockID: r.config.ClockID}
}

// learnCancellation saves a cancellation of spec that the member from reports, unless its time is zero, so that it stops a retry that
// reaches this member after its answer. It returns decision.ErrPending during the write, and false if none is possible
// now. A member without a record of spec marks the oldest attempt that it holds.
func (r *Reconciler) learnCancellation(now clock.Now, from fleet.StationID, spec *decision.Spec, cancellation decision.Cancellation) (isSaved bool, err error) {
	if cancellation.At.IsZero() {
		return true, nil
	}
	records, err := r.ListActionRecords(spec.ListTags(), []decision.ID{spec.ID, spec.RetryOf})
	if err != nil {
		return false, err
	}
	if len(records) == 0 {
		return false, r.addCancelledRecord(now, from, spec, cancellation)
	}
	id := records[max(slices.IndexFunc(records, func(record *decision.Record) bool { return record.Spec.ID == spec.ID }), 0)].Spec.ID
	if r.host.IsLive(id) {
		if !r.host.LearnLiveCancellation(id, cancellation) {
			return false, decision.ErrPending
		}
		return true, nil
	}
	e, err := r.findEntry(now, id)
	switch {
	case e == nil:
		return false, err
	case e.saved != nil && !new(*e.saved).AddCancellation(r.GetClockReading(now), cancellation):
		return true, nil
	case !r.retainEvidence(now, e):
		return false, nil
	case e.latest.AddCancellation(r.GetClockReading(now), cancellation):
		e.isDirty = true
	}
	if e.latest.Group != protocol.GroupAllNoGo {
		return false, nil // The entry's timer chooses the time of the write, which could reveal a threshold.
	}
	r.queueWrite(e)
	return false, decision.ErrPending
}

// LearnCentreCancellation saves a centre's cancellation of spec, a retry that leaves this station out. It must be repeated until isSaved.
func (r *Reconciler) LearnCentreCancellation(now clock.Now, spec *decision.Spec, cancellation decision.Cancellation) (isSaved bool, err error) {
	return r.learnCancellation(now, spec.ID.Initiator(), spec, cancellation)
}

// addCancelledRecord closes a decision whose proposal has not arrived, or else fetches the missed attempt.
func (r *Reconciler) addCancelledRecord(now clock.Now, from fleet.StationID, spec *decision.Spec, cancellation decision.Cancellation) error {
	switch {
	case r.host.CanJoin(spec):
		record := decision.Record{Spec: *spec, Reason: decision.ReasonCancelled, HeldUpBy: getMember(spec, from)}
		record.AddCancellation(r.GetClockReading(now), cancellation)
		if r.addEndedRecord(now, record) == nil {
			return decision.ErrPending
		}
	case getMember(spec, r.config.Self) != 0:
		r.FetchRecord(now, spec.ID, from)
	case !spec.RetryOf.IsZero():
		r.FetchRecord(now, spec.RetryOf, from)
	}
	return nil
}

// resumeCancellations repeats the held requests that may have waited for a write.
func (r *Reconciler) resumeCancellations(now clock.Now) {
	held := r.heldMessages
	r.heldMessages = nil
	for index := range held {
		if held[index].key.cancelledAt.IsZero() {
			r.heldMessages = append(r.heldMessages, held[index])
		} else {
			r.handleMessage(now, &held[index])
		}
	}
}
