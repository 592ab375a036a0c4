package api

import (
	"context"
	"slices"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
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

// findFailedAttempt returns an attempt of the action of id in which a member may have taken execute, unless an operator has checked the equipment.
// Its report of failed permits a retry, but some of its devices may have moved, or have arrived after the report.
func (s *server) findFailedAttempt(ctx context.Context, id decision.ID) (decision.ID, error) {
	attempts, err := s.Backend.ListActionAttempts(ctx, id)
	// A test shares no equipment with the real attempts of its key.
	if slices.ContainsFunc(attempts, func(view decision.View) bool { return view.Spec.ID == id && view.Spec.Test }) {
		return decision.ID{}, nil
	}
	for _, view := range attempts {
		if len(view.FailedBy) > len(view.MissedBy) && view.Resolution == nil && !view.Spec.Test {
			return view.Spec.ID, nil
		}
	}
	return decision.ID{}, err
}
