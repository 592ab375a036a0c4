package main

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/server/api/display"
)

// minAttemptDelay, and a random time of up to as much again, separates two attempts. Two conflicting
// actions are then not retried at the same moment.
const minAttemptDelay = time.Second

// runAttempts opens request and retries it, up to maxAttempts in all. A retry that is refused as unavailable counts, and
// is sent again. It returns the last attempt.
func (s *stationSession) runAttempts(ctx context.Context, request client.OpenRequest, maxAttempts int, needsConfirmation bool) (client.Decision, error) {
	firstKey := cmp.Or(request.IdempotencyKey, cryptorand.Text())
	request.IdempotencyKey, request.IsNewKey = firstKey, request.IdempotencyKey == ""
	for attempt := 1; ; attempt++ {
		decided, err := s.runAttempt(ctx, request, needsConfirmation)
		if err == nil && s.spreadRefusal(ctx, decided) {
			fmt.Fprintln(s.stderr, display.Escape(fmt.Sprintf("decision %s was stopped by an earlier refusal of its key; repeating the request", decided.ID)))
			decided, err = s.runAttempt(ctx, request, needsConfirmation)
		}
		if indeterminate, ok := errors.AsType[*client.IndeterminateError](err); ok {
			indeterminate.IdempotencyKey = firstKey
		}
		var cause string
		switch {
		case attempt == maxAttempts:
			return decided, err
		case request.RetryOf != "" && client.GetErrorCode(err) == client.CodeUnavailable:
			// The refusal has opened nothing, so a generated key is still new.
			cause = fmt.Sprintf("the retry of %s, was refused (%v)", request.RetryOf, err)
		case err == nil && isRetryable(decided):
			cause = fmt.Sprintf("%s, is NO-GO at every member (%s)", decided.ID, decided.Reason)
			// With this key, a command that is repeated with firstKey follows the same attempts, and the retry overrides
			// only the cancellations that it inherits.
			request.RetryOf, request.IdempotencyKey, request.IsNewKey = decided.ID, decision.FormatAutomaticRetryKey(decided.ID), false
			request.Members, request.AfterCancellations, request.AfterRefusal = decided.Members, nil, ""
		default:
			return decided, err
		}
		fmt.Fprintln(s.stderr, display.Escape(fmt.Sprintf("attempt %d of %d, %s; retrying", attempt, maxAttempts, cause)))
		select {
		case <-ctx.Done():
			return decided, err
		case <-time.After(minAttemptDelay + rand.N(minAttemptDelay)):
		}
	}
}

func (s *stationSession) runAttempt(ctx context.Context, request client.OpenRequest, needsConfirmation bool) (client.Decision, error) {
	opened, err := s.Open(ctx, request)
	if err != nil {
		return opened, err
	}
	fmt.Fprint(s.stderr, display.FormatOpening(opened))
	decided, err := s.waitForDecision(ctx, opened.ID, needsConfirmation)
	if err != nil {
		// Not the error's own exit code: busy or unavailable would suggest that nothing was opened.
		message := fmt.Sprintf("decision %s is open and goes on, but its outcome was not read: %v", opened.ID, cmp.Or(context.Cause(ctx), err))
		return opened, &clientExitError{code: exitCodeNoOutcome, message: display.Escape(message)}
	}
	decided.Repeated = opened.Repeated
	return decided, nil
}

// spreadRefusal reports whether the members have ended decided for a refusal that its initiator lacked, and its key is still free.
// The read passes that refusal to the initiator, so a repeat gets the conflict that client.Client.Open needs to name it.
func (s *stationSession) spreadRefusal(ctx context.Context, decided client.Decision) bool {
	if decided.Reason != client.ReasonRefused {
		return false
	}
	state, err := s.GetActionState(ctx, decided.ID)
	return err == nil && state.MaySwitch && state.Attempt == decided.ID
}

// isRetryable excludes a cancellation: whoever voted NO is asked again, but whoever cancelled is not. It
// also excludes an abstention, whose reason would hide a cancellation, and an attempt that a refusal has stopped.
func isRetryable(d client.Decision) bool {
	code, _ := classifyDecision(d, false)
	return code == exitCodeNoGo && d.Reason != client.ReasonCancelled && d.Reason != client.ReasonRefused && d.CancelledBy == ""
}
