package recovery

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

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
