package client

import "time"

// Duration is a time.Duration whose JSON form is a string such as "20s" or "1m30s".
type Duration time.Duration

func (d Duration) String() string { return time.Duration(d).String() }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := time.ParseDuration(string(text))
	*d = Duration(parsed)
	return err
}

// Vote is a controller's vote. The empty value means that it has not voted.
type Vote string

// Votes.
const (
	VoteYes Vote = "yes"
	VoteNo  Vote = "no"
)

// Outcome is a station's saved result, or the reason that there is none.
type Outcome string

// Outcomes.
const (
	OutcomePending Outcome = "pending"
	OutcomeGo      Outcome = "go"
	OutcomeNoGo    Outcome = "no_go"
	// OutcomeAbstained means that the station restarted before it decided. It does not execute.
	OutcomeAbstained Outcome = "abstained"
	// OutcomeUnsaved means that the station closed the decision, but its disk has not confirmed the outcome.
	OutcomeUnsaved Outcome = "unsaved"
	// OutcomeRecovering means that the station is asking the group about a decision from before its start.
	OutcomeRecovering Outcome = "recovering"
	// OutcomeUnknown means that the outcome was lost with a disk, and nothing proves it.
	OutcomeUnknown Outcome = "unknown"
	// OutcomeExpired means that the decision is older than the retention period.
	OutcomeExpired Outcome = "expired"
)

// IsSaved reports whether the outcome is on the station's disk, and so never changes.
func (o Outcome) IsSaved() bool { return o == OutcomeGo || o == OutcomeNoGo || o == OutcomeAbstained }

// IsInProgress reports whether the station is still deciding or recovering. A wait ends when it is false.
func (o Outcome) IsInProgress() bool { return o == OutcomePending || o == OutcomeRecovering }

// Reason says why a station has its outcome. docs/api.md lists the values; more may be added.
type Reason string

// Reasons.
const (
	ReasonThresholdReached Reason = "threshold_reached"
	ReasonVetoed           Reason = "vetoed"
	ReasonNoLocalVote      Reason = "no_local_vote"
	ReasonVotesMissing     Reason = "votes_missing"
	ReasonBelowThreshold   Reason = "below_threshold"
	ReasonRestarted        Reason = "restarted"
	ReasonClockOffset      Reason = "clock_offset"
	ReasonRiskCeiling      Reason = "risk_above_ceiling"
	ReasonDraining         Reason = "draining"
	ReasonOverloaded       Reason = "overloaded"
	ReasonRecovered        Reason = "recovered_from_group"
	ReasonDiskLost         Reason = "disk_lost"
)

// Group is what a station knows of the whole group. The empty value means nothing yet.
type Group string

// Group states.
const (
	GroupAllGo     Group = "all_go"
	GroupAllNoGo   Group = "all_no_go"
	GroupUncertain Group = "uncertain"
	GroupSplit     Group = "split"
)

// Execution is the state of the execute command at one station. The empty value means no GO so far,
// or a test decision.
type Execution string

// Execution states.
const (
	ExecutionScheduled Execution = "scheduled"
	ExecutionDue       Execution = "due"
	ExecutionExecuted  Execution = "executed"
	ExecutionMissed    Execution = "missed"
	ExecutionUnknown   Execution = "unknown"
)

// PlanRequest states a group and its constraints. The planner chooses whatever is zero.
type PlanRequest struct {
	Members     []string `json:"members" doc:"Station names, 2 to 64 with this station, which is added if absent."`
	Rounds      int      `json:"rounds,omitempty" minimum:"1" doc:"R, 1 to 10000. The split bound is 1/R. Excludes max_risk."`
	MaxRisk     float64  `json:"max_risk,omitempty" exclusiveMinimum:"0" doc:"Highest acceptable split probability. Excludes rounds."`
	Deadline    Duration `json:"deadline,omitempty" format:"duration" doc:"Time from now to execution, such as 20s; at most 1h."`
	RideThrough Duration `json:"ride_through,omitempty" format:"duration" doc:"Length of an outage that must not split the group."`
}

// OpenRequest asks for a decision. The planner chooses whatever is zero of Rounds (or MaxRisk) and Deadline.
type OpenRequest struct {
	Members        []string `json:"members" doc:"Station names, 2 to 64 with this station, which is added if absent."`
	Action         string   `json:"action" doc:"Text for the controllers, at most 256 bytes."`
	Vote           Vote     `json:"vote,omitempty" enum:"yes,no" doc:"This station's vote. If absent, it votes later like any member."`
	Rounds         int      `json:"rounds,omitempty" minimum:"1" doc:"R, 1 to 10000. The split bound is 1/R. Excludes max_risk."`
	MaxRisk        float64  `json:"max_risk,omitempty" exclusiveMinimum:"0" doc:"Highest acceptable split probability. Excludes rounds."`
	Deadline       Duration `json:"deadline,omitempty" format:"duration" doc:"Time from now to execution, such as 20s; at most 1h."`
	RideThrough    Duration `json:"ride_through,omitempty" format:"duration" doc:"Length of an outage that must not split the group."`
	Test           bool     `json:"test,omitempty" doc:"Run in full and never execute."`
	IdempotencyKey string   `json:"idempotency_key,omitempty" doc:"At most 128 bytes. A repeated request returns the first decision."`
}

// VoteRequest carries a controller's vote.
type VoteRequest struct {
	Vote Vote `json:"vote" enum:"yes,no"`
}

// Decision is one station's view of a decision. If the station has no record of it (outcomes
// recovering, unknown and expired), only the first four fields are certain to be set.
type Decision struct {
	ID        string    `json:"id"`
	Initiator string    `json:"initiator"`
	CreatedAt time.Time `json:"created_at"`
	Outcome   Outcome   `json:"outcome" enum:"pending,go,no_go,abstained,unsaved,recovering,unknown,expired"`

	Reason    Reason    `json:"reason,omitempty" doc:"Why this station has its outcome."`
	HeldUpBy  []string  `json:"held_up_by,omitempty" doc:"The member that vetoed, or those that the last level was waiting for."`
	Group     Group     `json:"group,omitempty" enum:"all_go,all_no_go,uncertain,split" doc:"What this station knows of the whole group."`
	Execution Execution `json:"execution,omitempty" enum:"scheduled,due,executed,missed,unknown"`
	MissedBy  []string  `json:"missed_by,omitempty" doc:"Members known to have saved GO and not executed."`
	Vote      Vote      `json:"vote,omitempty" enum:"yes,no" doc:"This station's vote."`

	Members         []string  `json:"members,omitempty"`
	Action          string    `json:"action,omitempty"`
	Test            bool      `json:"test,omitempty"`
	Rounds          int       `json:"rounds,omitempty"`
	SplitBound      float64   `json:"split_bound,omitempty" doc:"Upper bound on the probability of a split: 1/rounds."`
	PredictedGo     float64   `json:"predicted_go" doc:"The planner's GO probability if every member votes yes."`
	VoteBy          time.Time `json:"vote_by,omitzero"`
	ExecuteAt       time.Time `json:"execute_at,omitzero"`
	ExecuteNotAfter time.Time `json:"execute_not_after,omitzero"`
}

// Filter selects decisions. Zero fields match everything.
type Filter struct {
	// Since (inclusive) and Until (exclusive) bound the creation time.
	Since, Until time.Time
	Outcome      Outcome
	Group        Group
	Execution    Execution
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
}

// ExportFormat is the file format of an export.
type ExportFormat string

// Export formats.
const (
	FormatCSV       ExportFormat = "csv"
	FormatJSONLines ExportFormat = "jsonl"
)

// Plan is one trade-off between deadline and risk. Its durations count from the opening.
type Plan struct {
	Deadline    Duration `json:"deadline"`
	VoteBy      Duration `json:"vote_by"`
	Rounds      int      `json:"rounds"`
	SplitBound  float64  `json:"split_bound"`
	PredictedGo float64  `json:"predicted_go"`
	Topology    string   `json:"topology" doc:"How levels travel."`
}

// PlanTable is the plan that a request would get, and alternatives in order of deadline.
type PlanTable struct {
	Chosen       Plan   `json:"chosen"`
	Alternatives []Plan `json:"alternatives"`
}

// MemberReport is what one member saved. Only Station is set unless Answered is true.
type MemberReport struct {
	Station   string    `json:"station"`
	Answered  bool      `json:"answered"`
	Vote      Vote      `json:"vote,omitempty"`
	Level     int       `json:"level"`
	Outcome   Outcome   `json:"outcome,omitempty"`
	Group     Group     `json:"group,omitempty"`
	Execution Execution `json:"execution,omitempty"`
}

// Inspection is the full account of a decision after its deadline.
type Inspection struct {
	Decision  Decision       `json:"decision"`
	Threshold int            `json:"threshold" doc:"The level needed for GO; 0 if this station never learned it."`
	Complete  bool           `json:"complete" doc:"Whether every member has answered."`
	Members   []MemberReport `json:"members"`
}

// PeerStatus is the measured state of the path to one peer.
type PeerStatus struct {
	Station     string   `json:"station"`
	Reachable   bool     `json:"reachable"`
	RoundTrip   Duration `json:"round_trip"`
	Loss        float64  `json:"loss"`
	ClockOffset Duration `json:"clock_offset"`
}

// Counters count from the start of the station's process.
type Counters struct {
	Opened                  uint64 `json:"opened"`
	Busy                    uint64 `json:"busy"`
	Infeasible              uint64 `json:"infeasible"`
	DatagramsSent           uint64 `json:"datagrams_sent"`
	BytesSent               uint64 `json:"bytes_sent"`
	DatagramsReceived       uint64 `json:"datagrams_received"`
	DatagramsInvalid        uint64 `json:"datagrams_invalid"`
	DatagramsUnknownVersion uint64 `json:"datagrams_unknown_version"`
	SpecsRejected           uint64 `json:"specs_rejected"`
}

// Status is a snapshot of a station.
type Status struct {
	Station             string       `json:"station"`
	Version             string       `json:"version"`
	StartedAt           time.Time    `json:"started_at"`
	Ready               bool         `json:"ready"`
	NotReadyReason      string       `json:"not_ready_reason,omitempty"`
	Draining            bool         `json:"draining"`
	Relay               bool         `json:"relay"`
	ClockOffset         Duration     `json:"clock_offset" doc:"This station's clock minus its peers' clocks."`
	Utilization         float64      `json:"utilization" doc:"Reserved share of the area's capacity; at 1, new decisions get busy."`
	LiveDecisions       int          `json:"live_decisions"`
	RelayedDecisions    int          `json:"relayed_decisions"`
	UnresolvedDecisions int          `json:"unresolved_decisions" doc:"Decisions still being reconciled or recovered."`
	Controllers         int          `json:"controllers" doc:"Connected event listeners with the controller role."`
	Observers           int          `json:"observers" doc:"Connected event listeners with the observer role."`
	Counters            Counters     `json:"counters"`
	Peers               []PeerStatus `json:"peers"`
}

// Role says whether an event listener operates the equipment.
type Role string

// Roles.
const (
	// RoleObserver, the default, receives every event except execute.
	RoleObserver Role = "observer"
	// RoleController also receives execute. The station records the decision as executed when it
	// writes that event, so only the program that switches may use this role.
	RoleController Role = "controller"
)

// EventType is the type of an Event. Ignore types that you do not know.
type EventType string

// Event types.
const (
	// EventProposed asks for a vote. The initiator gets it too; Decision.Vote is set if it has voted.
	EventProposed EventType = "proposed"
	// EventDecided announces a saved outcome. It is not a command to switch.
	EventDecided EventType = "decided"
	// EventUnsaved says that the deadline passed with the outcome not on disk.
	EventUnsaved EventType = "unsaved"
	// EventExecute tells the controller to switch now.
	EventExecute EventType = "execute"
	// EventMissed is the alarm that Event.Member saved GO and did not execute.
	EventMissed EventType = "missed"
	// EventSplit is the alarm that the group's saved outcomes differ.
	EventSplit EventType = "split"
	// EventReconciled says that an uncertain group turned out unanimous.
	EventReconciled EventType = "reconciled"
	// EventExecuteExpired is generated by Stream in place of an execute that reached the caller after
	// execute_not_after. Do not switch. Raise an alarm, because the station has recorded an execution.
	EventExecuteExpired EventType = "execute_expired"
)

// Event is a notification about one decision.
type Event struct {
	// ID is the same in every delivery of the event, also after a restart of the station.
	ID       string    `json:"id"`
	Type     EventType `json:"type"`
	Member   string    `json:"member,omitempty" doc:"For missed: the member that did not execute."`
	Decision Decision  `json:"decision"`
}
