package recovery

import (
	"cmp"
	"errors"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// Only its initiator has the key of a decision of disk format 1, and stops a repeat by its vote. Without that station a
// repeat would end as an ordinary NO-GO, whose retry could leave it out and switch again.

// format1AnswerLifetime outlasts the inquiries at the other initiators.
const format1AnswerLifetime = 2 * inquiryTimeout

// checkFormat1Scope returns the refusal of a draft that may repeat the decision id, whose key is lost. That format had neither
// centres nor retries.
func checkFormat1Scope(draft *decision.Spec, id decision.ID) error {
	if draft.KeyScope == decision.KeyScopeCentres || !draft.RetryOf.IsZero() {
		return nil
	}
	return decision.NewError(decision.CodeConflict, "idempotency_key",
		"decision %s had this action and group, and may have switched; its initiator has lost its key; if this is another order, send it with a generated key", id)
}

// findFormat1Decision returns the first GO of disk format 1 that initiator has opened with the action text and group of spec, or zero.
func (r *Reconciler) findFormat1Decision(spec *decision.Spec, initiator fleet.StationID) (id decision.ID, err error) {
	if spec.KeyScope == decision.KeyScopeCentres {
		return id, nil
	}
	records, err := r.loadTagged(spec.GetFormat1Tag())
	for _, record := range records {
		if record.Spec.ID.Initiator() == initiator && id.IsZero() {
			id = record.Spec.ID
		}
	}
	return id, err
}

// checkFormat1Initiators returns an error unless the initiator of each GO of disk format 1 with the action text and group of draft answers.
func (r *Reconciler) checkFormat1Initiators(now clock.Now, draft *decision.Spec) error {
	records, err := r.loadTagged(draft.GetFormat1Tag())
	isAsked := map[fleet.StationID]bool{r.config.Self: true}
	for _, record := range records {
		initiator := record.Spec.ID.Initiator()
		if initiator == r.config.Self && r.predatesLoss(record.Spec.ID) {
			err = cmp.Or(checkFormat1Scope(draft, record.Spec.ID), err)
		}
		if isAsked[initiator] || now.Mono < r.format1AnswerExpiry[initiator] {
			continue
		}
		isAsked[initiator] = true
		answer, askErr := r.askMembers(now, inquiry{kind: inquiryID, spec: &decision.Spec{ID: record.Spec.ID, Members: []fleet.StationID{initiator}, Rounds: 1}})
		switch {
		case askErr == nil && answer.isLost && checkFormat1Scope(draft, record.Spec.ID) != nil:
			return checkFormat1Scope(draft, record.Spec.ID)
		case askErr == nil && r.format1AnswerExpiry == nil:
			r.format1AnswerExpiry = map[fleet.StationID]time.Duration{initiator: now.Mono + format1AnswerLifetime}
		case askErr == nil:
			r.format1AnswerExpiry[initiator] = now.Mono + format1AnswerLifetime
		case errors.Is(askErr, decision.ErrPending):
			err = cmp.Or(err, askErr)
		default:
			return decision.NewError(decision.CodeTimeout, "",
				"decision %s had this action and group, and may have switched; only its initiator has its key, and does not answer", record.Spec.ID)
		}
	}
	return err
}
