package recovery

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// IsCheckingTime reports whether a record before its confirmation timeout awaits a check of its execution's time, or with
// includesWrites the write that ends one.
func (r *Reconciler) IsCheckingTime(now clock.Now, includesWrites bool) bool {
	for _, e := range r.tracked {
		if now.Mono < e.OverdueAt && (e.isCheckingTime(&e.Latest) || includesWrites && e.isCheckingTime(e.GetSaved())) {
			return true
		}
	}
	return false
}

func (e *trackedEntry) isCheckingTime(record *decision.Record) bool {
	return record != nil && (e.isVerifyingTime(record) || record.UnverifiedTimerMembers != 0)
}

// addUnverifiedTimerMembers takes the members whose results the record has just gained. They came without a clock sample,
// so the record stays unfinished until the timers have been compared.
func (e *trackedEntry) addUnverifiedTimerMembers(reported protocol.MemberSet) {
	if e.hasTimersOfThisBoot(&e.Latest) {
		e.Latest.UnverifiedTimerMembers |= reported & e.Others
	}
}

// settleUnverifiedTimerMembers drops the members if their timers could change nothing.
func (e *trackedEntry) settleUnverifiedTimerMembers() {
	record := &e.Latest
	isComparable := e.hasTimersOfThisBoot(record) && record.Timers.ExecutedAt != 0 && record.Execution != decision.ExecutionMissed
	if record.UnverifiedTimerMembers != 0 && !isComparable {
		record.UnverifiedTimerMembers = 0
		e.MarkDirty()
	}
}

// isVerifyingTime reports whether the engine is still checking the time of the execution. That needs timers of this boot.
func (e *trackedEntry) isVerifyingTime(record *decision.Record) bool {
	return record.IsTimeUnverified && e.hasTimersOfThisBoot(record)
}

func (e *trackedEntry) hasTimersOfThisBoot(record *decision.Record) bool {
	return record.Timers.ClockID != 0 && record.Timers.ClockID == e.config.ClockID
}

// raiseTimeUnverified turns a doubt that can no longer be removed into an alarm. Without ResultSwitched the group has another one.
func (e *trackedEntry) raiseTimeUnverified(now clock.Now) {
	record := &e.Latest
	if record.IsTimeUnverified && !e.isVerifyingTime(record) && record.Result == decision.ResultSwitched && record.Execution != decision.ExecutionMissed {
		record.IsTimeUnverified, record.TimeUnverifiedBy = false, record.TimeUnverifiedBy|e.Self
		e.acknowledged = 0
		e.MarkDirty()
		e.reopenRecord(now)
		e.repeatAlarmAfterStart(now)
	}
}

// repeatAlarmAfterStart is for a controller that reconnects without a cursor. The alarm itself cannot wait, since it must precede the result.
func (e *trackedEntry) repeatAlarmAfterStart(now clock.Now) {
	if repeatAt := e.origin.StartedAt + lifecycle.AbstainDelay; now.Mono < repeatAt {
		e.timers.Set(&clock.Timer{Fire: func(now clock.Now) {
			e.records.Emit(decision.Event{Type: decision.EventTimeUnverified, View: e.records.Describe(now, e.Entry), Member: e.config.Self})
		}}, repeatAt)
	}
}
