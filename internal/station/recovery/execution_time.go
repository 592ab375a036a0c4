package recovery

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/timing"
)

// ApplyTimeCheck saves what is known of the time of an execution, also in a finished record. It returns false if it must be repeated.
func (r *Reconciler) ApplyTimeCheck(now clock.Now, id decision.ID, check timing.Check) bool {
	e, err := r.findEntry(now, id)
	switch {
	case e == nil:
		return err == nil
	case check.Verdict == timing.VerdictLate && e.latest.Execution != decision.ExecutionMissed:
		e.markLate(now)
	case check.Apply(&e.latest):
		e.isDirty = true
	default:
		return true
	}
	return r.retainEntry(now, e)
}

// IsCheckingTime reports whether a record before its confirmation timeout awaits a check of its execution's time, or with
// includesWrites the write that ends one.
func (r *Reconciler) IsCheckingTime(now clock.Now, includesWrites bool) bool {
	isChecking := func(record *decision.Record) bool {
		return record != nil && (r.isVerifyingTime(record) || record.UnverifiedTimerMembers != 0)
	}
	for _, e := range r.entries {
		if now.Mono < e.overdueAt && (isChecking(&e.latest) || includesWrites && isChecking(e.saved)) {
			return true
		}
	}
	return false
}

// addUnverifiedTimerMembers takes the members whose results the record has just gained. They came without a clock sample,
// so the record stays unfinished until the timers have been compared.
func (r *Reconciler) addUnverifiedTimerMembers(e *entry, reported protocol.MemberSet) {
	if r.hasTimersOfThisBoot(&e.latest) {
		e.latest.UnverifiedTimerMembers |= reported & e.others
	}
}

// settleUnverifiedTimerMembers drops the members if their timers could change nothing.
func (r *Reconciler) settleUnverifiedTimerMembers(e *entry) {
	record := &e.latest
	isComparable := r.hasTimersOfThisBoot(record) && record.Timers.ExecutedAt != 0 && record.Execution != decision.ExecutionMissed
	if record.UnverifiedTimerMembers != 0 && !isComparable {
		record.UnverifiedTimerMembers, e.isDirty = 0, true
	}
}

// isVerifyingTime reports whether the engine is still checking the time of the execution. That needs timers of this boot.
func (r *Reconciler) isVerifyingTime(record *decision.Record) bool {
	return record.IsTimeUnverified && r.hasTimersOfThisBoot(record)
}

func (r *Reconciler) hasTimersOfThisBoot(record *decision.Record) bool {
	return record.Timers.ClockID != 0 && record.Timers.ClockID == r.config.ClockID
}

// raiseTimeUnverified turns a doubt that can no longer be removed into an alarm. Without ResultSwitched the group has another one.
func (r *Reconciler) raiseTimeUnverified(now clock.Now, e *entry) {
	record := &e.latest
	if record.IsTimeUnverified && !r.isVerifyingTime(record) && record.Result == decision.ResultSwitched && record.Execution != decision.ExecutionMissed {
		record.IsTimeUnverified, record.TimeUnverifiedBy = false, record.TimeUnverifiedBy|e.self
		e.isDirty, e.acknowledged = true, 0
		e.reopenRecord(now)
		r.repeatAlarmAfterStart(now, e)
	}
}

// repeatAlarmAfterStart is for a controller that reconnects without a cursor. The alarm itself cannot wait, since it must precede the result.
func (r *Reconciler) repeatAlarmAfterStart(now clock.Now, e *entry) {
	if repeatAt := r.startedAt + abstainDelay; now.Mono < repeatAt {
		r.timers.Set(&clock.Timer{Fire: func(now clock.Now) {
			r.host.Emit(decision.Event{Type: decision.EventTimeUnverified, View: r.describeEntry(now, e), Member: r.config.Self})
		}}, repeatAt)
	}
}
