package audit

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

func TestCompareFindsMissingAndWrongFacts(t *testing.T) {
	a, id := New("c00"), decision.ID{1}
	a.Append(&history.Entry{Kind: history.KindHeader, Header: &history.Header{Stations: []history.Station{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d"}}}})
	for station := range 4 {
		a.Append(&history.Entry{Kind: history.KindEvent, Time: time.Second, Station: station, Decision: id, Event: decision.EventFailed, View: history.View{Status: decision.StatusGo}})
		a.Append(&history.Entry{Kind: history.KindReported, Station: station, Decision: id, Result: decision.ResultSwitched})
	}
	a.AddCentreEvent(id, decision.EventFailed, 3*time.Second)
	result, err := a.Compare(func(visit func(*client.Decision)) error {
		visit(&client.Decision{ID: id.String(), Members: []string{"a", "b", "c", "d"}, MemberStates: []client.MemberState{
			{Station: "a", Outcome: client.OutcomeGo, Result: client.ResultSwitched}, {Station: "b", Outcome: client.OutcomeGo},
			{Station: "c", Outcome: client.OutcomeNoGo, Result: client.ResultSwitched}, {Station: "d"},
		}})
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, "result", result, Result{
		Centre: "c00", DecisionCount: 1, FactCount: 4, MissingCount: 2, WrongCount: 1, AlarmCount: 1, AlarmDelays: []time.Duration{2 * time.Second},
	})
	require.ErrorContains(t, result.Check(), "contradicts 1")
}
