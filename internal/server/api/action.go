package api

import (
	"cmp"
	"context"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

type actionInput struct {
	ID string `path:"id"`
}

type cancelInput struct {
	ID   string `path:"id"`
	Body *client.CancelRequest
}

func (s *server) getActionState(ctx context.Context, input *actionInput) (*response[client.ActionState], error) {
	id, err := parseID("id", input.ID)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, backendTimeout)
	defer cancel()
	status, err := s.Backend.ReadAction(ctx, id)
	return &response[client.ActionState]{client.ActionState{
		MaySwitch: status.MaySwitch, Attempt: formatOptionalID(status.Attempt), Cancellations: convertCancellations(status.Cancellations),
	}}, err
}

func (s *server) cancelDecision(ctx context.Context, input *cancelInput) (*response[client.Decision], error) {
	body := cmp.Or(input.Body, &client.CancelRequest{})
	var result decision.CancelResult
	cancelled, err := s.views.respondWithView(updateDecision(ctx, input.ID, func(ctx context.Context, id decision.ID) (view decision.View, err error) {
		view, result, err = s.Backend.Cancel(ctx, id, body.Note, getCallerName(ctx))
		return view, err
	}))
	if err == nil {
		cancelled.Body.CancellationID, cancelled.Body.Complete = result.ID.String(), new(true)
		cancelled.Body.ConfirmedBy = s.views.getCurrentNames().formatStations(result.ConfirmedBy)
	}
	return cancelled, err
}

// parseAfterCancellations returns the IDs of the request field after_cancellations.
func parseAfterCancellations(request *client.OpenRequest) (ids []decision.CancellationID, err error) {
	if len(request.AfterCancellations) > 0 && request.RetryOf == "" {
		return nil, decision.NewError(decision.CodeInvalid, "after_cancellations", "only a request with retry_of can override a cancellation")
	}
	for _, text := range request.AfterCancellations {
		id, err := decision.ParseCancellationID(text)
		if err != nil {
			return nil, decision.NewError(decision.CodeInvalid, "after_cancellations", "%.200v", err)
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// parseAfterRefusal returns the ID in the request field after_refusal, or zero.
func parseAfterRefusal(request *client.OpenRequest) (decision.RefusalID, error) {
	if request.AfterRefusal == "" {
		return 0, nil
	}
	id, err := decision.ParseRefusalID(request.AfterRefusal)
	switch {
	case err != nil:
		return 0, decision.NewError(decision.CodeInvalid, "after_refusal", "%.200v", err)
	case request.IdempotencyKey == "":
		return 0, decision.NewError(decision.CodeInvalid, "after_refusal", "only a request with an idempotency_key can override a refusal")
	}
	return id, nil
}

func convertCancellations(cancellations []decision.ActionCancellation) (converted []client.Cancellation) {
	for _, cancellation := range cancellations {
		converted = append(converted, client.Cancellation{ID: cancellation.ID.String(), CancelledBy: cancellation.Caller, CancelledAt: cancellation.At, Note: cancellation.Note})
	}
	return converted
}

// formatOptionalID returns the empty string for the zero ID.
func formatOptionalID(id decision.ID) string {
	if id.IsZero() {
		return ""
	}
	return id.String()
}
