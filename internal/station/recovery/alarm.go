package recovery

import (
	"cmp"
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// A record with an open alarm stays unfinished, so that the alarm survives a restart.

// getAlarms returns those whose cause record shows. alarm.Uncertain keeps a group that no answer can settle among the counted ones.
func getAlarms(record *decision.Record, self fleet.StationID) alarm.Set {
	positions := record.GetPositions(self)
	if record.Resolution != nil {
		found := record.Resolution.FindContradictions(positions)
		if positions.Conflicting = found.Conflicting; found.Failed == 0 {
			return alarm.Missed.If(found.Missed != 0) | alarm.TimeUnverified.If(found.TimeUnverified != 0) | alarm.ConflictingResult.If(positions.Conflicting != 0)
		}
	}
	return alarm.Unconfirmed.If(record.Confirmation == decision.ConfirmationUnconfirmed) |
		alarm.Failed.If(record.Confirmation == decision.ConfirmationFailed) |
		alarm.Missed.If(positions.Missed|positions.Late != 0) |
		alarm.TimeUnverified.If(record.TimeUnverifiedBy != 0) |
		alarm.Uncertain.If(needsResolution(record, self)) |
		alarm.Split.If(record.Group == protocol.GroupSplit) |
		alarm.ConflictingResult.If(positions.Conflicting != 0)
}

// raiseAlarms brings e.alarms up to date with e.latest.
func (r *Reconciler) raiseAlarms(now clock.Now, e *entry) {
	alarms := getAlarms(&e.latest, r.config.Self)
	if alarms&^e.alarms != 0 {
		if e.saved == nil || getAlarms(e.saved, r.config.Self) == e.alarms {
			e.publishAlarmAt = now.Mono + alarmSyncTimeout
		}
		if e.saved == nil || alarms&^getAlarms(e.saved, r.config.Self) != 0 {
			e.latest.AlarmedAt = decision.TruncateTime(now.Wall)
		}
		e.alarmUntil = now.Mono + alarmLifetime
		e.reopenRecord(now)
	}
	e.alarms = alarms
}

func (e *entry) reopenRecord(now clock.Now) {
	e.isRetired, e.askUntil = false, now.Mono+exchangeTimeout
}

// getOpenAlarms keeps unconfirmed open for as long as a missing result can still arrive.
func (r *Reconciler) getOpenAlarms(now clock.Now, e *entry) (open alarm.Set) {
	if e.isRetired {
		return 0
	}
	if now.Mono < e.alarmUntil {
		open = e.alarms.Without(alarm.Unconfirmed)
	}
	// As in the store, a wrong wall clock alone expires nothing.
	isExpired := r.isExpired(now, e.getID()) && now.Mono-e.dueAt >= r.config.Retention
	if record := &e.latest; e.alarms.Has(alarm.Unconfirmed) && !isExpired &&
		slices.ContainsFunc(record.Spec.ListMembers(record.GetUnreported()), r.host.HasStation) {
		open |= alarm.Unconfirmed.If(true)
	}
	return open
}

// setAlarmOnly keeps r.alarm-only in order of age.
func (r *Reconciler) setAlarmOnly(e *entry, isAlarmOnly bool) {
	switch {
	case isAlarmOnly == (e.alarmOnlyEntries != nil):
	case !isAlarmOnly:
		r.alarmOnlyEntries.Remove(e.alarmOnlyEntries)
		e.alarmOnlyEntries = nil
	default:
		e.alarmOnlyEntries = r.alarmOnlyEntries.PushBack(e)
	}
}

// CountAlarms returns the open alarms of the decisions that are not live. An alarm counts even if
// the disk cannot save it.
func (r *Reconciler) CountAlarms(now clock.Now) (counts alarm.Counts) {
	for _, evicted := range r.evicted {
		counts.Add(evicted.open)
	}
	for _, e := range r.entries {
		open := r.getOpenAlarms(now, e).Without(alarm.Uncertain)
		counts.Add(open | alarm.Uncertain.If(r.isLongUncertain(now, e)) | alarm.Unsaved.If(r.isUnsaved(now, e)))
	}
	return counts
}

// isLongUncertain reports whether the group's outcome is still unknown several seconds after the results were due.
func (r *Reconciler) isLongUncertain(now clock.Now, e *entry) bool {
	record, overdueAt := &e.latest, e.overdueAt
	switch {
	case record.Resolution != nil || record.Finished:
		return false
	case record.Group == protocol.GroupUncertain:
		// A start postpones e.overdueAt, and must not end the alarm meanwhile.
		overdueAt = min(overdueAt, e.deadlineAt+r.getResultTime())
	case record.Outcome != protocol.OutcomeNone || r.predatesLoss(e.getID()):
		return false
	}
	return now.Mono >= overdueAt+unknownTimeout
}

// ReportResult records the controller's result for a decision that is not live, and announces it to
// the members. The caller answers its client once IsSaved(id). An unknown outcome may still turn out
// GO, so its result is saved too, and announced only then.
func (r *Reconciler) ReportResult(now clock.Now, id decision.ID, result decision.Result) error {
	view, err := r.Get(now, id)
	if err != nil {
		return err
	}
	e, err := r.findEntry(now, id)
	switch {
	case err != nil:
		return err
	case e != nil && now.Mono < e.dueAt:
		return decision.NewError(decision.CodeTooEarly, "result", "decision %s has not reached execute_at", id)
	case view.Status == decision.StatusRecovering, view.Status == decision.StatusUnknown && r.isAwaitingRecord(id, e):
		return newRecoveringError(id)
	case view.Status != decision.StatusGo && (view.Status != decision.StatusUnknown || e == nil):
		return cmp.Or[error](r.markConflictingResult(now, e, result),
			decision.NewError(decision.CodeConflict, "result", "decision %s is %q at this station, and only %q has a result", id, view.Status, decision.StatusGo))
	}
	changed, err := e.latest.SetResult(r.config.Self, result, now.Wall)
	if !changed {
		return cmp.Or(r.markConflictingResult(now, e, result), err)
	}
	if !r.retainEntry(now, e) {
		return newBusyError("reconciled or inspected", maxEntries)
	}
	e.isDirty, e.owesResult, e.acknowledged = true, true, 0
	e.reopenRecord(now)
	return nil
}

// markConflictingResult saves that refused contradicts the record, if it does. e may be nil.
func (r *Reconciler) markConflictingResult(now clock.Now, e *entry, refused decision.Result) error {
	switch {
	case e == nil || !e.latest.MarkConflictingResult(refused):
	case !r.retainEvidence(now, e):
		return newBusyError("reconciled or inspected", maxEvidenceEntries)
	default:
		e.setConflictingResult(now)
	}
	return nil
}

func newRecoveringError(id decision.ID) error {
	return decision.NewRetryError(decision.CodeUnavailable, "the station is recovering decision %s", id)
}

func (e *entry) markLate(now clock.Now) {
	e.latest.Execution, e.latest.WasLate, e.latest.IsTimeUnverified = decision.ExecutionMissed, true, false
	e.latest.AddLateMembers(e.self)
	e.isDirty, e.acknowledged = true, 0
	e.reopenRecord(now)
}

// isAwaitingRecord reports whether the disk has no record of id, and may still get one. e may be nil.
func (r *Reconciler) isAwaitingRecord(id decision.ID, e *entry) bool {
	if e != nil {
		return e.saved == nil
	}
	l := r.lookups[id]
	return l != nil && !r.isExhausted(l)
}

// IsSaved reports whether the result, the conflicting result and the resolution, if there are any, are on disk.
func (r *Reconciler) IsSaved(id decision.ID) bool {
	e := r.entries[id]
	return e == nil || e.saved == nil || e.saved.Result == e.latest.Result && e.saved.Resolution == e.latest.Resolution &&
		e.saved.HasConflictingResult == e.latest.HasConflictingResult
}
