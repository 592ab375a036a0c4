package reconcile

import (
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueStationCountsALateMemberWithoutAResultAsFailed(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	s, other, spec := c.stations[0], c.stations[1], c.newSpec(c.stations...)
	spec.CommitAt = time.Second
	c.runFor(testDeadline)
	late := s.closeWithResult(newOpenRecord(spec, k+1), decision.ResultNone)
	late.Execution, late.WasLate = decision.ExecutionMissed, true
	s.release(late)
	other.release(other.closeWithResult(newOpenRecord(spec, k+1), decision.ResultSwitched))
	c.runFor(time.Minute)
	view, err := other.getView(spec.ID)
	require.NoError(t, err)
	require.Equal(t, "MissedBy", view.MissedBy, spec.Members[:1])
	var violation error
	if len(view.FailedBy) > 0 {
		violation = fmt.Errorf("FailedBy is %v, although that member took execute and has no result", view.FailedBy)
	}
	require.KnownIssue(t, violation)
}
