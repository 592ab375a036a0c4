package centre

import (
	"cmp"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// centreEventByAlarm has the alarms for which a member emits no event.
var centreEventByAlarm = map[database.AlarmType]decision.EventType{
	database.AlarmUncertain:             decision.EventUncertain,
	database.AlarmConflictingResult:     decision.EventConflictingResult,
	database.AlarmConflictingResolution: decision.EventConflictingResolution,
}

// listCentreEvents returns the events with view for each such alarm that change has raised. A conflict has one for each member, so that
// a further member's has another ID.
func listCentreEvents(change database.Change, view *decision.View) (events []decision.Event) {
	for _, alarm := range change.After.Alarms[min(len(change.Before.Alarms), len(change.After.Alarms)):] {
		eventType, found := centreEventByAlarm[alarm.Type]
		if alarm.Type == database.AlarmUncertain {
			events = append(events, decision.Event{Type: eventType, View: *view})
		} else if found {
			added := alarm.Members
			if len(change.Before.Alarms) > 0 {
				added &^= change.Before.FindAlarmCauses()[alarm.Type]
			}
			for _, member := range view.Spec.ListMembers(cmp.Or(added, alarm.Members)) {
				events = append(events, decision.Event{Type: eventType, View: *view, Member: member})
			}
		}
	}
	return events
}
