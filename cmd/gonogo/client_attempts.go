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

// runAttempts opens request and retries it, up to maxAttempts in all. It returns the last attempt.
func (s *stationSession) runAttempts(ctx context.Context, request client.OpenRequest, maxAttempts int, needsConfirmation bool) (client.Decision, error) {
	firstKey := cmp.Or(request.IdempotencyKey, cryptorand.Text())
	request.IdempotencyKey, request.IsNewKey = firstKey, request.IdempotencyKey == ""
	for attempt := 1; ; attempt++ {
		decided, err := s.runAttempt(ctx, request, needsConfirmation)
		if indeterminate, ok := errors.AsType[*client.IndeterminateError](err); ok {
			indeterminate.IdempotencyKey = firstKey
		}
		if err != nil || attempt == maxAttempts || !isRetryable(decided) {
			return decided, err
		}
		fmt.Fprintln(s.stderr, display.Escape(fmt.Sprintf("attempt %d of %d, %s, is NO-GO at every member (%s); retrying", attempt, maxAttempts, decided.ID, decided.Reason)))
		select {
		case <-ctx.Done():
			return decided, nil
		case <-time.After(minAttemptDelay + rand.N(minAttemptDelay)):
		}
		// With this key, a command that is repeated with firstKey follows the same attempts, and a member
		// that has taken a cancellation meanwhile votes NO.
		request.RetryOf, request.IdempotencyKey, request.IsNewKey = decided.ID, decision.FormatAutomaticRetryKey(decided.ID), false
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

// isRetryable excludes a cancellation: whoever voted NO is asked again, but whoever cancelled is not. It
// also excludes an abstention, whose reason would hide a cancellation.
func isRetryable(d client.Decision) bool {
	code, _ := classifyDecision(d, false)
	return code == exitCodeNoGo && d.Reason != client.ReasonCancelled && d.CancelledBy == ""
}
