package reconcile

import (
	"cmp"
	"errors"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
)

// Only its initiator has the key of a decision of disk format 1, and stops a repeat by its vote. Without that station a
// repeat would end as an ordinary NO-GO, whose retry could leave it out and switch again.

// format1AnswerLifetime outlasts the inquiries at the other initiators.
const format1AnswerLifetime = 2 * inquiryTimeout

// checkFormat1Initiators returns an error unless the initiator of each GO of disk format 1 with the action text and group of draft answers.
func (r *Reconciler) checkFormat1Initiators(now clock.Now, draft *decision.Spec) error {
	records, err := r.loadTagged(draft.GetFormat1Tag())
	isAsked := map[fleet.StationID]bool{r.config.Self: true}
	for _, record := range records {
		initiator := record.Spec.ID.Initiator()
		if isAsked[initiator] || now.Mono < r.format1AnswerExpiry[initiator] {
			continue
		}
		isAsked[initiator] = true
		_, askErr := r.askMembers(now, inquiry{kind: inquiryID, spec: &decision.Spec{ID: record.Spec.ID, Members: []fleet.StationID{initiator}, Rounds: 1}})
		switch {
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
