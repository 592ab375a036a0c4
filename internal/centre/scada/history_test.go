package scada

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestReverseActionCountsBeforeEveryMemberHasReportedItsResultTime(t *testing.T) {
	executeAt := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	switched := history{{
		Spec: decision.Spec{ID: decision.GetLowestID(executeAt)}, Status: decision.StatusGo, Confirmation: decision.ConfirmationCompleted,
		Members: []decision.MemberState{{}, {ResultAt: executeAt.Add(-time.Second)}}, ChangedAt: executeAt,
	}}
	for reverseLead, expectsRefusal := range map[time.Duration]bool{500 * time.Millisecond: false, 1500 * time.Millisecond: true} {
		_, refusal := (&actionFacts{views: switched, otherSwitchOpenedAt: executeAt.Add(-reverseLead)}).evaluateCommand(executeAt.Add(10 * time.Second))
		require.Equal(t, expectsRefusal, refusal != nil, reverseLead)
	}
}

func TestRefusedDecisionReplacesOnlyAStateThatHadEnded(t *testing.T) {
	openedAt := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	switched := decision.View{
		Spec: decision.Spec{ID: decision.GetLowestID(openedAt)}, Status: decision.StatusGo, Confirmation: decision.ConfirmationCompleted,
		Members: []decision.MemberState{{ResultAt: openedAt.Add(10 * time.Second)}},
	}
	for _, test := range []struct {
		reason   decision.Reason
		delay    time.Duration
		expected State
	}{
		{decision.ReasonRefused, time.Minute, StateNoGo},
		{decision.ReasonRefused, time.Second, StateSwitched},
		{decision.ReasonDuplicate, time.Minute, StateSwitched},
	} {
		later := decision.View{Spec: decision.Spec{ID: decision.GetLowestID(openedAt.Add(test.delay))}, Status: decision.StatusNoGo, Reason: test.reason}
		now := openedAt.Add(2 * time.Minute)
		state, _ := history{later, switched}.keepRelevant(now).findState(now)
		require.Equal(t, test.expected, state, "%+v", test)
	}
}
