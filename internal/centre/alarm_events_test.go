package centre

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestEveryAlarmOfACentreHasAnEvent(t *testing.T) {
	t.Parallel()
	d := newDeliveryTest(t, 1, 0)
	record := d.newRecord(stationID, time.Minute)
	record.HasConflictingResult = true
	d.saveRecord(record)
	d.runFor(time.Minute)
	require.Equal(t, 1, d.eventCounts[decision.EventConflictingResult], "conflicting_result events")

	before, err := d.db.FindSummary(record.Spec.ID)
	require.NoError(t, err)
	for _, alarmType := range []alarm.Type{alarm.Uncertain, alarm.ConflictingResult, alarm.ConflictingResolution} {
		after := *before
		after.Alarms = append(slices.Clip(before.Alarms), database.Alarm{Type: alarmType, Members: 0b10})
		var eventTypes []string
		for _, event := range listEvents(d.now.Wall, []database.Change{{Before: before, After: &after}}) {
			eventTypes = append(eventTypes, string(event.Type))
			require.Equal(t, alarmType != alarm.Uncertain, event.Member == partnerID, "the event names the member")
		}
		require.Equal(t, []string{alarmType.String()}, eventTypes, "events")
	}
}
