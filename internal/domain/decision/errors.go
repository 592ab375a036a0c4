package decision

import (
	"errors"
	"fmt"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// ErrorCode classifies an Error.
type ErrorCode string

// Error codes.
const (
	CodeInvalid ErrorCode = "invalid"
	// CodeInfeasible means that the request could not finish even with no loss.
	CodeInfeasible ErrorCode = "infeasible"
	CodeBusy       ErrorCode = "busy"
	// CodeUnavailable means that the station is starting, draining, or has a faulty disk or clock.
	CodeUnavailable ErrorCode = "unavailable"
	CodeNotFound    ErrorCode = "not_found"
	// CodeConflict means a second, different vote or result, an idempotency key reused for another
	// request, a result without GO, or a retry of an attempt that may have switched something.
	CodeConflict ErrorCode = "conflict"
	// CodeTooLate means a vote after vote_by or after the member closed, or a cancellation after it claimed a level.
	CodeTooLate ErrorCode = "too_late"
	// CodeTooEarly means an inspection or a result before the deadline.
	CodeTooEarly ErrorCode = "too_early"
	// CodeTimeout is the one code that is no refusal: the request, or an earlier one with its key, may have taken effect.
	CodeTimeout ErrorCode = "timeout"
)

// ErrPending means that a step changed nothing, and must be repeated once the disk or other members
// have answered.
var ErrPending = errors.New("the call waits for a read or for other members")

// Error is a refusal that a controller can act on.
type Error struct {
	Code ErrorCode
	// Field names the request field at fault, as the API spells it.
	Field   string
	Message string
	// RetryAfter is set for CodeBusy and CodeUnavailable.
	RetryAfter time.Duration
	// Nearest is the closest possible plan, for CodeInfeasible.
	Nearest *Plan
	// Alternatives is PlanTable.Alternatives, for CodeInfeasible from a plan request.
	Alternatives []Plan
	// Attempt is the attempt of the action that causes a CodeTooLate or a CodeConflict, or zero.
	Attempt ID
	// Cancellations is set for a CodeConflict that the request can override by naming them, and for the CodeTimeout of an
	// incomplete cancellation. ConfirmedBy is the stations that have saved that one.
	Cancellations []ActionCancellation
	ConfirmedBy   []fleet.StationID
	// Refusal is what a later request with the key must name: for CodeInvalid and CodeInfeasible this answer, and for
	// CodeConflict an earlier one. At least RefusalAge has passed since that was given, unless RefusalAge is zero.
	Refusal    RefusalID
	RefusalAge time.Duration
}

// NewError formats an Error. field may be empty.
func NewError(code ErrorCode, field, format string, args ...any) *Error {
	return &Error{Code: code, Field: field, Message: fmt.Sprintf(format, args...)}
}

// NewRetryError formats an Error that advises the caller to retry after a second.
func NewRetryError(code ErrorCode, format string, args ...any) *Error {
	err := NewError(code, "", format, args...)
	err.RetryAfter = time.Second
	return err
}

// GetErrorCode returns the empty code unless err wraps an *Error.
func GetErrorCode(err error) ErrorCode {
	if refusal, isRefusal := errors.AsType[*Error](err); isRefusal {
		return refusal.Code
	}
	return ""
}

func (e *Error) Error() string {
	if e.Field == "" {
		return e.Message
	}
	return e.Field + ": " + e.Message
}
