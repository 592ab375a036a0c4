package timing

import (
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// Verdict is what is known of the time of a member's execution.
type Verdict uint8

const (
	// VerdictNone means that there is nothing to save.
	VerdictNone Verdict = iota
	// VerdictOpen means that the member has not executed, and that a later process of this boot can use the timers.
	VerdictOpen
	// VerdictPending means that nothing has yet ruled out a pause before the execution.
	VerdictPending
	// VerdictVerified means that other stations have.
	VerdictVerified
	// VerdictUnverifiable needs the alarm time_unverified.
	VerdictUnverifiable
	// VerdictLate needs the alarm missed.
	VerdictLate
)

// Check is what a decision's record must hold of its Timers.
type Check struct {
	Verdict Verdict
	timers  decision.SavedTimers
	// pending members must be in Record.UnverifiedTimerMembers, and cleared ones leave it.
	self, pending, cleared protocol.MemberSet
}

// GetCheck returns the current Check.
func (t *Timers) GetCheck() Check {
	check := Check{self: t.group.self, pending: t.getPending()}
	check.timers = decision.SavedTimers{ClockID: t.monitor.clockID, CreatedAt: t.createdAt, ExecutedAt: t.executedAt - t.laterPauses}
	check.cleared = (t.audit.reported | t.audit.required) &^ check.pending
	switch {
	case t.state == stateClosed || t.state.isOpen() && t.isRebooted:
		return Check{}
	case t.state.isOpen():
		return Check{Verdict: VerdictOpen, timers: check.timers}
	case t.state == stateOverdue || t.state == stateUnverifiable:
		return Check{Verdict: VerdictUnverifiable, self: t.group.self}
	case t.state == stateVerified:
		// A lag without a verdict is not saved, so that a later process finds it again.
		check.Verdict, check.timers.CreatedAt = VerdictVerified, t.createdAt+t.lag-t.laterPauses
	case t.state == stateLate:
		check.Verdict = VerdictLate
	default:
		check.Verdict = VerdictPending
	}
	return check
}

// Apply changes record, and reports whether that needs a write. VerdictLate leaves the alarm itself to the caller.
func (c Check) Apply(record *decision.Record) (hasChanged bool) {
	isUnverified, members, timers := record.IsTimeUnverified, record.UnverifiedTimerMembers, record.Timers
	switch {
	case c.Verdict == VerdictNone || record.TimeUnverifiedBy&c.self != 0:
	case c.Verdict == VerdictUnverifiable:
		// Without timers, the mark is an alarm.
		isUnverified, members, timers = record.Execution != decision.ExecutionMissed, 0, decision.SavedTimers{}
	case c.Verdict != VerdictOpen && record.Execution == decision.ExecutionMissed:
		isUnverified, members = false, 0
	default:
		if c.Verdict != VerdictOpen {
			isUnverified, members = c.Verdict != VerdictVerified, members&^c.cleared|c.pending
		}
		// Drift needs no write, since a later process measures it again.
		hasMoved := timers.ClockID != c.timers.ClockID || (timers.CreatedAt-c.timers.CreatedAt).Abs() > minWallStep ||
			(timers.ExecutedAt-c.timers.ExecutedAt).Abs() > minWallStep
		if hasMoved && (!record.Finished || isUnverified || members != 0) {
			timers = c.timers
		}
	}
	hasChanged = isUnverified != record.IsTimeUnverified || members != record.UnverifiedTimerMembers || timers != record.Timers
	record.IsTimeUnverified, record.UnverifiedTimerMembers, record.Timers = isUnverified, members, timers
	return hasChanged
}
