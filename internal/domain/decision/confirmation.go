package decision

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Result is a controller's report of what its equipment did. The first one is final.
type Result string

// Results.
const (
	ResultNone     Result = ""
	ResultSwitched Result = "switched"
	ResultFailed   Result = "failed"
)

// Confirmation is what a member with GO knows of the group's results.
type Confirmation string

// Confirmation states. Completed is final. So is failed, unless its members had only missed execute and then report ResultSwitched.
const (
	// ConfirmationNone means no GO, a test decision, or a record of a version without results.
	ConfirmationNone Confirmation = ""
	// ConfirmationPending means that results are missing and not yet overdue.
	ConfirmationPending Confirmation = "pending"
	// ConfirmationCompleted means that every member reported ResultSwitched.
	ConfirmationCompleted Confirmation = "completed"
	// ConfirmationFailed means that some member did not switch.
	ConfirmationFailed Confirmation = "failed"
	// ConfirmationUnconfirmed means that results are overdue, and no member is known not to have switched.
	ConfirmationUnconfirmed Confirmation = "unconfirmed"
)

// GetUnreported returns the members with no known result.
func (r *Record) GetUnreported() protocol.MemberSet {
	return protocol.AllMembers(len(r.Spec.Members)) &^ (r.Switched | r.Failed)
}

// GetNotSwitched returns the members that reported ResultFailed, or were provably never told to switch.
func (r *Record) GetNotSwitched() protocol.MemberSet {
	return r.Failed | (r.Missed&^r.FarBelowThreshold|r.SavedNoGo)&^r.Switched
}

// AddLateMembers records that members, which have ExecutionMissed, were handed execute. They go into FarBelowThreshold, which
// says nothing else of a member with GO, and which earlier versions save and pass on together with Missed.
func (r *Record) AddLateMembers(members protocol.MemberSet) { r.FarBelowThreshold |= members }

// InferConfirmation returns the state that the member sets prove, for a record with GO that is no test.
func (r *Record) InferConfirmation(isOverdue bool) Confirmation {
	switch {
	case r.GetNotSwitched() != 0:
		return ConfirmationFailed
	case r.GetUnreported() == 0:
		return ConfirmationCompleted
	case isOverdue || r.Confirmation == ConfirmationUnconfirmed:
		return ConfirmationUnconfirmed
	default:
		return ConfirmationPending
	}
}

// UpdateConfirmation stores the result of InferConfirmation, and returns whether it is new.
func (r *Record) UpdateConfirmation(isOverdue bool) (changed bool) {
	before := r.Confirmation
	r.Confirmation = r.InferConfirmation(isOverdue)
	r.WasUnconfirmed = r.WasUnconfirmed || r.Confirmation == ConfirmationUnconfirmed
	return r.Confirmation != before
}

// SetResult records the report of the controller of the station self, and returns whether r changed.
// The caller has checked that the outcome is GO or unknown, and that the deadline has come.
func (r *Record) SetResult(self fleet.StationID, result Result, reportedAt time.Time) (changed bool, err error) {
	switch {
	case r.Spec.Test:
		return false, NewError(CodeConflict, "result", "a test decision executes nothing")
	case r.Result == result:
		return false, nil
	case r.Result != ResultNone:
		return false, NewError(CodeConflict, "result", "the controller has already reported %q, and a result is final", r.Result)
	}
	r.Result, r.ResultAt = result, TruncateTime(reportedAt)
	if r.Outcome == protocol.OutcomeGo {
		r.CountOwnResult(self)
	}
	return true, nil
}

// MarkConflictingResult takes a refused report, and returns whether r changed. A report of ResultFailed
// contradicts only ResultSwitched.
func (r *Record) MarkConflictingResult(refused Result) (changed bool) {
	changed = !r.HasConflictingResult && !r.Spec.Test && (refused == ResultSwitched) != (r.Result == ResultSwitched)
	r.HasConflictingResult = r.HasConflictingResult || changed
	return changed
}

// CountOwnResult adds the station self to the set that Result names. It requires GO, which other members infer from both sets.
func (r *Record) CountOwnResult(self fleet.StationID) {
	index, _ := r.Spec.FindMember(self)
	switch r.Result {
	case ResultSwitched:
		r.Switched |= protocol.OnlyMember(index)
	case ResultFailed:
		r.Failed |= protocol.OnlyMember(index)
	}
}

// MinCommitAt is the least Spec.CommitAt of a new decision. Zero marks a decision of disk format 1.
const MinCommitAt = time.Millisecond

// GathersResults is false for a decision of disk format 1, whose controllers reported no results.
func (s *Spec) GathersResults() bool { return s.CommitAt >= MinCommitAt }
