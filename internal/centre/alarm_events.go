package centre

import (
	"cmp"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// listCentreEvents returns the events with view for each alarm that change has raised, and for which a member emits none.
// A conflict has one for each member, so that a further member's has another ID.
func listCentreEvents(change database.Change, view *decision.View) (events []decision.Event) {
	for _, occurrence := range change.After.Alarms[min(len(change.Before.Alarms), len(change.After.Alarms)):] {
		eventType := decision.EventType(occurrence.Type.String())
		switch occurrence.Type {
		case alarm.Uncertain:
			events = append(events, decision.Event{Type: eventType, View: *view})
		case alarm.ConflictingResult, alarm.ConflictingResolution:
			added := occurrence.Members
			if len(change.Before.Alarms) > 0 {
				added &^= change.Before.FindAlarmCauses()[occurrence.Type]
			}
			for _, member := range view.Spec.ListMembers(cmp.Or(added, occurrence.Members)) {
				events = append(events, decision.Event{Type: eventType, View: *view, Member: member})
			}
		}
	}
	return events
}
