package decision

import (
	"errors"
	"fmt"
	"time"

	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// Timing says when a group with GO switches. The API calls it execution.
type Timing string

// Timings. The empty value means TimingFixed.
const (
	// TimingFixed switches at the deadline.
	TimingFixed Timing = "fixed"
	// TimingEarliest switches as soon as possible, and at the latest at the deadline.
	TimingEarliest Timing = "earliest"
)

// Priority orders requests in overload.
type Priority string

// Priorities. The empty value means PriorityNormal.
const (
	PriorityNormal Priority = "normal"
	// PriorityUrgent is refused last and served first.
	PriorityUrgent Priority = "urgent"
)

// DefaultMinGo applies to a request with no MinGo.
const DefaultMinGo = 0.9

// Request asks for a decision. The planner chooses whatever is zero of Rounds (or MaxRisk) and Deadline.
type Request struct {
	// Members holds station names. The initiator is added if it is absent.
	Members []string
	Action  string
	// Vote is the initiator's own vote; with VoteNone it votes later, like any member.
	Vote protocol.Vote
	// Note is the reason for an own NO.
	Note    string
	Rounds  int
	MaxRisk float64
	// Deadline is the time from now to execution.
	Deadline time.Duration
	// ExecuteAt is the deadline as a wall-clock time. It excludes Deadline.
	ExecuteAt time.Time
	// VoteTime is the least time from a controller's proposed event to vote_by. Zero means DefaultVoteTime.
	VoteTime    time.Duration
	RideThrough time.Duration
	Timing      Timing
	Priority    Priority
	// CancelTime, unless nil, is the least time before commit_at.
	CancelTime *time.Duration
	// MinGo is the predicted GO probability below which the request is refused. Nil means DefaultMinGo.
	MinGo *float64
	// RetryOf is the previous attempt at the same action, or zero.
	RetryOf ID
	// OpenedBy names the caller's token.
	OpenedBy       string
	Test           bool
	IdempotencyKey string
	KeyScope       KeyScope
	// IsLookup asks only for the decision that IdempotencyKey has already opened.
	IsLookup bool
}

// Plan is one trade-off between deadline and risk.
type Plan struct {
	Rounds   int
	Deadline time.Duration
	VoteBy   time.Duration
	// CommitAt is the time from now to the start of the levels.
	CommitAt    time.Duration
	PredictedGo float64
	// ExpectedWait is the mean time from now to execution, and ExpectedExposure that from the threshold level to execution.
	ExpectedWait, ExpectedExposure time.Duration
	// Unreachable lists the members that are known to be unreachable. PredictedGo assumes that they return in time.
	Unreachable []fleet.StationID
	// ExpectedBytes is the predicted traffic of all stations, headers included.
	ExpectedBytes int
	// Topology names how levels travel.
	Topology string
}

// PlanTable is the plan that a request would get, and alternatives in order of deadline.
type PlanTable struct {
	Chosen       Plan
	Alternatives []Plan
}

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
)

// ErrPending means that a call changed nothing, and must be repeated once the disk or other members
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
