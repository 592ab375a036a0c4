package centre

import (
	"cmp"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// listEvents returns the events that a member would emit for the same changes, except execute, and one for each alarm that only a centre raises.
func listEvents(now time.Time, changes []database.Change) (events []decision.Event) {
	for _, change := range changes {
		// The members' states change with no event, so an event would hold an arbitrary part of them.
		before, after := change.Before.BuildGroupView(now), change.After.BuildGroupView(now)
		addEvent := func(isDue bool, eventType decision.EventType) {
			if isDue {
				events = append(events, decision.Event{Type: eventType, View: after})
			}
		}
		addMemberEvents := func(eventType decision.EventType, members, announced []fleet.StationID) {
			for _, member := range members {
				if !slices.Contains(announced, member) {
					events = append(events, decision.Event{Type: eventType, View: after, Member: member})
				}
			}
		}
		opened := change.After.GetOpenAlarms() &^ change.Before.GetOpenAlarms()
		// These are announced even if the centre knows of their end already.
		raised := change.After.Raised &^ change.Before.Raised
		isUnanimous := after.Group == protocol.GroupAllGo || after.Group == protocol.GroupAllNoGo
		addEvent(change.Before.Spec == nil && after.Status == decision.StatusPending, decision.EventProposed)
		addEvent(opened.Has(alarm.Unsaved) || raised&feed.RaisedUnsaved != 0, decision.EventUnsaved)
		addEvent(!before.Status.IsSaved() && after.Status.IsSaved(), decision.EventDecided)
		addEvent(before.Group == protocol.GroupUncertain && isUnanimous, decision.EventReconciled)
		addEvent(opened.Has(alarm.Split), decision.EventSplit)
		addMemberEvents(decision.EventTimeUnverified, after.TimeUnverifiedBy, before.TimeUnverifiedBy)
		addMemberEvents(decision.EventMissed, after.MissedBy, before.MissedBy)
		addEvent(raised&feed.RaisedUnconfirmed != 0 && !change.Before.IsOverdue && after.Confirmation == decision.ConfirmationCompleted, decision.EventUnconfirmed)
		isSettled := after.Confirmation != decision.ConfirmationNone && after.Confirmation != decision.ConfirmationPending
		addEvent(isSettled && after.Confirmation != before.Confirmation, decision.EventType(after.Confirmation))
		if before.Confirmation == decision.ConfirmationFailed {
			added := change.After.FindAlarmCauses()[alarm.Failed] &^ change.Before.FindAlarmCauses()[alarm.Failed]
			addMemberEvents(decision.EventFailed, after.Spec.ListMembers(added), nil)
		} else {
			addMemberEvents(decision.EventFailed, after.ListRenewedFailures(), nil)
		}
		addEvent(before.Resolution == nil && after.Resolution != nil, decision.EventResolved)
		for _, occurrence := range change.After.Alarms[min(len(change.Before.Alarms), len(change.After.Alarms)):] {
			if len(change.Before.Alarms) > 0 {
				occurrence.Members = cmp.Or(occurrence.Members&^change.Before.FindAlarmCauses()[occurrence.Type], occurrence.Members)
			}
			events = append(events, ListCentreAlarmEvents(&after, &occurrence)...)
		}
	}
	return events
}

// ListCentreAlarmEvents returns the events of an alarm that only a centre raises, and otherwise nil. view is that of its decision.
func ListCentreAlarmEvents(view *decision.View, occurrence *database.Alarm) (events []decision.Event) {
	event := decision.Event{Type: decision.EventType(occurrence.Type.String()), View: *view}
	switch occurrence.Type {
	case alarm.Uncertain:
		events = append(events, event)
	case alarm.ConflictingResult, alarm.ConflictingResolution:
		// A conflict has an event for each member, so that a further member's has another ID.
		for _, event.Member = range view.Spec.ListMembers(occurrence.Members) {
			events = append(events, event)
		}
	default:
	}
	return events
}
