package recovery

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// A record with an open alarm stays unfinished, so that the alarm survives a restart.

// raiseAlarms brings e.alarms up to date with e.Latest.
func (e *trackedEntry) raiseAlarms(now clock.Now) {
	alarms := lifecycle.GetAlarms(&e.Latest, e.config.Self)
	if alarms&^e.alarms != 0 {
		if e.GetSaved() == nil || alarms&^lifecycle.GetAlarms(e.GetSaved(), e.config.Self) != 0 {
			e.Latest.AlarmedAt = decision.TruncateTime(now.Wall)
		}
		e.alarmUntil = now.Mono + alarmLifetime
		e.reopenRecord(now)
	}
	e.alarms = alarms
}

func (e *trackedEntry) reopenRecord(now clock.Now) {
	e.isRetired, e.askUntil = false, now.Mono+exchangeTimeout
}

// getOpenAlarms keeps unconfirmed open until the results or a resolution arrive. Only a centre resolves, so without one it expires with the record.
func (e *trackedEntry) getOpenAlarms(now clock.Now) (open alarm.Set) {
	if e.isRetired {
		return 0
	}
	if now.Mono < e.alarmUntil {
		open = e.alarms.Without(alarm.Unconfirmed)
	}
	// As in the store, a wrong wall clock alone expires nothing.
	isExpired := len(e.config.Centres) == 0 && e.origin.IsExpired(now, e.GetID()) && now.Mono-e.DueAt >= e.config.Retention
	if e.alarms.Has(alarm.Unconfirmed) && !isExpired {
		open |= alarm.Unconfirmed.If(true)
	}
	return open
}

// CountAlarms returns the open alarms of the decisions that are not live. An alarm counts even if
// the disk cannot save it.
func (r *Reconciler) CountAlarms(now clock.Now) (counts alarm.Counts) {
	for _, evicted := range r.evicted {
		counts.Add(evicted.counted)
	}
	for _, e := range r.tracked {
		counts.Add(e.getCountedAlarms(now))
	}
	return counts
}

func (e *trackedEntry) getCountedAlarms(now clock.Now) alarm.Set {
	return e.getOpenAlarms(now).Without(alarm.Uncertain) | alarm.Uncertain.If(now.Mono >= e.getUncertainAt()) | alarm.Unsaved.If(e.records.IsUnsaved(now, e.Entry))
}

// getUncertainAt returns when an unknown outcome of the group becomes an alarm, several seconds after the results were due, or clock.Never.
func (e *trackedEntry) getUncertainAt() time.Duration {
	record, overdueAt := &e.Latest, e.OverdueAt
	switch {
	case record.Resolution != nil || record.Finished:
		return clock.Never
	case record.Group == protocol.GroupUncertain:
		// A start postpones e.OverdueAt, and must not end the alarm meanwhile.
		overdueAt = min(overdueAt, e.DeadlineAt+e.records.GetResultTime())
	case record.Outcome != protocol.OutcomeNone || e.origin.PredatesLoss(e.GetID()):
		return clock.Never
	}
	return overdueAt + lifecycle.UnknownTimeout
}
