package centre

import (
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestEveryAlarmOfACentreHasAnEvent(t *testing.T) {
	t.Parallel()
	d := newDeliveryTest(t, 1, 0)
	record := d.newRecord(stationID, time.Minute)
	record.HasConflictingResult = true
	d.saveRecord(record)
	d.runFor(time.Minute)
	require.Equal(t, "conflicting_result events", d.eventCounts[decision.EventConflictingResult], 1)

	before, err := d.db.FindSummary(record.Spec.ID)
	require.NoError(t, err)
	for _, alarmType := range []database.AlarmType{database.AlarmUncertain, database.AlarmConflictingResult, database.AlarmConflictingResolution} {
		after := *before
		after.Alarms = append(slices.Clip(before.Alarms), database.Alarm{Type: alarmType, Members: 0b10})
		var eventTypes []string
		for _, event := range listEvents(d.now.Wall, []database.Change{{Before: before, After: &after}}) {
			eventTypes = append(eventTypes, string(event.Type))
			require.Equal(t, "the event names the member", event.Member == partnerID, alarmType != database.AlarmUncertain)
		}
		require.Equal(t, "events", eventTypes, []string{alarmType.String()})
	}
}
