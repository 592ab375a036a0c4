package check

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/audit"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// MaxListedViolations limits Result.Violations.
const MaxListedViolations = 1000

// Result is the verdict on a history, and the facts behind it.
type Result struct {
	Header history.Header
	// End is the time of the latest entry.
	End       time.Duration
	Tolerance time.Duration

	// Violations holds the first MaxListedViolations of ViolationCount, and the first of each rule.
	Violations       []Violation
	ViolationCount   int
	ViolationsByRule map[Rule]int

	// Decisions is in order of request number.
	Decisions              []Decision
	Splits, AffectedSplits SplitCount
	Prediction             PredictionCount
	BusyLatencies          []time.Duration
	HasCeilings            bool
	// UnsubmittedCount counts the scenario's decisions that no history has, because their hosts were down.
	// UnsubmittedAllYesCount counts those among them in which every controller would have voted YES.
	UnsubmittedCount, UnsubmittedAllYesCount int
	// Statuses and Reasons count members. A status may also be StatusNotReached or StatusUndetermined.
	Statuses map[decision.Status]int
	Reasons  map[decision.Reason]int
	// LossFreeDecisions counts the decisions to which promise 2 applied.
	LossFreeDecisions int
	// RepeatedExecutes counts execute events that a controller got again under the same event ID.
	RepeatedExecutes int
	// ShortVoteWindows counts the admitted decisions in which a controller had less than vote_time
	// between its proposed event and vote_by.
	ShortVoteWindows int

	Faults          []Fault
	TrafficBySecond []Traffic
	DropsByCause    map[string]uint64
	Machine         Machine
	// UsageByStation is empty if the history has no usage entries.
	UsageByStation []history.Usage
	Centres        []audit.Result
}

// Statuses of members that reported no saved outcome.
const (
	// StatusNotReached means that the member never sent a YES, so that it cannot have saved GO.
	StatusNotReached decision.Status = "not_reached"
	// StatusUndetermined means that the history does not show whether the member saved GO.
	StatusUndetermined decision.Status = "undetermined"
)

// Decision is what became of one request, or of a decision that no recorded request accounts for.
type Decision struct {
	// Submitted is false for the latter, and then Initiator and Members are not set.
	Submitted   bool
	SubmittedAt time.Duration
	Initiator   int
	Members     []int
	Urgent      bool
	// Admitted means that an opening call succeeded. Otherwise Error is that of the last call.
	Admitted bool
	Error    decision.ErrorCode
	// Eligible means that no controller chose NO or stayed silent.
	Eligible bool
	// Affected means that a member was down, paused, dark, partitioned from another, or had a disk fault,
	// a wrong clock or a controller outage.
	Affected bool
	// Faults holds the indexes into Result.Faults of those that touched a member, or a path between two.
	Faults []int

	// Rounds is 0 if the decision did not run.
	Rounds int
	// Deadline is the latest possible execution, after the creation time.
	Deadline    time.Duration
	PredictedGo float64

	// Go means that every member decided GO and, except in a test decision, was told to execute on time.
	Go bool
	// Split means that GO is saved at some members and not at others. Undetermined means that it may be.
	Split, Undetermined bool
	// ExecutionSplit means that some members were told to execute and others were not. It is silent if a
	// member that switched and kept running had no alarm by history.AlarmTimeout after execute_at.
	ExecutionSplit, SilentExecutionSplit bool
	// SwitchFailure means that a controller reported failed. FalseAlarm means that all switched, and that
	// a member had an alarm.
	SwitchFailure, FalseAlarm bool
	// Ceiling is the GO probability of the level protocol on idealized links, if Result.HasCeilings.
	Ceiling float64

	// ExecuteSkew is from the first to the last execute. VetoLatency is from the first NO to the last
	// running member's result. ReleaseLatency is from submission to the last member's early GO.
	// Exposure is from the first member's GO to execute_at, and ConfirmLatency from there until all know
	// that all switched. Wait is from submission to the last execute, with Go. Each is NotMeasured where it does not apply.
	ExecuteSkew, VetoLatency, ReleaseLatency, Exposure, ConfirmLatency, Wait time.Duration
	// Progress is empty unless Wait is measured.
	Progress []GroupProgress
}

// NotMeasured marks a duration that does not apply to a decision.
const NotMeasured time.Duration = -1
