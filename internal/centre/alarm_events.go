package centre

import (
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/decision"
)

// centreEventByAlarm has the alarms for which a member emits no event.
var centreEventByAlarm = map[database.AlarmType]decision.EventType{
	database.AlarmUncertain:             decision.EventUncertain,
	database.AlarmConflictingResult:     decision.EventConflictingResult,
	database.AlarmConflictingResolution: decision.EventConflictingResolution,
}

// listCentreEvents returns an event with view for each such alarm that change has raised.
func listCentreEvents(change database.Change, view *decision.View) (events []decision.Event) {
	for _, alarm := range change.After.Alarms[min(len(change.Before.Alarms), len(change.After.Alarms)):] {
		if eventType, found := centreEventByAlarm[alarm.Type]; found {
			events = append(events, decision.Event{Type: eventType, View: *view})
		}
	}
	return events
}
