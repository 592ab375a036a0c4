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

// Reason says why a station has its outcome. docs/reference/api.md lists the values; more may be added.
type Reason string

// Reasons.
const (
	ReasonThresholdReached Reason = "threshold_reached"
	ReasonVetoed           Reason = "vetoed"
	ReasonCancelled        Reason = "cancelled"
	ReasonCloned           Reason = "cloned"
	ReasonKeyRevoked       Reason = "key_revoked"
	// ReasonDuplicate means that another attempt of the action, whose ID is the note, was in the way.
	ReasonDuplicate      Reason = "duplicate"
	ReasonRefused        Reason = "refused"
	ReasonNoController   Reason = "no_controller"
	ReasonNoLocalVote    Reason = "no_local_vote"
	ReasonVotesMissing   Reason = "votes_missing"
	ReasonUnreachable    Reason = "unreachable"
	ReasonBelowThreshold Reason = "below_threshold"
	ReasonRestarted      Reason = "restarted"
	ReasonClockOffset    Reason = "clock_offset"
	ReasonUnsupported    Reason = "unsupported"
	ReasonRiskCeiling    Reason = "risk_above_ceiling"
	ReasonDraining       Reason = "draining"
	ReasonOverloaded     Reason = "overloaded"
	ReasonRecovered      Reason = "recovered_from_group"
	ReasonDiskLost       Reason = "disk_lost"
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

// Execution is the state of the execute command at one station; only a Result says what the equipment
// did. The empty value means no GO so far, or a test decision.
type Execution string

// Execution states.
const (
	ExecutionScheduled Execution = "scheduled"
	ExecutionDue       Execution = "due"
	ExecutionExecuted  Execution = "executed"
	ExecutionMissed    Execution = "missed"
	ExecutionUnknown   Execution = "unknown"
)

// Result is a controller's report of what its equipment did. The empty value means no report.
type Result string

// Results.
const (
	ResultSwitched Result = "switched"
	ResultFailed   Result = "failed"
)

// Confirmation is what a station with GO knows of all members' results. The empty value means no GO so
// far, or a test decision.
type Confirmation string

// Confirmation states. Completed is final. So is failed, unless its members had only missed execute and then report switched.
const (
	// ConfirmationPending means that results are missing and not yet overdue.
	ConfirmationPending Confirmation = "pending"
	// ConfirmationCompleted means that every member reported ResultSwitched.
	ConfirmationCompleted Confirmation = "completed"
	// ConfirmationFailed means that the members in Decision.FailedBy did not switch.
	ConfirmationFailed Confirmation = "failed"
	// ConfirmationUnconfirmed means that the results of the members in Decision.Unreported are overdue.
	ConfirmationUnconfirmed Confirmation = "unconfirmed"
)

// Decision is one station's view of a decision. If the station has no record of it (outcomes
// recovering, unknown and expired), only the first four fields are certain to be set.
type Decision struct {
	ID        string    `json:"id"`
	Initiator string    `json:"initiator"`
	CreatedAt time.Time `json:"created_at"`
	Outcome   Outcome   `json:"outcome" enum:"pending,go,no_go,abstained,unsaved,recovering,unknown,expired"`

	Reason        Reason         `json:"reason,omitempty" enum:"threshold_reached,vetoed,cancelled,refused,duplicate,cloned,key_revoked,no_local_vote,votes_missing,unreachable,below_threshold,no_controller,restarted,clock_offset,risk_above_ceiling,unsupported,draining,overloaded,recovered_from_group,disk_lost" doc:"Why this station has its outcome."`
	HeldUpBy      []string       `json:"held_up_by,omitempty" doc:"The member that vetoed or cancelled, or those that the last level was waiting for, as seen from the other members."`
	Note          string         `json:"note,omitempty" doc:"The reason that the member in held_up_by gave."`
	MissingVotes  []string       `json:"missing_votes,omitempty" doc:"While pending: the members whose yes has not reached this station."`
	Unreachable   []string       `json:"unreachable,omitempty" doc:"While pending: the members that are known to be unreachable."`
	Group         Group          `json:"group,omitempty" enum:"all_go,all_no_go,uncertain,split" doc:"What this station knows of all members' outcomes."`
	Execution     Execution      `json:"execution,omitempty" enum:"scheduled,due,executed,missed,unknown" doc:"Whether this station's controller was handed execute."`
	MissedBy      []string       `json:"missed_by,omitempty" doc:"Members known to have saved GO with no controller taking execute."`
	Confirmation  Confirmation   `json:"confirmation,omitempty" enum:"pending,completed,failed,unconfirmed" doc:"After GO: what this station knows of all members' results."`
	FailedBy      []string       `json:"failed_by,omitempty" doc:"Members known not to have switched."`
	FailureCauses []FailureCause `json:"failure_causes,omitempty" doc:"At a centre: what their controllers say, while this is the last failure of the action there."`
	Unreported    []string       `json:"unreported,omitempty" doc:"Once failed or unconfirmed: the members with no known result."`
	Resolution    *Resolution    `json:"resolution,omitempty" doc:"Set once an operator has closed the incident at a control centre."`

	TimeUnverifiedBy    []string `json:"time_unverified_by,omitempty" doc:"Members that have executed, and cannot show that they did so inside the window."`
	ConflictingResultBy []string `json:"conflicting_result_by,omitempty" doc:"The members that refused a result which contradicts their saved result or outcome, or that had GO when they learned that another attempt had switched. A station lists only itself."`

	Vote        Vote      `json:"vote,omitempty" enum:"yes,no" doc:"This station's vote."`
	VotedAt     time.Time `json:"voted_at,omitzero"`
	Result      Result    `json:"result,omitempty" enum:"switched,failed" doc:"The report of this station's controller."`
	ResultAt    time.Time `json:"result_at,omitzero"`
	OpenedBy    string    `json:"opened_by,omitempty" doc:"At the initiator: the name of the token that opened the decision."`
	CancelledBy string    `json:"cancelled_by,omitempty" doc:"At the member that cancelled: the name of the token that did so."`

	Members         []string      `json:"members,omitempty"`
	Action          string        `json:"action,omitempty"`
	Test            bool          `json:"test,omitempty"`
	Rounds          int           `json:"rounds,omitempty"`
	SplitBound      float64       `json:"split_bound,omitempty" doc:"Upper bound on the probability of a split: 1/rounds."`
	ActionID        string        `json:"action_id,omitempty" doc:"The same in every attempt of one action: the first request, its repeats and its retries."`
	RetryOf         string        `json:"retry_of,omitempty" doc:"ID of the previous attempt at this action."`
	TotalSplitBound float64       `json:"total_split_bound,omitempty" doc:"The sum of split_bound over this attempt and all previous ones."`
	PredictedGo     float64       `json:"predicted_go" doc:"The planner's GO probability if every member votes yes."`
	VoteBy          time.Time     `json:"vote_by,omitzero"`
	CommitAt        time.Time     `json:"commit_at,omitzero" doc:"When the levels start. Until then any member can cancel."`
	ExecutionMode   ExecutionMode `json:"execution_mode,omitempty" enum:"fixed,earliest" doc:"The execution field of the opening request."`
	MaxSkew         Duration      `json:"max_skew,omitempty" doc:"How far apart the members' execution windows may open. A yes must name at least this."`
	ExecuteAt       time.Time     `json:"execute_at,omitzero" doc:"With earliest execution: the latest possible time until the outcome is go, then this station's own time. A control centre gives the latest time of any member."`
	ExecuteNotAfter time.Time     `json:"execute_not_after,omitzero"`

	Repeated bool `json:"repeated,omitempty" doc:"Only in the answer to an opening request: an earlier request with this idempotency key opened the decision."`

	CancellationID string   `json:"cancellation_id,omitempty" doc:"Only in the answer to a cancellation: the ID that a retry must name in after_cancellations."`
	Complete       *bool    `json:"complete,omitempty" doc:"Only in the answer to a cancellation: true, since a cancellation that no quorum has saved is a timeout."`
	ConfirmedBy    []string `json:"confirmed_by,omitempty" doc:"Only in the answer to a cancellation: the members that have saved it."`

	MemberStates   []MemberState `json:"member_states,omitempty" doc:"At a control centre, except in events and alarms: what each member has reported."`
	AcknowledgedBy string        `json:"acknowledged_by,omitempty" doc:"At a control centre: the token that last acknowledged an alarm of the decision."`
}

// IsAwaitingConfirmation reports whether the outcome is in progress, or is GO with results that are not yet due.
func (d Decision) IsAwaitingConfirmation() bool {
	return d.Outcome.IsInProgress() || d.Confirmation == ConfirmationPending
}

// Plan is one trade-off between deadline and risk. Its durations count from the opening.
type Plan struct {
	Deadline         Duration `json:"deadline"`
	VoteBy           Duration `json:"vote_by"`
	CommitAt         Duration `json:"commit_at" doc:"When the levels start. Until then any member can cancel."`
	Rounds           int      `json:"rounds"`
	SplitBound       float64  `json:"split_bound"`
	PredictedGo      float64  `json:"predicted_go"`
	ExpectedWait     Duration `json:"expected_wait" doc:"Mean time to execution."`
	ExpectedExposure Duration `json:"expected_exposure" doc:"Mean time from the first saved GO to execution, in which the loss of a member causes an execution split."`
	Unreachable      []string `json:"unreachable,omitempty" doc:"Members that are known to be unreachable. predicted_go assumes that they return in time."`
	ExpectedBytes    int      `json:"expected_bytes" doc:"Predicted traffic of all stations, with UDP and IP headers."`
	Topology         string   `json:"topology" enum:"area,wired,star" doc:"What carries the levels: wired for wired relays alone, star for a member, and else area."`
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
	Vote      Vote      `json:"vote,omitempty" enum:"yes,no"`
	VotedAt   time.Time `json:"voted_at,omitzero"`
	Result    Result    `json:"result,omitempty" enum:"switched,failed"`
	ResultAt  time.Time `json:"result_at,omitzero"`
	Level     int       `json:"level"`
	Outcome   Outcome   `json:"outcome,omitempty" enum:"go,no_go,abstained"`
	Group     Group     `json:"group,omitempty" enum:"all_go,all_no_go,uncertain,split"`
	Execution Execution `json:"execution,omitempty" enum:"scheduled,due,executed,missed,unknown"`
}

// Inspection is the full account of a decision after its deadline.
type Inspection struct {
	Decision  Decision       `json:"decision"`
	Threshold int            `json:"threshold" doc:"The level needed for GO; 0 if this station never learned it."`
	Complete  bool           `json:"complete" doc:"Whether every member has answered."`
	Members   []MemberReport `json:"members"`
}
