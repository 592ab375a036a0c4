package centre_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// newIncident returns a decision of stations 1 to 3, with GO a minute ago, of which only station 1 is known to have switched.
func (s *scriptedFleet) newIncident(confirmation decision.Confirmation) *decision.Record {
	record := s.newRecord(time.Now().Add(-80 * time.Second))
	record.Spec.ID, record.Spec.Members = decision.NewID(record.Spec.ID.CreatedAt(), 1, [6]byte{byte(s.random.Uint32())}), []fleet.StationID{1, 2, 3}
	record.Switched, record.Confirmation = 0b001, confirmation
	return &record
}

func (s *scriptedFleet) waitForAlarms(t *testing.T, expected ...string) {
	t.Helper()
	testutil.WaitUntil(t, fmt.Sprint("the open alarms about decisions are ", expected), func() bool {
		list, err := s.client.ListAlarms(t.Context(), 0)
		require.NoError(t, err)
		var actual []string
		for _, alarm := range list.Alarms {
			if alarm.Decision != nil {
				actual = append(actual, fmt.Sprint(alarm.Number, " ", alarm.Type, " ", alarm.Stations))
			}
		}
		return slices.Equal(actual, expected)
	})
}

func TestCentreRaisesTheAlarmOfMembersThatAllLostContact(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, test := range map[string]struct {
		change   func(*decision.Record)
		expected string
	}{
		"after GO":  {func(*decision.Record) {}, "[Station <2> Station <3>]"},
		"before GO": {func(r *decision.Record) { *r = decision.Record{Spec: r.Spec} }, "[Station <1> Station <2> Station <3>]"},
		"after an execution an hour before the deadline": {func(r *decision.Record) {
			r.Spec.SettleAt, r.Spec.Deadline, r.Spec.CutoffSpan, r.FirstCutoff = time.Hour-time.Second, time.Hour, 10*time.Second, 2*time.Second
		}, "[Station <2> Station <3>]"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startScriptedFleet(t)
			s.setDownStations(1, 2, 3)
			record := s.newIncident(decision.ConfirmationPending)
			completed := *record
			test.change(record)
			s.saveRecord(record, 2, 3)
			s.waitForAlarms(t, "1 unconfirmed "+test.expected)
			completed.Confirmation = decision.ConfirmationCompleted
			s.saveRecord(&completed)
			s.waitForAlarms(t)
		})
	}
}

func TestLateReportIsNoAlarmIfAMemberAnswers(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	s := startScriptedFleet(t)
	record := s.newIncident(decision.ConfirmationCompleted)
	completed := feed.NewRecordEntry(record, 2)
	s.setDownStations(1)
	s.setAnswerCall(func(*feed.Call, *feed.Reply) *feed.Reply { return &feed.Reply{Entry: completed} })
	record.Confirmation = decision.ConfirmationPending
	s.saveRecord(record, 2, 3)
	testutil.WaitUntil(t, "the timer has ended", func() bool { return s.db.ListTimersBefore(time.Now()) == nil })
	page, err := s.client.ListDecisionAlarms(t.Context(), record.Spec.ID.String())
	require.NoError(t, err)
	require.Equal(t, []client.Alarm{}, page.Alarms, "alarms")
}

func TestExecutionTimeIsTheLatestUntilGo(t *testing.T) {
	t.Parallel()
	s := startScriptedFleet(t)
	final := s.newRecord(time.Now())
	final.Spec.SettleAt, final.Spec.Deadline, final.Spec.CutoffSpan, final.FirstCutoff = time.Hour-time.Second, time.Hour, 10*time.Second, 2*time.Second
	atThreshold := final
	atThreshold.Durable, atThreshold.Finished = protocol.Durable{Vote: protocol.VoteYes, Level: final.Threshold}, false
	for index, expected := range []time.Duration{time.Hour, 4400 * time.Millisecond} {
		s.saveRecord([]*decision.Record{&atThreshold, &final}[index])
		page, err := s.client.List(t.Context(), client.ListRequest{})
		require.NoError(t, err)
		d := page.Decisions[0]
		require.Equal(t, []any{client.ExecutionEarliest, expected}, []any{d.ExecutionMode, d.ExecuteAt.Sub(d.CreatedAt)}, "mode and time to execution")
	}
}

func TestAcknowledgementClosesOnlyTheAlarmThatWasShown(t *testing.T) {
	t.Parallel()
	s := startScriptedFleet(t)
	record := s.newIncident(decision.ConfirmationUnconfirmed)
	acknowledge := func(expected client.ErrorCode, numbers ...int) {
		t.Helper()
		_, err := s.client.AcknowledgeAlarms(t.Context(), record.Spec.ID.String(), numbers...)
		require.Equal(t, expected, client.GetErrorCode(err), "error code")
	}
	s.saveRecord(record, 2, 3)
	s.waitForAlarms(t, "1 unconfirmed [Station <2> Station <3>]")
	time.Sleep(time.Millisecond) // Onsets are in whole milliseconds.
	record.Confirmation, record.Failed = decision.ConfirmationFailed, 0b010
	s.saveRecord(record, 2, 3)
	s.waitForAlarms(t, "2 failed [Station <2>]", "1 unconfirmed [Station <3>]")
	acknowledge("")
	acknowledge(client.CodeConflict)
	acknowledge(client.CodeConflict, 1)
	acknowledge(client.CodeInvalid, 2, 3)
	s.waitForAlarms(t, "2 failed [Station <2>]")
	acknowledge("", 2)
	acknowledge("", 2)
	s.waitForAlarms(t)

	record.Failed = 0b110
	s.saveRecord(record, 2, 3)
	s.waitForAlarms(t, "3 failed [Station <2> Station <3>]")
}

func TestHistoryHasOnsetEndAndAcknowledgement(t *testing.T) {
	t.Parallel()
	s := startScriptedFleet(t)
	listHistory := func(request client.AlarmHistoryRequest) (lines []string) {
		request.Limit = 1
		for hasMore := true; hasMore; hasMore = request.PageToken != "" {
			page, err := s.client.ListAlarmHistory(t.Context(), request)
			require.NoError(t, err)
			for _, alarm := range page.Alarms {
				lines = append(lines, fmt.Sprintf("%s %v ended=%t by=%s", alarm.Type, alarm.Stations, !alarm.EndedAt.Before(alarm.RaisedAt), alarm.AcknowledgedBy))
			}
			request.PageToken = page.NextPageToken
		}
		return lines
	}
	report := s.newReport(9)
	for _, report.Health.HasController = range []bool{false, true} {
		s.saveReports(report)
		testutil.WaitUntil(t, "the change is saved", func() bool { return len(s.db.GetStationAlarms()) == 0 == report.Health.HasController })
	}
	between := time.Now()
	record := s.newIncident(decision.ConfirmationUnconfirmed)
	s.saveRecord(record, 2, 3)
	_, err := s.client.AcknowledgeAlarms(t.Context(), record.Spec.ID.String())
	require.NoError(t, err)
	record.Confirmation, record.Failed, record.Switched = decision.ConfirmationFailed, 0b010, 0b101
	s.saveRecord(record, 2, 3)

	all := []string{"failed [Station <2>] ended=false by=", "unconfirmed [Station <2> Station <3>] ended=true by=default", "no_controller [Station <9>] ended=true by="}
	for request, expected := range map[client.AlarmHistoryRequest][]string{
		{}: all, {Since: between}: all[:2], {Until: between}: all[2:], {Since: between, Until: between.Add(-time.Hour)}: nil,
		{About: client.AboutDecision}: all[:2], {Type: client.AlarmUnconfirmed}: all[1:2],
		{Member: formatStationName(9)}: all[2:], {Member: formatStationName(1)}: all[:2],
	} {
		require.Equal(t, expected, listHistory(request), fmt.Sprintf("history for %+v", request))
	}

	// The client omits a zero Until.
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, s.server.URL+"/v1/alarms/history?until=0001-01-01T00:00:00Z", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+testToken)
	response, err := s.server.Client().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var page client.AlarmPage
	require.NoError(t, json.NewDecoder(response.Body).Decode(&page))
	require.Equal(t, []int{http.StatusOK, 0}, []int{response.StatusCode, len(page.Alarms)}, "status and alarm count before the zero time")
}

func TestNoGoNamesTheMemberThatRestartedOrDrained(t *testing.T) {
	t.Parallel()
	s := startScriptedFleet(t)
	for _, reason := range []decision.Reason{decision.ReasonRestarted, decision.ReasonDraining} {
		record := decision.Record{Spec: s.newIncident("").Spec, Durable: protocol.Durable{Outcome: protocol.OutcomeNoGo}, Group: protocol.GroupAllNoGo}
		record.Reason, record.HeldUpBy = decision.ReasonBelowThreshold, 0b100
		s.saveRecord(&record, 3)
		record.Reason, record.HeldUpBy = reason, 0
		s.saveRecord(&record, 1, 2)
		d, err := s.client.Get(t.Context(), record.Spec.ID.String(), 0)
		require.NoError(t, err)
		require.Equal(t, []any{client.Reason(reason), []string{formatStationName(3)}}, []any{d.Reason, d.HeldUpBy}, "cause")
	}
}
