package api

import (
	"context"
	"fmt"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/server/access"
)

const (
	// outcomePollInterval covers changes that raise no event, such as recovering to unknown.
	outcomePollInterval    = time.Second
	inspectionPollInterval = 100 * time.Millisecond
)

type openInput struct {
	KeyUse string `header:"Gonogo-Key-Use" enum:"first,repeat" doc:"With first, the idempotency key is new, and every refusal comes at once. With repeat, an overloaded node answers timeout in place of busy, which says nothing of an earlier request."`
	Body   client.OpenRequest
}

type planInput struct{ Body client.PlanRequest }

type voteInput struct {
	InterlockInput
	CheckedAt string `header:"Gonogo-Checked-At" doc:"With Gonogo-Recheck: process and uptime of /v1/clock before the check, separated by a space. A yes from before the controller's last return is saved, but approves nothing."`
	ID        string `path:"id"`
	Body      client.VoteRequest
}

type resultInput struct {
	ID   string `path:"id"`
	Body client.ResultRequest
}

// WaitInput is exported because huma ignores the fields of an unexported embedded struct.
type WaitInput struct {
	ID   string `path:"id"`
	Wait string `query:"wait" doc:"Longest time to wait for a complete answer, such as 30s; at most 1m."`
}

type getInput struct {
	WaitInput
	WaitFor string `query:"wait_for" enum:"outcome,confirmation" default:"outcome" doc:"With confirmation, the wait goes on after GO while confirmation is pending."`
}

func (s *server) openDecision(ctx context.Context, input *openInput) (*response[client.Decision], error) {
	if text := input.Body.RetryOf; text != "" {
		if id, err := parseID("retry_of", text); err != nil {
			return nil, err
		} else if id.IsZero() {
			return nil, decision.NewError(decision.CodeNotFound, "retry_of", "no decision has the ID %s", id)
		}
	}
	// Nothing executes in a test, so its vote speaks for no equipment.
	if input.Body.Vote != "" && !input.Body.Test {
		if err := s.requireScope(ctx, access.ScopeControl, "the field vote"); err != nil {
			return nil, err
		}
	}
	request := ConvertOpenRequest(input.Body)
	request.OpenedBy, request.KeyUse = getCallerName(ctx), decision.KeyUse(input.KeyUse)
	var err error
	if request.AfterCancellations, err = parseAfterCancellations(&input.Body); err != nil {
		return nil, err
	}
	if request.AfterRefusal, err = parseAfterRefusal(&input.Body); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, backendTimeout)
	defer cancel()
	view, isRepeat, err := s.Backend.Open(ctx, request)
	opened, err := s.views.respondWithView(view, err)
	if err == nil {
		opened.Body.Repeated = isRepeat
	}
	return opened, err
}

func (s *server) castVote(ctx context.Context, input *voteInput) (*response[client.Decision], error) {
	return s.views.respondWithView(s.saveVote(ctx, input))
}

func (s *server) saveVote(ctx context.Context, input *voteInput) (decision.View, error) {
	return updateDecision(ctx, input.ID, func(ctx context.Context, id decision.ID) (decision.View, error) {
		ballot := convertVoteRequest(input.Body)
		if executor, isStation := s.Backend.(Executor); isStation && input.HasInterlock && input.Body.Vote == client.VoteYes && s.Hub.isCheckCurrent(input.CheckedAt) {
			if err := executor.ApproveVote(ctx, id, ballot.MaxSkew); err != nil {
				return decision.View{}, err
			}
		}
		return s.Backend.Vote(ctx, id, ballot)
	})
}

func (s *server) reportResult(ctx context.Context, input *resultInput) (*response[client.Decision], error) {
	return s.views.respondWithView(s.saveResult(ctx, input))
}

func (s *server) saveResult(ctx context.Context, input *resultInput) (decision.View, error) {
	return updateDecision(ctx, input.ID, func(ctx context.Context, id decision.ID) (decision.View, error) {
		result := decision.Result(input.Body.Result)
		view, err := s.Backend.ReportResult(ctx, id, result)
		if decision.GetErrorCode(err) == decision.CodeConflict {
			s.recordConflictingResult(ctx, id, result)
		}
		return view, err
	})
}

// recordConflictingResult raises an alarm if a refused result puts the position of the equipment in doubt.
func (s *server) recordConflictingResult(ctx context.Context, id decision.ID, refused decision.Result) {
	view, err := s.Backend.Get(ctx, id)
	if err == nil && refused != decision.ResultSwitched && view.Result != decision.ResultSwitched {
		return
	}
	s.Logger.Error("a reported result contradicts the saved decision; check the equipment", "decision", id.String(), "action", view.Spec.Action,
		"status", view.Status, "saved_result", view.Result, "refused_result", refused, "token", getCallerName(ctx), "address", getCaller(ctx).request.RemoteAddr)
	if s.OnConflictingResult != nil {
		s.OnConflictingResult(len(view.Spec.Members) > 0)
	}
}

func updateDecision(ctx context.Context, idText string, update func(context.Context, decision.ID) (decision.View, error)) (decision.View, error) {
	id, err := parseID("id", idText)
	if err != nil {
		return decision.View{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, backendTimeout)
	defer cancel()
	return update(ctx, id)
}

func (s *server) planDecision(ctx context.Context, input *planInput) (*response[client.PlanTable], error) {
	ctx, cancel := context.WithTimeout(ctx, backendTimeout)
	defer cancel()
	table, err := s.Backend.Plan(ctx, convertPlanRequest(input.Body))
	return &response[client.PlanTable]{s.views.getCurrentNames().convertPlanTable(table)}, err
}

func (s *server) getDecision(ctx context.Context, input *getInput) (*response[client.Decision], error) {
	return s.views.respondWithView(s.waitForView(ctx, input))
}

func (s *server) waitForView(ctx context.Context, input *getInput) (decision.View, error) {
	var view decision.View
	err := s.pollDecision(ctx, &input.WaitInput, outcomePollInterval, func(ctx context.Context, id decision.ID) (done bool, err error) {
		if view, err = s.Backend.Get(ctx, id); err != nil {
			return decision.GetErrorCode(err) != decision.CodeNotFound, err // The proposal may still be on its way.
		}
		isAwaitingResults := input.WaitFor == "confirmation" && view.Confirmation == decision.ConfirmationPending
		return !client.Outcome(view.Status).IsInProgress() && !isAwaitingResults, nil
	})
	return view, err
}

func (s *server) inspectDecision(ctx context.Context, input *WaitInput) (*response[client.Inspection], error) {
	var result client.Inspection
	err := s.pollDecision(ctx, input, inspectionPollInterval, func(ctx context.Context, id decision.ID) (done bool, err error) {
		inspection, err := s.Backend.Inspect(ctx, id)
		if err != nil {
			return true, err
		}
		result = s.views.getGroupNames(&inspection.View.Spec).convertInspection(&inspection)
		return result.Complete || inspection.View.Status == decision.StatusExpired, nil
	})
	return &response[client.Inspection]{result}, err
}

// pollDecision calls attempt at once, on each event of the decision and at every interval, until it is
// done or the wait ends. It returns the error of the last attempt.
func (s *server) pollDecision(ctx context.Context, input *WaitInput, interval time.Duration, attempt func(context.Context, decision.ID) (done bool, err error)) error {
	id, err := parseID("id", input.ID)
	if err != nil {
		return err
	}
	wait, err := parseWait(input.Wait)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, wait+backendTimeout)
	defer cancel()
	if wait == 0 {
		_, err := attempt(ctx, id)
		return err
	}
	if !s.waiters.TryAcquire(1) {
		return decision.NewRetryError(decision.CodeBusy, "the limit of %d waiting requests is reached", maxWaiters)
	}
	defer s.waiters.Release(1)
	changed, stopWatching := s.Hub.watchDecision(id)
	defer stopWatching()
	for deadline := time.Now().Add(wait); ; {
		done, err := attempt(ctx, id)
		remaining := time.Until(deadline)
		if done || remaining <= 0 {
			return err
		}
		select {
		case <-changed:
		case <-time.After(min(interval, remaining)):
		case <-s.Hub.closed:
			return ErrStopping
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (c *viewConverter) respondWithView(view decision.View, err error) (*response[client.Decision], error) {
	if err != nil {
		return nil, err
	}
	return &response[client.Decision]{c.convertView(&view)}, nil
}

// maxIDYear leaves every time of a decision within the four digits of RFC 3339.
const maxIDYear = 9998

func parseID(field, text string) (decision.ID, error) {
	id, err := decision.ParseID(text)
	if year := id.CreatedAt().Year(); year > maxIDYear {
		err = fmt.Errorf("decision ID %q is dated in the year %d, after %d", text, year, maxIDYear)
	}
	if err != nil {
		return id, decision.NewError(decision.CodeInvalid, field, "%v", err)
	}
	return id, nil
}

func parseWait(text string) (time.Duration, error) {
	if text == "" {
		return 0, nil
	}
	wait, err := time.ParseDuration(text)
	if err != nil || wait < 0 || wait > client.MaxWait {
		return 0, decision.NewError(decision.CodeInvalid, "wait", "%.64q is not a duration from 0s to %v", text, client.MaxWait)
	}
	return wait, nil
}
