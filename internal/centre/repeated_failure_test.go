package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func TestFailureAfterAnEndedOneHasANewEventID(t *testing.T) {
	t.Parallel()
	s := startScriptedFleet(t)
	record := s.newIncident(decision.ConfirmationFailed)
	record.Missed = 0b010
	s.saveRecord(record, 2, 3)
	record.Switched, record.Confirmation, record.Result = 0b011, decision.ConfirmationUnconfirmed, decision.ResultSwitched
	s.saveRecord(record, 3)
	record.Failed, record.Confirmation = 0b100, decision.ConfirmationFailed
	_, events, err := centre.SaveReports(s.db, time.Now(), []centre.ReceivedReport{s.newReport(1, feed.NewRecordEntry(record, 1))})
	require.NoError(t, err)
	var eventIDs []string
	for _, event := range events {
		eventIDs = append(eventIDs, event.FormatID())
	}
	require.Equal(t, []string{record.Spec.ID.String() + ".failed", record.Spec.ID.String() + ".failed.3"}, eventIDs, "event IDs")
}
