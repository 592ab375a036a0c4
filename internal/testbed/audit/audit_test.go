package audit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

const centreIndex = 4

var testID = decision.ID{1}

func newTestAudit() *Audit {
	a := new(Audit)
	a.Append(&history.Entry{Kind: history.KindHeader, Header: &history.Header{Stations: []history.Station{
		{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}, {Name: "c00", IsCentre: true}, {Name: "c01", IsCentre: true},
	}}})
	return a
}

func (a *Audit) recordCentre(t *testing.T, states ...client.MemberState) (isCaughtUp bool) {
	entries, isCaughtUp, err := a.ReadCentres([]int{centreIndex}, func(_ int, visit Visitor) error {
		visit(&client.Decision{ID: testID.String(), MemberStates: states}, "")
		return nil
	})
	require.NoError(t, err)
	for index := range entries {
		a.Append(&entries[index])
	}
	return isCaughtUp
}

func TestAuditFindsMissingAndWrongRecordsOfLaterParts(t *testing.T) {
	a := newTestAudit()
	a.Append(&history.Entry{Kind: history.KindCentreAlarm, Time: 3 * time.Second, Station: centreIndex, Decision: testID, Event: decision.EventFailed})
	states := []client.MemberState{
		{Station: "a", Outcome: client.OutcomeGo, Result: client.ResultSwitched}, {Station: "b", Outcome: client.OutcomeGo},
		{Station: "c", Outcome: client.OutcomeNoGo, Result: client.ResultSwitched}, {Station: "d"},
	}
	require.True(t, a.recordCentre(t, states...), "isCaughtUp with no member's entry")
	a.Append(&history.Entry{Kind: history.KindEvent, Time: 2 * time.Second, Decision: testID, Event: decision.EventUnconfirmed})
	a.Append(&history.Entry{Kind: history.KindEvent, Time: 2 * time.Second, Decision: testID, Event: decision.EventMissed})
	for station := range 4 {
		a.Append(&history.Entry{Kind: history.KindEvent, Time: time.Second, Station: station, Decision: testID, Event: decision.EventFailed, View: history.View{Status: decision.StatusGo}})
		a.Append(&history.Entry{Kind: history.KindReported, Station: station, Decision: testID, Result: decision.ResultSwitched})
	}
	require.Equal(t, []Result{{
		Centre: "c00", IsRead: true, DecisionCount: 1, RecordCount: 4, MissingCount: 2, MissingStations: []string{"b", "d"}, WrongCount: 1,
		AlarmCount: 3, RaisedCount: 2, AlarmDelayP50S: 2, MaxAlarmDelayS: 2,
	}, {Centre: "c01"}}, a.ListResults(), "results")
	require.False(t, a.recordCentre(t, states...), "isCaughtUp")
}

func TestOnlyALostDiskTurnsAbstainedIntoNoGo(t *testing.T) {
	for reason, expected := range map[decision.Reason]int{decision.ReasonBelowThreshold: 2, decision.ReasonRecovered: 1} {
		a := newTestAudit()
		for station := range 2 {
			a.Append(&history.Entry{Kind: history.KindResult, Station: station, Decision: testID, View: history.View{Status: decision.StatusNoGo, Reason: reason}})
		}
		a.recordCentre(t, client.MemberState{Station: "a", Outcome: client.OutcomeAbstained}, client.MemberState{Station: "b", Outcome: client.OutcomeGo})
		require.Equal(t, expected, a.ListResults()[0].WrongCount, "wrong records with reason "+string(reason))
	}
}

func TestCentreAgreesWithAMemberOnceFaultsHaveEnded(t *testing.T) {
	for expected, change := range map[string]func(member, centre *history.Entry){
		"":          func(_, _ *history.Entry) {},
		"the group": func(_, centre *history.Entry) { centre.View.Group = protocol.GroupUncertain },
		"the vote":  func(_, centre *history.Entry) { centre.Members[0].Vote = protocol.VoteNone },
		"the alarm": func(member, _ *history.Entry) { member.Event = decision.EventMissed },
		"settled":   func(_, centre *history.Entry) { centre.Event = decision.EventUnconfirmed },
	} {
		for readAt, isHealed := range map[time.Duration]bool{time.Minute: true, 20 * time.Second: false} {
			a, view := newTestAudit(), history.View{Status: decision.StatusGo, Group: protocol.GroupAllGo, Confirmation: decision.ConfirmationCompleted}
			member := history.Entry{Kind: history.KindEvent, Decision: testID, Event: decision.EventCompleted, View: view}
			centre := history.Entry{Kind: history.KindCentreRecord, Station: centreIndex, Decision: testID, View: view, Members: []history.MemberRecord{{Status: decision.StatusGo, Vote: protocol.VoteYes}}}
			change(&member, &centre)
			for _, entry := range []history.Entry{
				{Kind: history.KindFault, Fault: &history.Fault{Kind: history.FaultLoss, End: 10 * time.Second}},
				{Kind: history.KindVoted, Decision: testID, Vote: protocol.VoteYes}, member, centre, {Kind: history.KindCentreRead, Station: centreIndex, Time: readAt},
			} {
				a.Append(&entry)
			}
			disagreement := a.ListResults()[0].Disagreement
			require.Equal(t, isHealed && expected != "", disagreement != "", "%q at %v", expected, readAt)
			if isHealed {
				require.Contains(t, disagreement, expected)
			}
		}
	}
}
