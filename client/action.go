package client

import (
	"context"
	"net/http"
	"time"
)

// ActionState covers all attempts of an action: its first decision, and those of its repeats and retries.
type ActionState struct {
	MaySwitch     bool           `json:"may_switch" doc:"Whether an attempt of the action has switched equipment or still may."`
	Attempt       string         `json:"attempt,omitempty" doc:"With may_switch: the ID of such an attempt, which can be the decision itself."`
	Cancellations []Cancellation `json:"cancellations,omitempty" doc:"The known cancellations of the action."`
}

// Cancellation stops every attempt of an action whose request does not name it in OpenRequest.AfterCancellations.
type Cancellation struct {
	ID          string    `json:"id"`
	CancelledBy string    `json:"cancelled_by,omitempty" doc:"The name of the token, and for a control centre after @ that of the centre."`
	CancelledAt time.Time `json:"cancelled_at,omitzero" doc:"By the clock of the node that took the call. No rule depends on it."`
	Note        string    `json:"note,omitempty"`
}

// GetActionState returns the state of the action of the decision id. A NO-GO says only that this one attempt switches nothing.
func (c *Client) GetActionState(ctx context.Context, id string) (ActionState, error) {
	return fetch[ActionState](ctx, c, call{method: http.MethodGet, path: formatDecisionPath(id) + "/action"})
}
