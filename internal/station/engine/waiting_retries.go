package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// An answer that no attempt may switch covers each retry that a caller has requested before. A station that is checking
// such a retry says so. One that has yet to read it refuses it, and the others withdraw from that of a silent station.

func (e *Engine) hasRetryDraft(spec *decision.Spec) bool {
	return !spec.Test && e.retries.HasDraft(&decision.Attempt{ID: spec.ID, Tags: e.reconciler.ListActionTags(spec)})
}

func (e *Engine) logActionAnswer(now clock.Now, spec *decision.Spec) {
	if !spec.Test {
		e.actionAnswers.addTags(now, e.reconciler.ListActionTags(spec))
	}
}

func (h *host) HasRetryDraft(spec *decision.Spec) bool { return (*Engine)(h).hasRetryDraft(spec) }

func (h *host) LogActionAnswer(now clock.Now, spec *decision.Spec) {
	(*Engine)(h).logActionAnswer(now, spec)
}

func (h centreHost) LogActionAnswer(now clock.Now, spec *decision.Spec) { h.logActionAnswer(now, spec) }

// checkActionAnswers refuses a caller's retry if this process, or an earlier one, may have answered for its action since receivedAt.
func (e *Engine) checkActionAnswers(now clock.Now, d *validatedRequest, receivedAt time.Time) error {
	spec := &d.record.Spec
	if !isCheckedRetry(spec) || spec.IsAutomaticRetry() || d.cancelled != nil || receivedAt.IsZero() {
		return nil
	}
	// A centre can date a request by the very time of an answer, and the two clocks are not read at the same instant.
	requestedAt := now.ToMono(receivedAt) + time.Millisecond
	if requestedAt >= e.startedAt && !e.actionAnswers.mayHaveTag(spec.ListTags(), 0, requestedAt) {
		return nil
	}
	// A program may repeat a request by itself after any error with a retry time.
	return decision.NewError(decision.CodeConflict, "retry_of",
		"since this retry was first sent, the station may have answered that no attempt of its action can switch; it has opened nothing, so request it again")
}

// mayHaveDenied reports whether this station may have denied the action with tags after the request for its retry, without the answer of that initiator,
// or may have lost its cancellation. retry needs only its ID, RetryOf and RequestedRetry.
func (e *Engine) mayHaveDenied(now clock.Now, retry *decision.Spec, tags []decision.Tag) bool {
	margin := 2 * e.settings.MaxClockError
	earliest := e.toMono(now, retry.ID.CreatedAt()) - margin
	if !retry.IsAutomaticRetry() && !retry.RequestedRetry.IsZero() {
		earliest = min(earliest, e.toMono(now, retry.RequestedRetry.CreatedAt()))
	} else if !retry.RequestedRetry.IsZero() && e.reconciler.PredatesLoss(decision.GetLowestID(retry.RequestedRetry.CreatedAt().Add(margin))) {
		return true // The disk may have lost a cancellation, which the other members' notices date before the caller's retry.
	}
	// The log of an earlier process is lost.
	return earliest+margin <= e.joinAfterMono || e.refusals.mayHaveTag(listDenialTags(tags), retry.ID.Initiator(), earliest)
}
