package recovery

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// A centre of 0.5.0 sends no group, and omits the marks of a member that has switched late.
func TestResultOfAnotherMemberCountsOnlyFromACentreThatSendsItsMarks(t *testing.T) {
	for group, expected := range map[protocol.Group]alarm.Counts{protocol.GroupNone: {alarm.Unconfirmed: 1}, protocol.GroupAllGo: {}} {
		c := newTestCluster(t, 2, 1)
		s := c.stations[0]
		c.stations[1].reconciler = nil
		id := c.executeDecision(switched, noResult)
		c.runFor(time.Minute)
		s.assertAlarms(alarm.Counts{alarm.Unconfirmed: 1})

		answer := item{id: id, kind: itemState, state: memberState{threshold: k, memberStateSets: memberStateSets{savedGo: 0b11, switched: 0b11}}}
		answer.state.report.Group = group
		s.reconciler.receiveCentreAnswer(c.getNow(), &answer)
		s.advance()
		c.runFor(time.Minute)
		s.assertAlarms(expected)
	}
}
