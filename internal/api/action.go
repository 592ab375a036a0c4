package api

import (
	"context"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/decision"
)

type actionInput struct {
	ID string `path:"id"`
}

func (s *server) getActionState(ctx context.Context, input *actionInput) (*response[client.ActionState], error) {
	id, err := parseID("id", input.ID)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, backendTimeout)
	defer cancel()
	attempt, err := s.Backend.FindSwitchingAttempt(ctx, id)
	if attempt.IsZero() && err == nil {
		attempt, err = s.findFailedAttempt(ctx, id)
	}
	state := client.ActionState{MaySwitch: !attempt.IsZero()}
	if state.MaySwitch {
		state.Attempt = attempt.String()
	}
	return &response[client.ActionState]{state}, err
}

// findFailedAttempt returns id, or an attempt that it retries, if a member may have taken execute there and no operator has checked the equipment.
// Its report of failed permits a retry, but some of its devices may have moved, or have arrived after the report.
func (s *server) findFailedAttempt(ctx context.Context, id decision.ID) (decision.ID, error) {
	for !id.IsZero() {
		view, err := s.Backend.Get(ctx, id)
		if decision.GetErrorCode(err) == decision.CodeNotFound {
			break
		} else if err != nil {
			return decision.ID{}, err
		}
		if len(view.FailedBy) > len(view.MissedBy) && view.Resolution == nil && !view.Spec.Test {
			return id, nil
		}
		id = view.Spec.RetryOf
	}
	return decision.ID{}, nil
}
