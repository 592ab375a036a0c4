package api

import (
	"context"

	"github.com/pelham-grid/gonogo/client"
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
	state := client.ActionState{MaySwitch: !attempt.IsZero()}
	if state.MaySwitch {
		state.Attempt = attempt.String()
	}
	return &response[client.ActionState]{state}, err
}
