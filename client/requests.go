package client

import "time"

// ExecutionMode says when a group with GO switches. In a request, the empty value means ExecutionFixed.
type ExecutionMode string

// Execution modes.
const (
	// ExecutionFixed switches at the ExecuteAt that the opening call returns.
	ExecutionFixed ExecutionMode = "fixed"
	// ExecutionEarliest switches as soon as possible, and at the latest at that time.
	ExecutionEarliest ExecutionMode = "earliest"
)

// MaxSkewLimit is the highest max_skew of a request.
const MaxSkewLimit = 2 * time.Second

// Priority orders requests in overload. The empty value means PriorityNormal.
type Priority string

// Priorities.
const (
	PriorityNormal Priority = "normal"
	// PriorityUrgent is refused last and served first.
	PriorityUrgent Priority = "urgent"
)

// PlanRequest states a group and its constraints. The planner chooses whatever is zero.
type PlanRequest struct {
	Members     []string      `json:"members" doc:"Station names, 2 to 64 with this station, which is added if absent."`
	Rounds      int           `json:"rounds,omitempty" minimum:"1" doc:"R, 1 to 10000. The split bound is 1/R. Excludes max_risk."`
	MaxRisk     float64       `json:"max_risk,omitempty" exclusiveMinimum:"0" doc:"Highest acceptable split probability. Excludes rounds."`
	Deadline    Duration      `json:"deadline,omitempty" format:"duration" doc:"Time from now to execution, such as 20s; at most 1h. Excludes execute_at."`
	ExecuteAt   time.Time     `json:"execute_at,omitzero" doc:"Time of execution, at most 1h ahead. Excludes deadline."`
	VoteTime    Duration      `json:"vote_time,omitempty" format:"duration" doc:"Least time that each controller gets to vote; 1s if absent."`
	RideThrough Duration      `json:"ride_through,omitempty" format:"duration" doc:"Length of an outage of links or relays that must not split the group."`
	Execution   ExecutionMode `json:"execution,omitempty" enum:"fixed,earliest" doc:"fixed, the default, switches at the returned execute_at; earliest as soon as possible, and at the latest then."`
	MaxSkew     Duration      `json:"max_skew,omitempty" format:"duration" doc:"With execution earliest: how long before the others a member may switch once it knows that all have GO. At most 2s; 0s if absent. Every yes must name it."`
	CancelTime  *Duration     `json:"cancel_time,omitempty" format:"duration" doc:"Least time before commit_at. If absent: all but the last minute with execute_at and no risk, else 0s."`
	Priority    Priority      `json:"priority,omitempty" enum:"normal,urgent" doc:"In overload, urgent requests are refused last and served first."`
	MinGo       *float64      `json:"min_go,omitempty" doc:"0 to 1; 0.9 if absent. A request with a lower predicted_go is refused."`
}

// OpenRequest asks for a decision. The planner chooses whatever is zero of the risk (Rounds or MaxRisk)
// and the time (Deadline or ExecuteAt).
type OpenRequest struct {
	Members        []string      `json:"members" doc:"Station names, 2 to 64 with this station, which is added if absent. With an idempotency_key, a group of more than two must name it."`
	Action         string        `json:"action" doc:"Text for the controllers, at most 256 bytes."`
	Vote           Vote          `json:"vote,omitempty" enum:"yes,no" doc:"This station's vote. If absent, it votes later like any member."`
	Note           string        `json:"note,omitempty" doc:"With vote no: the reason, which every member sees. At most 120 bytes."`
	Rounds         int           `json:"rounds,omitempty" minimum:"1" doc:"R, 1 to 10000. The split bound is 1/R. Excludes max_risk."`
	MaxRisk        float64       `json:"max_risk,omitempty" exclusiveMinimum:"0" doc:"Highest acceptable split probability. Excludes rounds."`
	Deadline       Duration      `json:"deadline,omitempty" format:"duration" doc:"Time from now to execution, such as 20s; at most 1h. Excludes execute_at."`
	ExecuteAt      time.Time     `json:"execute_at,omitzero" doc:"Time of execution, at most 1h ahead. Excludes deadline."`
	VoteTime       Duration      `json:"vote_time,omitempty" format:"duration" doc:"Least time that each controller gets to vote; 1s if absent."`
	RideThrough    Duration      `json:"ride_through,omitempty" format:"duration" doc:"Length of an outage of links or relays that must not split the group."`
	Execution      ExecutionMode `json:"execution,omitempty" enum:"fixed,earliest" doc:"fixed, the default, switches at the returned execute_at; earliest as soon as possible, and at the latest then."`
	MaxSkew        Duration      `json:"max_skew,omitempty" format:"duration" doc:"With execution earliest: how long before the others a member may switch once it knows that all have GO. At most 2s; 0s if absent. Every yes must name it."`
	CancelTime     *Duration     `json:"cancel_time,omitempty" format:"duration" doc:"Least time before commit_at. If absent: all but the last minute with execute_at and no risk, else 0s."`
	Priority       Priority      `json:"priority,omitempty" enum:"normal,urgent" doc:"In overload, urgent requests are refused last and served first."`
	MinGo          *float64      `json:"min_go,omitempty" doc:"0 to 1; 0.9 if absent. A request with a lower predicted_go is refused."`
	RetryOf        string        `json:"retry_of,omitempty" minLength:"1" doc:"ID of the latest attempt at this action. Refused while any attempt of the action may have switched anything."`
	Test           bool          `json:"test,omitempty" doc:"Run in full and never execute."`
	IdempotencyKey string        `json:"idempotency_key,omitempty" minLength:"1" doc:"At most 128 bytes. A repeated request returns the first decision."`

	AfterCancellations []string `json:"after_cancellations,omitempty" maxItems:"16" doc:"With retry_of: the IDs of the cancellations that this retry overrides. A conflict lists the missing ones."`
	AfterRefusal       string   `json:"after_refusal,omitempty" minLength:"1" doc:"The refusal_id of the last answer of invalid or infeasible to this idempotency_key. Without it the key opens nothing any more."`

	// IsNewKey states that no request has had IdempotencyKey yet. A refusal then waits for no other member, and CodeBusy is certain.
	IsNewKey bool `json:"-"`
	// IssuedAt, a result of time.Now, is when the caller took up the order. Zero means the call of Client.Open, which overrides
	// only a refusal that is provably older.
	IssuedAt time.Time `json:"-"`
}

// VoteRequest carries a controller's vote.
type VoteRequest struct {
	Vote    Vote     `json:"vote" enum:"yes,no"`
	Note    string   `json:"note,omitempty" doc:"With vote no: the reason, which every member sees. At most 120 bytes."`
	MaxSkew Duration `json:"max_skew,omitempty" format:"duration" doc:"With vote yes: the highest max_skew that the equipment allows; 0s if absent. A yes that names less than the decision has is invalid."`
}

// CancelRequest stops the action of a decision.
type CancelRequest struct {
	Note string `json:"note,omitempty" doc:"The reason, which every member sees. At most 120 bytes."`
}

// ResultRequest carries a controller's report after execute.
type ResultRequest struct {
	Result Result `json:"result" enum:"switched,failed"`
}

// Filter selects decisions. Zero fields match everything.
type Filter struct {
	// Since (inclusive) and Until (exclusive) bound the creation time.
	Since, Until time.Time
	Outcome      Outcome
	Group        Group
	Execution    Execution
	Confirmation Confirmation
	// Member is a station name.
	Member string
}

// ListRequest asks for one page of decisions.
type ListRequest struct {
	Filter
	// NewestFirst reverses the order, which is oldest first by default.
	NewestFirst bool
	// Limit is the page size: 100 if zero, at most 1,000.
	Limit int
	// PageToken is the previous page's NextPageToken.
	PageToken string
}

// Page is one page of a listing.
type Page struct {
	Decisions     []Decision `json:"decisions"`
	NextPageToken string     `json:"next_page_token,omitempty" doc:"Absent on the last page. With filters, an earlier page can be short or empty."`
	Incomplete    string     `json:"incomplete,omitempty" doc:"Why decisions of the requested time may be missing, after damage to the archive or the loss of the log or the disk."`
}

// ExportFormat is the file format of an export.
type ExportFormat string

// Export formats.
const (
	FormatCSV       ExportFormat = "csv"
	FormatJSONLines ExportFormat = "jsonl"
)
