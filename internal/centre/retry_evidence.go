package centre

import (
	"context"
	"math/rand/v2"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/feed"
	"github.com/pelham-grid/gonogo/internal/station/recovery"
	"github.com/pelham-grid/gonogo/internal/station/retry"
)

// maxQueuedRetryQueries take well under a second to answer. Stations repeat the ones dropped.
const maxQueuedRetryQueries = 256

// listAttemptStates returns what the centre knows of the selected action.
func (c *Centre) listAttemptStates(selector retry.Selector) (states []retry.State, err error) {
	summaries, err := decision.CollectAttempts(selector.Tags, selector.IDs, decision.AttemptSource[database.Summary]{
		ListTagged: c.db.ListTagged, Find: c.db.FindSummary,
		ListLinks: func(summary *database.Summary) []decision.Attempt {
			if summary.Spec == nil {
				return []decision.Attempt{{ID: summary.ID}}
			}
			return []decision.Attempt{decision.NewAttempt(summary.Spec)}
		},
	})
	for _, summary := range summaries {
		if summary.Spec != nil {
			view := summary.BuildGroupView(c.config.ReadClock())
			state := retry.NewViewState(&view)
			// A resolution states the position of every member.
			state.HasSwitched, state.IsVoid = summary.HasSwitched(), state.IsVoid || state.IsResolved
			states = append(states, state)
		}
	}
	return states, err
}

// findSwitchEvidence returns decision.CodeConflict if any attempt of the action of previous, which may be zero, has
// switched equipment. The members may not know: a resolution can be undelivered, and a disk can be lost.
func (c *Centre) findSwitchEvidence(previous decision.ID) error {
	states, err := c.listAttemptStates(retry.Selector{IDs: []decision.ID{previous}})
	for _, state := range states {
		if state.HasSwitched {
			return decision.NewError(decision.CodeConflict, "retry_of",
				"decision %s may have switched equipment: a controller reported a conflicting result or a switch, or an operator resolved it as switched", state.ID)
		}
	}
	if err != nil {
		return decision.NewRetryError(decision.CodeUnavailable, "cannot read the attempts of decision %s: %v", previous, err)
	}
	return nil
}

func (c *Centre) queueRetryQuery(received feed.Envelope) {
	select {
	case c.retryQueries <- received:
	default:
	}
}

// answerRetryQueries serves the members that check a retry, wherever it was requested, until ctx ends.
func (c *Centre) answerRetryQueries(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case received := <-c.retryQueries:
			c.SendMessages(append(c.buildRetryAnswer(received), AnswerRecoveryRequest(c.db, received)...))
		}
	}
}

func (c *Centre) buildRetryAnswer(received feed.Envelope) (messages []feed.Envelope) {
	if answer := recovery.AnswerActionRequest(received.Peer, received.Payload, c.findSwitchedAttempt); answer != nil {
		return []feed.Envelope{{Peer: received.Peer, Payload: answer, IsUrgent: true}}
	}
	if answer := recovery.AnswerKeyRequest(received.Peer, received.Payload, c.findKeyOwnerSpec); answer != nil {
		return []feed.Envelope{{Peer: received.Peer, Payload: answer, IsUrgent: true}}
	}
	query := retry.DecodeQuery(received.Payload)
	if query == nil {
		return nil
	}
	c.witnessed.addRetry(query.Tags)
	states, err := c.listAttemptStates(query.Selector)
	isCancelled, cancellationErr := c.isRetryCancelled(query, states)
	if err != nil || cancellationErr != nil {
		return nil
	}
	// The database may be empty or restored, so only this process's own cancellations are certain to be in it.
	completeFrom := c.startedAt.Add(2 * c.config.Settings.MaxClockError)
	for _, payload := range query.EncodeAnswer(rand.Uint64(), states, isCancelled, completeFrom) {
		messages = append(messages, feed.Envelope{Peer: received.Peer, Payload: payload, IsUrgent: true})
	}
	return messages
}
