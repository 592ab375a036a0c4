package operations

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/action"
	"github.com/pelham-grid/gonogo/internal/station/actionsync"
)

// A retry can end before its proposal reaches another member. If its initiator then loses its disk, no node has its spec, and
// the next retry must still name it. The action's state has all that this needs, and the conflict that names it shows which action that is.

// maxRelatedAttempts bounds memory. A caller whose entry is gone gets the conflict again, which restores it.
const maxRelatedAttempts = 1024

// noteNamedAttempt takes the attempt, or zero, that the call's conflict names.
func (c *openCall) noteNamedAttempt(id decision.ID) {
	q := &c.service.calls
	if c.previous == nil || id.IsZero() {
		return
	}
	if q.relatedAttempts == nil || len(q.relatedAttempts) == maxRelatedAttempts {
		q.relatedAttempts = map[decision.ID]decision.ID{}
	}
	if id != c.previous.ID && q.relatedAttempts[id].IsZero() {
		q.relatedAttempts[id] = c.previous.ID
	}
}

// deriveLostSpec returns the step that builds the spec of RetryOf from the state of the action of the attempt related.
func (c *openCall) deriveLostSpec(related decision.ID) step {
	s, lostID := c.service, c.request.RetryOf
	var spec *decision.Spec
	awaitAttempt := func(now clock.Now) (step, error) {
		lost, _ := c.action.State().FindAttempt(lostID)
		if !lost.Status.IsVoid() || lost.Rounds == 0 {
			if c.round.GetElapsed(now) < action.OptionalReplyTimeout {
				return nil, decision.ErrPending
			}
			return nil, decision.NewError(decision.CodeConflict, "retry_of", "no node has a record of decision %s, and none proves that it has switched nothing", lostID)
		}
		lineage := spec.GetLineage()
		lineage.Number, lineage.Listed = lost.Number, lost.Listed
		c.previous = &decision.Spec{ID: lostID, Members: lost.Members, Rounds: lost.Rounds, VoteBy: lost.VoteBy, Test: spec.Test, Lineage: lineage, PriorBound: spec.TotalSplitBound()}
		return c.deriveLineage, nil
	}
	return func(now clock.Now) (next step, err error) {
		if spec, err = s.findSpec(now, c.Call, related, c.members); err != nil {
			return nil, err
		} else if spec == nil {
			return nil, decision.NewRetryError(decision.CodeUnavailable, "no node that answers has a record of decision %s, or of %s before it", lostID, related)
		}
		c.action = s.Actions.Acquire(spec.GetActionID())
		c.startRound(now, actionsync.Question{Change: action.FromSpec(spec)})
		return awaitAttempt, nil
	}
}
