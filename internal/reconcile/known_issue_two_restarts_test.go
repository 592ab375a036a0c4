package reconcile

import (
	"errors"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueTwoRestartsBeforeTheCloseLeaveTheGroupUncertain(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	open := newOpenRecord(c.newSpec(c.stations...), k-1)
	open.Timers = decision.SavedTimers{ClockID: 1, CreatedAt: c.mono}
	c.runFor(5 * time.Second)
	for _, s := range c.stations {
		s.disk.records[open.Spec.ID] = open
		s.start()
		s.reconciler.config.ClockID = open.Timers.ClockID
	}
	c.runFor(time.Minute)
	saved := c.stations[0].disk.records[open.Spec.ID]
	require.Equal(t, "outcome", saved.Outcome, protocol.OutcomeAbstained)
	var violation error
	if saved.Group != protocol.GroupAllNoGo {
		violation = errors.New("the group is not all_no_go, although each member has restarted before it could switch")
	}
	require.KnownIssue(t, violation)
}
