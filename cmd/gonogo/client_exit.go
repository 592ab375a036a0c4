package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/server/api/display"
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
	exitCodeUncertain
	exitCodeSplit
	exitCodeNotSwitched
	exitCodeUnconfirmed
)

const clientExitCodeHelp = `Exit codes: 0 success or GO, 1 other failure, 2 invalid usage or request, 3 NO-GO,
4 abstained, 5 no saved outcome, 6 busy, 7 infeasible, 8 station not ready or unreachable,
9 not found, 10 conflict, too late or too early, 11 wrong token, 12 may have been opened,
13 group uncertain, 14 split, 15 failed, missed or conflicting result, 16 unconfirmed.
With --idempotency-key, busy is 12, since an earlier run may have opened the decision.
After 3 and 4 no member switches. After 5 and 12 to 16 some may: do not retry blindly.`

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

// printOutcome prints decision and returns the state of its action as an exit code.
func (s *stationSession) printOutcome(ctx context.Context, decision client.Decision, needsConfirmation bool) error {
	if err := s.print(decision, display.FormatDecision(decision)); err != nil {
		return err
	}
	code, warning := classifyDecision(decision, needsConfirmation)
	if (code == exitCodeNoGo || code == exitCodeAbstained) && !decision.Test {
		if warning = s.checkOtherAttempts(ctx, decision); warning != "" {
			code = exitCodeUncertain
		}
	}
	if code != 0 {
		return &clientExitError{code: code, message: warning}
	}
	return nil
}

// checkOtherAttempts returns a warning unless the whole action of a NO-GO is proven to switch nothing.
func (s *stationSession) checkOtherAttempts(ctx context.Context, decision client.Decision) (warning string) {
	// An interruption between two attempts needs the proof too. A second signal ends the process.
	switch state, err := s.GetActionState(context.WithoutCancel(ctx), decision.ID); {
	case err != nil:
		return "another attempt of this action may switch or have switched; get the decision again: " + display.FormatError(err)
	case state.MaySwitch && state.Attempt == decision.ID && decision.Reason == client.ReasonRefused:
		return "this attempt was refused, so a repeat of its request can still switch; cancel it to rule that out"
	case state.MaySwitch:
		return display.Escape(fmt.Sprintf("attempt %s of this action may switch or have switched equipment; follow that decision", state.Attempt))
	default:
		return ""
	}
}

// classifyDecision returns exitCodeNoGo or exitCodeAbstained, on which a script may retry, only if
// no member can have switched, and 0 only if nothing suggests that a member does not switch.
func classifyDecision(d client.Decision, needsConfirmation bool) (code int, warning string) {
	const advice = "; check the equipment before any further step"
	switch {
	case d.Group == client.GroupSplit:
		return exitCodeSplit, "the group split" + advice
	case len(d.ConflictingResultBy) > 0:
		return exitCodeNotSwitched, "a controller reported a conflicting result" + advice
	case d.Confirmation == client.ConfirmationCompleted && len(d.MissedBy)+len(d.TimeUnverifiedBy) > 0:
		return exitCodeNotSwitched, "a member may have switched outside the execution window" + advice
	case d.Outcome == client.OutcomeGo && len(display.ListManualStations(&d, client.ResultFailed)) > 0 && !d.Test && d.Confirmation != client.ConfirmationUnconfirmed:
		return exitCodeNotSwitched, "an operator has entered a member as not switched" + advice
	case d.Confirmation == client.ConfirmationCompleted:
		return 0, ""
	case d.Outcome == client.OutcomeUnknown && len(d.MemberStates) > 0 && d.Confirmation == "" && d.Group == client.GroupUncertain:
		return exitCodeUncertain, "the centre has no proof that no member has GO; get the decision again before any further step"
	case !d.Outcome.IsSaved() && d.Confirmation != client.ConfirmationUnconfirmed:
		return exitCodeNoOutcome, ""
	case d.Confirmation == client.ConfirmationFailed || len(d.MissedBy) > 0:
		return exitCodeNotSwitched, "a member did not switch" + advice
	case d.Confirmation == client.ConfirmationUnconfirmed || needsConfirmation && d.Outcome == client.OutcomeGo && !d.Test:
		return exitCodeUnconfirmed, "not every member has reported that it switched" + advice
	case d.Outcome != client.OutcomeGo && isResolvedAsSwitched(d):
		return exitCodeNotSwitched, "an operator has entered a member as switched" + advice
	case d.Reason == client.ReasonDuplicate:
		return exitCodeUncertain, "another attempt of this action may switch or have switched; the note gives its ID"
	case d.Outcome == client.OutcomeGo && d.Group == client.GroupAllGo:
		return 0, ""
	case d.Group != client.GroupAllNoGo:
		return exitCodeUncertain, "other members may have another outcome; get the decision again before any further step"
	case d.Outcome == client.OutcomeAbstained:
		return exitCodeAbstained, ""
	default:
		return exitCodeNoGo, ""
	}
}

func isResolvedAsSwitched(d client.Decision) bool {
	return d.Resolution != nil && slices.ContainsFunc(d.Resolution.ManualResults, func(entered client.ManualResult) bool {
		return entered.Result == client.ResultSwitched
	})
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
		// A station that does not hold the previous attempt cannot say that nothing has switched.
		if failure.code == exitCodeUsage && refusal.Field == "retry_of" && s.hasValidRetryOf {
			failure.code = exitCodeNotFound
		}
		if failure.code == exitCodeBusy && !s.isAdmissionRequest {
			failure.code = exitCodeUnavailable
		}
		return errors.Join(failure, s.print(refusal, ""))
	}
	return failure
}
