package recovery

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// publishRecord brings e.published up to date, and emits an event for each fact that this adds.
//
// e.published is e.saved, with one exception: a faulty disk must not silence an alarm. What the group did is
// on the other members' disks, so it is published once its write is late.
func (r *Reconciler) publishRecord(now clock.Now, e *entry) {
	before, record, self := e.published, e.saved, r.config.Self
	if record == nil {
		return
	}
	if now.Mono >= e.publishAlarmAt && record.Outcome != protocol.OutcomeNone && e.alarms&^getAlarms(record, self) != 0 {
		early, latest := *record, &e.latest
		if latest.Group == protocol.GroupSplit {
			early.Group = latest.Group // A unanimous group is no alarm, and a crash would take it back.
		}
		if latest.Confirmation != decision.ConfirmationCompleted {
			early.Confirmation = latest.Confirmation // Nor is completed.
		}
		early.SavedNoGo, early.Missed, early.FarBelowThreshold = latest.SavedNoGo, latest.Missed, latest.FarBelowThreshold
		early.Switched, early.Failed = early.Switched|latest.Switched&e.others, early.Failed|latest.Failed&e.others
		early.TimeUnverifiedBy = latest.TimeUnverifiedBy
		record = &early
	}
	if e.published = record; record == before {
		return
	}
	if before == nil {
		before = &decision.Record{}
	}
	view := r.describeEntry(now, e)
	emitEvent := func(eventType decision.EventType, member fleet.StationID) {
		r.host.Emit(decision.Event{Type: eventType, View: view, Member: member})
	}
	if before.Outcome == protocol.OutcomeNone && record.Outcome != protocol.OutcomeNone {
		emitEvent(decision.EventDecided, 0)
	}
	if before.Group == protocol.GroupUncertain && isUnanimous(record.Group) {
		emitEvent(decision.EventReconciled, 0)
	}
	if before.Group != protocol.GroupSplit && record.Group == protocol.GroupSplit {
		emitEvent(decision.EventSplit, 0)
	}
	for _, member := range record.Spec.ListMembers(record.GetMissed(self) &^ before.GetMissed(self)) {
		emitEvent(decision.EventMissed, member)
	}
	for _, member := range record.Spec.ListMembers(record.TimeUnverifiedBy &^ before.TimeUnverifiedBy) {
		emitEvent(decision.EventTimeUnverified, member)
	}
	// After the event of a resolution, nothing would close this one.
	isResolvedAlready := before.Resolution != nil && record.Confirmation == decision.ConfirmationUnconfirmed && !getAlarms(record, self).Has(alarm.Unconfirmed)
	if before.Confirmation != record.Confirmation && record.Confirmation != decision.ConfirmationPending && !isResolvedAlready {
		emitEvent(decision.EventType(record.Confirmation), 0)
		if record.Confirmation == decision.ConfirmationFailed {
			for _, member := range new(decision.NewView(record, self)).ListRenewedFailures() {
				emitEvent(decision.EventFailed, member)
			}
		}
	}
	if before.Confirmation == decision.ConfirmationFailed && record.Confirmation == decision.ConfirmationFailed {
		for _, member := range record.Spec.ListMembers(record.GetNotSwitched() &^ before.GetNotSwitched()) {
			emitEvent(decision.EventFailed, member)
		}
	}
	if before.Resolution == nil && record.Resolution != nil {
		emitEvent(decision.EventResolved, 0)
	}
}
