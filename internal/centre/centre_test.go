package centre_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/centre"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func TestLostReplyLeavesTheKeyBoundAndRefusalFreesIt(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	s := startScriptedFleet(t)
	request := client.OpenRequest{Members: []string{formatStationName(2), formatStationName(1)}, Action: "a", IdempotencyKey: "k"}
	otherGroup := request
	otherGroup.Members = []string{formatStationName(2), formatStationName(3)}

	s.setAnswerCall(func(*feed.Call, *feed.Reply) *feed.Reply {
		clear(s.openedByKey)
		return &feed.Reply{Refusal: decision.NewError(decision.CodeBusy, "", "the links are full")}
	})
	_, err := s.client.Open(t.Context(), otherGroup)
	require.ErrorContains(t, err, "the links are full (answered by Station <2>)")

	s.setAnswerCall(func(*feed.Call, *feed.Reply) *feed.Reply { return nil })
	_, err = s.client.Open(t.Context(), request)
	_, isIndeterminate := errors.AsType[*client.IndeterminateError](err)
	require.True(t, isIndeterminate, "indeterminacy after a lost reply")

	s.setAnswerCall(nil)
	_, err = s.client.Open(t.Context(), otherGroup)
	require.Equal(t, client.CodeConflict, client.GetErrorCode(err), "error for the key with another group")
	opened, err := s.client.Open(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []any{true, formatStationName(1), 1}, []any{opened.Repeated, opened.Initiator, s.countOpened()}, "repetition")
}

func TestSilentGroupIsARefusalUnlessItWasAskedBefore(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	s := startScriptedFleet(t)
	request := decision.Request{Members: []string{formatStationName(2), formatStationName(1)}, Action: "a", IdempotencyKey: "k"}
	openRequest := func() error {
		_, _, err := s.centre.Open(t.Context(), request)
		return err
	}
	s.setDownStations(1, 2)
	require.ErrorContains(t, openRequest(), `no member answered within 3.5s; unreachable: "Station <1>" "Station <2>"`)
	require.Zero(t, s.countOpened(), "decisions opened")

	// The refusal has freed the key for another request, whose reply is lost.
	request.Action = "b"
	s.setDownStations()
	s.setAnswerCall(func(*feed.Call, *feed.Reply) *feed.Reply { return &feed.Reply{} })
	require.ErrorContains(t, openRequest(), "the decision may be open")
	s.setDownStations(1, 2)
	require.ErrorContains(t, openRequest(), "the decision may be open")
	s.setDownStations()
	s.setAnswerCall(nil)
	view, isRepeat, err := s.centre.Open(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []any{true, fleet.StationID(1), 1}, []any{isRepeat, view.Spec.ID.Initiator(), s.countOpened()}, "repetition")
}

func TestInvalidRequestsNameTheirField(t *testing.T) {
	t.Parallel()
	s, group := startScriptedFleet(t), []string{formatStationName(1), formatStationName(2)}
	for expected, request := range map[string]client.OpenRequest{
		"members: the group has 1 members":       {Members: group[:1], Action: "a"},
		"is listed twice":                        {Members: []string{group[0], group[0]}, Action: "a"},
		`"North" is a wired relay or a centre`:   {Members: []string{group[0], "North"}, Action: "a"},
		`station "nowhere" is not in the fleet`:  {Members: []string{group[0], "nowhere"}, Action: "a"},
		"action: 257 bytes exceed the limit":     {Members: group, Action: string(make([]byte, 257))},
		"vote: a centre has no vote and no note": {Members: group, Action: "a", Vote: client.VoteYes},
	} {
		_, err := s.client.Open(t.Context(), request)
		require.ErrorContains(t, err, expected)
	}
	_, err := s.client.Get(t.Context(), decision.NewID(time.Now(), 5, [6]byte{}).String(), 0)
	require.Equal(t, client.CodeNotFound, client.GetErrorCode(err), "error for an unknown decision")
	require.Zero(t, s.countOpened(), "decisions opened")
}

func TestGoShowsTheVoteOfAMemberThatHasNotReported(t *testing.T) {
	t.Parallel()
	s := startScriptedFleet(t)
	record := s.newRecord(time.Now().Add(-time.Minute))
	s.saveRecord(&record, record.Spec.Members[1])
	actual, err := s.client.Get(t.Context(), record.Spec.ID.String(), 0)
	require.NoError(t, err)
	require.Equal(t, client.MemberState{Station: formatStationName(record.Spec.Members[1]), Vote: client.VoteYes}, actual.MemberStates[1], "state")
}

func TestSpecOfLostInitiatorComesFromAnotherMember(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	s := startScriptedFleet(t)
	record := s.newRecord(time.Now().Add(-time.Hour))
	member := record.Spec.Members[1]
	entry := feed.NewRecordEntry(&record, member)
	withoutSpec := *entry
	withoutSpec.Spec = nil
	_, _, err := centre.SaveReports(s.db, time.Now().Add(-time.Minute), []centre.ReceivedReport{s.newReport(member, &withoutSpec)})
	require.NoError(t, err)
	callCount := 0
	s.setAnswerCall(func(_ *feed.Call, refusal *feed.Reply) *feed.Reply {
		if callCount++; callCount == 1 {
			return refusal
		}
		return &feed.Reply{Entry: entry}
	})
	testutil.WaitUntil(t, "the listing has the action", func() bool {
		page, err := s.client.List(t.Context(), client.ListRequest{Filter: client.Filter{Member: formatStationName(record.Spec.Members[2])}})
		return err == nil && len(page.Decisions) == 1 && page.Decisions[0].Action == record.Spec.Action
	})
}

func TestListenerThatReconnectsGetsDecisionsThatArrivedLate(t *testing.T) {
	t.Parallel()
	s := startScriptedFleet(t)
	first, late := s.newRecord(time.Now()), s.newRecord(time.Now().Add(-5*time.Hour))
	stream := s.client.NewStream(t.Context(), client.StreamOptions{})
	require.NoError(t, stream.Connect())
	s.saveRecord(&first)
	_, err := stream.Next()
	require.NoError(t, err)
	state := stream.GetState()
	stream.Close()
	// The event ring then loses the listener's position, and the events of the late decision.
	s.saveRecord(&late)
	s.hub.Publish(slices.Repeat([]decision.Event{{Type: decision.EventReconciled, View: decision.View{Spec: first.Spec}}}, 2000))

	stream = s.client.NewStream(t.Context(), client.StreamOptions{State: state})
	defer stream.Close()
	defer time.AfterFunc(30*time.Second, stream.Close).Stop()
	for event := (client.Event{}); event.Type != client.EventCompleted || event.Decision.ID != late.Spec.ID.String(); {
		event, err = stream.Next()
		require.NoError(t, err)
	}
}

func TestUncertainGroupIsAnAlarmOnlyOnceItLasts(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	s := startScriptedFleet(t)
	var record decision.Record
	for _, age := range []time.Duration{0, time.Minute} {
		record = decision.Record{Spec: s.newRecord(time.Now().Add(-age)).Spec, Durable: protocol.Durable{Vote: protocol.VoteYes, Outcome: protocol.OutcomeNoGo}, Group: protocol.GroupUncertain}
		record.Spec.Deadline = time.Hour // With earliest execution, members close long before it.
		var reports []centre.ReceivedReport
		for _, member := range slices.Delete(slices.Clone(record.Spec.Members), 1, 2) {
			reports = append(reports, s.newReport(member, feed.NewRecordEntry(&record, member)))
		}
		_, _, err := centre.SaveReports(s.db, time.Now().Add(-age), reports)
		require.NoError(t, err)
	}
	testutil.WaitUntil(t, "an alarm is open", func() bool { return s.db.GetAlarmCounts()[alarm.Uncertain] > 0 })
	list, err := s.client.ListAlarms(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, []int{1, 1}, []int{list.Counts[client.AlarmUncertain], len(list.Alarms)}, "alarms")
	require.Equal(t, []any{record.Spec.ID.String(), []string{formatStationName(record.Spec.Members[1])}}, []any{list.Alarms[0].Decision.ID, list.Alarms[0].Stations}, "alarm")
	status, err := s.client.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, 1, status.OpenAlarms.Uncertain, "count in the status")
}
