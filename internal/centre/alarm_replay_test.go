package centre_test

import (
	"bufio"
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// waitForStreamLine returns the rest of the first line with prefix in the event stream that follows cursor.
func (s *scriptedFleet) waitForStreamLine(cursor, prefix string) string {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.server.URL+"/v1/events?cursor="+cursor, nil)
	require.NoError(s.t, err)
	request.Header.Set("Authorization", "Bearer "+testToken)
	response, err := http.DefaultClient.Do(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if rest, isFound := strings.CutPrefix(lines.Text(), prefix); isFound {
			return rest
		}
	}
	s.t.Fatalf("the stream has no line that starts with %q", prefix)
	return ""
}

func TestResumedStreamHasTheAlarmsOfTheCentre(t *testing.T) {
	t.Parallel()
	// The cursor of another process makes the centre regenerate its events.
	cursor := startScriptedFleet(t).waitForStreamLine("", "id: ")
	s := startScriptedFleet(t)
	conflicting, old := s.newIncident(decision.ConfirmationCompleted), s.newIncident(decision.ConfirmationFailed)
	conflicting.HasConflictingResult = true
	old.Spec.ID, old.Failed = decision.NewID(time.Now().Add(-48*time.Hour), 1, [6]byte{}), 0b010
	for _, record := range []*decision.Record{conflicting, old} {
		_, _, err := centre.SaveReports(s.db, time.Now(), []centre.ReceivedReport{s.newReport(1, feed.NewRecordEntry(record, 1))})
		require.NoError(t, err)
	}
	for _, eventType := range []string{"conflicting_result", "failed"} {
		s.waitForStreamLine(cursor, "event: "+eventType)
	}
}

func TestMalformedReportIsCounted(t *testing.T) {
	t.Parallel()
	s := startScriptedFleet(t)
	event := newReportEvent(s.newReport(1))
	event.Body = append(event.Body, 0xff)
	s.centre.HandleEvent(event)
	registry := prometheus.NewRegistry()
	registry.MustRegister(s.centre)
	families, err := registry.Gather()
	require.NoError(t, err)
	counts := map[string]float64{}
	for _, family := range families {
		counts[family.GetName()] = family.GetMetric()[0].GetCounter().GetValue()
	}
	require.InDelta(t, 1, counts["gonogo_centre_reports_dropped_total"], 0)
}

func TestAlarmHistoryHasATowersAlarmUnderEachOfItsStations(t *testing.T) {
	t.Parallel()
	s := startExtendedFleet(t, 2)
	first, second := centreID+1, centreID+2
	tower := s.fleet.FindByID(first).Tower.Name
	require.NoError(t, s.db.SetStationAlarms(time.Now(), map[database.StationAlarmKey]string{{Station: first, Type: client.AlarmTowerSilent}: tower}))
	for station, expectedCount := range map[fleet.StationID]int{first: 1, second: 1, 1: 0} {
		page, err := s.client.ListAlarmHistory(t.Context(), client.AlarmHistoryRequest{Type: client.AlarmTowerSilent, Member: formatStationName(station)})
		require.NoError(t, err)
		require.Equal(t, expectedCount, min(len(page.Alarms), 1), "alarms of station %d", station)
	}
}
