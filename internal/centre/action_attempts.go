package centre

import (
	"context"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/retry"
)

// ListActionAttempts is api.Backend.ListActionAttempts.
func (c *Centre) ListActionAttempts(ctx context.Context, id decision.ID) ([]decision.View, error) {
	view, err := c.Get(ctx, id)
	if err != nil {
		return nil, err
	}
	states, err := c.listAttemptStates(retry.Selector{Tags: view.Spec.ListTags(), IDs: []decision.ID{id, view.Spec.RetryOf}})
	if err != nil {
		return nil, err
	}
	var views []decision.View
	for _, state := range states {
		if view, err = c.Get(ctx, state.ID); err == nil {
			views = append(views, view)
		} else if decision.GetErrorCode(err) != decision.CodeNotFound {
			return nil, err
		}
	}
	return views, nil
}
