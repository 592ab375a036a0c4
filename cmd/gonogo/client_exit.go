package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/api/display"
)

// Exit codes of the client commands, beside exitCodeFailure and exitCodeUsage.
const (
	exitCodeNoGo = iota + 3
	exitCodeAbstained
	exitCodeNoOutcome
	exitCodeBusy
	exitCodeInfeasible
	exitCodeUnavailable
	exitCodeNotFound
	exitCodeConflict
	exitCodeUnauthorized
	exitCodeIndeterminate
)

const clientExitCodeHelp = `Exit codes: 0 success or GO, 1 other failure, 2 invalid usage or request, 3 NO-GO,
4 abstained, 5 no saved outcome, 6 busy, 7 infeasible, 8 station not ready or unreachable,
9 not found, 10 conflict, too late or too early, 11 wrong token, 12 may have been opened.`

var exitCodeByErrorCode = map[client.ErrorCode]int{
	client.CodeInvalid:      exitCodeUsage,
	client.CodeBusy:         exitCodeBusy,
	client.CodeInfeasible:   exitCodeInfeasible,
	client.CodeUnavailable:  exitCodeUnavailable,
	client.CodeTimeout:      exitCodeUnavailable,
	client.CodeNotFound:     exitCodeNotFound,
	client.CodeConflict:     exitCodeConflict,
	client.CodeTooLate:      exitCodeConflict,
	client.CodeTooEarly:     exitCodeConflict,
	client.CodeUnauthorized: exitCodeUnauthorized,
	client.CodeForbidden:    exitCodeUnauthorized,
}

// clientExitError sets the exit code. With an empty message, nothing is printed.
type clientExitError struct {
	code    int
	message string
}

func (e *clientExitError) Error() string { return e.message }

func (e *clientExitError) ExitCode() int { return e.code }

func newClientUsageError(format string, args ...any) error {
	return &clientExitError{code: exitCodeUsage, message: fmt.Sprintf(format, args...)}
}

// printOutcome prints decision and returns its outcome as an exit code.
func (s *stationSession) printOutcome(decision client.Decision) error {
	if err := s.print(decision, display.FormatDecision(decision)); err != nil {
		return err
	}
	switch decision.Outcome {
	case client.OutcomeGo:
		return nil
	case client.OutcomeNoGo:
		return &clientExitError{code: exitCodeNoGo}
	case client.OutcomeAbstained:
		return &clientExitError{code: exitCodeAbstained}
	default:
		return &clientExitError{code: exitCodeNoOutcome}
	}
}

// describeFailure gives err its exit code. With --json it also prints the body of a refusal.
func (s *stationSession) describeFailure(ctx context.Context, err error) error {
	if _, hasExitCode := errors.AsType[*clientExitError](err); err == nil || hasExitCode {
		return err
	}
	failure := &clientExitError{code: exitCodeFailure, message: display.FormatError(err)}
	if _, ok := errors.AsType[*client.IndeterminateError](err); ok {
		failure.code = exitCodeIndeterminate
	} else if errors.Is(ctx.Err(), context.Canceled) {
		failure.message = "interrupted before the station answered"
	} else if _, ok := errors.AsType[*client.TransportError](err); ok {
		failure.code = exitCodeUnavailable
	} else if refusal, ok := errors.AsType[*client.Error](err); ok {
		if code, found := exitCodeByErrorCode[refusal.Code]; found {
			failure.code = code
		}
		return errors.Join(failure, s.print(refusal, ""))
	}
	return failure
}
