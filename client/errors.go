package client

import "errors"

// ErrorCode classifies an Error.
type ErrorCode string

// Error codes.
const (
	CodeInvalid ErrorCode = "invalid"
	// CodeInfeasible means that the request could not finish even with no loss. See Error.Nearest.
	CodeInfeasible ErrorCode = "infeasible"
	// CodeBusy means overload. This request opened no decision.
	CodeBusy ErrorCode = "busy"
	// CodeUnavailable means that the station is starting, draining, has a faulty disk or clock, or reaches too few members for a retry.
	CodeUnavailable ErrorCode = "unavailable"
	CodeNotFound    ErrorCode = "not_found"
	// CodeConflict means a second, different vote or result, an idempotency key reused for another
	// request, or a request that another attempt, a cancellation or a refusal stops. See Error.Attempt, Error.Cancellations and Error.RefusalID.
	CodeConflict ErrorCode = "conflict"
	// CodeTooLate means a vote after vote_by, or a cancellation after the member has started the levels.
	CodeTooLate ErrorCode = "too_late"
	// CodeTooEarly means an inspection or a result before the deadline.
	CodeTooEarly     ErrorCode = "too_early"
	CodeUnauthorized ErrorCode = "unauthorized"
	// CodeForbidden means that the token is valid and lacks the operation's scope.
	CodeForbidden ErrorCode = "forbidden"
	// CodeTimeout means that the station could not finish in time. A write may still take effect.
	CodeTimeout ErrorCode = "timeout"
	// CodeInternal means a failure inside the station. A write may still take effect.
	CodeInternal ErrorCode = "internal"
)

// Error is the body of every error response.
type Error struct {
	Code         ErrorCode `json:"code" enum:"invalid,infeasible,busy,unavailable,not_found,conflict,too_late,too_early,unauthorized,forbidden,timeout,internal"`
	Message      string    `json:"message"`
	Field        string    `json:"field,omitempty" doc:"The request field at fault."`
	RetryAfter   Duration  `json:"retry_after,omitempty" doc:"For busy and unavailable: the Retry-After header, not rounded."`
	Nearest      *Plan     `json:"nearest,omitempty" doc:"For infeasible: the closest possible plan."`
	Alternatives []Plan    `json:"alternatives,omitempty" doc:"For infeasible from /v1/plan: the possible plans, in order of deadline."`

	Attempt       string         `json:"attempt,omitempty" doc:"For conflict and too_late: the attempt of the action that is in the way."`
	Cancellations []Cancellation `json:"cancellations,omitempty" doc:"For conflict: the cancellations that the request would have to name in after_cancellations. For timeout: the incomplete cancellation that this call has added."`
	ConfirmedBy   []string       `json:"confirmed_by,omitempty" doc:"For an incomplete cancellation: the members that have saved it. No attempt with one of them switches."`
	RefusalID     string         `json:"refusal_id,omitempty" doc:"What a later request with this idempotency_key must give as after_refusal. For invalid and infeasible it names this answer, and for conflict an earlier one."`
	RefusalAge    Duration       `json:"refusal_age,omitempty" format:"duration" doc:"For conflict: at least this time has passed since the answer that refusal_id names."`
}

func (e *Error) Error() string {
	if e.Field == "" {
		return string(e.Code) + ": " + e.Message
	}
	return string(e.Code) + ": " + e.Field + ": " + e.Message
}

// GetErrorCode returns the code of the *Error in err's chain, or "" if there is none.
func GetErrorCode(err error) ErrorCode {
	var apiError *Error
	if errors.As(err, &apiError) {
		return apiError.Code
	}
	return ""
}

// TransportError means that no valid response arrived. A write may or may not have taken effect.
type TransportError struct{ Err error }

func (e *TransportError) Error() string { return "no response from the station: " + e.Err.Error() }

func (e *TransportError) Unwrap() error { return e.Err }

// IndeterminateError means that Open failed after a request with its key may have reached a node, so the
// decision may exist. Repeat the request with IdempotencyKey to find out without opening a second one. The repeat
// must name every member, also the station that took the request.
type IndeterminateError struct {
	IdempotencyKey string
	// Err is the last error. It is not unwrapped if it is a refusal, because the refusal of one request
	// does not prove that an earlier one failed.
	Err error
}

func (e *IndeterminateError) Error() string {
	if GetErrorCode(e.Err) == CodeBusy {
		return "the node is busy, and an earlier request may have opened the decision; repeat the request with every member named, the station that took it included, and with idempotency key " + e.IdempotencyKey + ": " + e.Err.Error()
	}
	return "the decision may have been opened; repeat the request with every member named, the station that took it included, and with idempotency key " + e.IdempotencyKey + ": " + e.Err.Error()
}

func (e *IndeterminateError) Unwrap() error {
	if isRefusal(e.Err) {
		return nil
	}
	return e.Err
}

// isRefusal reports whether the station answered that it did not carry out the request.
func isRefusal(err error) bool {
	code := GetErrorCode(err)
	return code != "" && code != CodeTimeout && code != CodeInternal
}
