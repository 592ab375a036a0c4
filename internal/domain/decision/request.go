package decision

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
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

// KeyUse is what a caller knows of earlier requests with its idempotency key. The empty value means that it has not said.
type KeyUse string

// Key uses.
const (
	// KeyUseFirst means that the key was generated for this request.
	KeyUseFirst KeyUse = "first"
	// KeyUseRepeat means that the key may have been sent before.
	KeyUseRepeat KeyUse = "repeat"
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
	// MaxSkew is Spec.GetMaxSkew, and requires TimingEarliest. A YES in Vote consents to it.
	MaxSkew  time.Duration
	Priority Priority
	// CancelTime, unless nil, is the least time before commit_at.
	CancelTime *time.Duration
	// MinGo is the predicted GO probability below which the request is refused. Nil means DefaultMinGo.
	MinGo *float64
	// RetryOf is the previous attempt at the same action, or zero.
	RetryOf ID
	// AfterCancellations names the cancellations that a retry overrides, beside those of RetryOf.
	AfterCancellations []CancellationID
	// AfterRefusal is the refusal of IdempotencyKey that the caller has seen, or zero.
	AfterRefusal RefusalID
	// OpenedBy names the caller's token.
	OpenedBy       string
	Test           bool
	IdempotencyKey string
	KeyScope       KeyScope
	KeyUse         KeyUse
	// Centre is the authenticated centre that has sent the request to this station, or zero.
	Centre fleet.StationID
	// HasMismatchedNames means that the caller's fleet file gives Members other names, so no decision may be opened.
	HasMismatchedNames bool
}

// MayBeRepeat reports whether an earlier send of the request may have opened a decision.
func (r *Request) MayBeRepeat() bool { return r.IdempotencyKey != "" && r.KeyUse != KeyUseFirst }

// Ballot is a controller's vote with its terms.
type Ballot struct {
	Vote protocol.Vote
	// Note is the reason for a NO.
	Note string
	// MaxSkew is the highest Spec.GetMaxSkew to which a YES consents.
	MaxSkew time.Duration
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
	// Topology names what carries the levels: "wired" for wired relays alone, "star" for a member, and else "area".
	Topology string
}

// PlanTable is the plan that a request would get, and alternatives in order of deadline.
type PlanTable struct {
	Chosen       Plan
	Alternatives []Plan
}
