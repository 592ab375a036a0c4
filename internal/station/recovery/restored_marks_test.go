package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func TestReplacedDiskRegainsItsConflictingResult(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	s, spec := c.stations[0], c.newSpec(c.stations...)
	spec.CommitAt = time.Second
	c.runFor(testDeadline)
	for _, member := range c.stations {
		member.release(member.closeWithResult(newOpenRecord(spec, k+1), decision.ResultFailed))
	}
	c.runFor(time.Minute)
	require.Equal(t, decision.CodeConflict, getErrorCode(s.reportResult(spec.ID, decision.ResultSwitched)), "error code")
	c.runFor(time.Minute)
	s.startOnLostDisk()
	c.runFor(time.Minute)
	view, err := s.getView(spec.ID)
	require.NoError(t, err)
	require.Equal(t, []fleet.StationID{spec.Members[0]}, view.ConflictingResultBy, "ConflictingResultBy")
}

func TestMissedExecutionThatTheGroupRestoresMayHaveBeenLate(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	s, other, spec := c.stations[0], c.stations[1], c.newSpec(c.stations...)
	spec.CommitAt = time.Second
	c.runFor(testDeadline)
	late := s.closeWithResult(newOpenRecord(spec, k+1), decision.ResultNone)
	late.Execution, late.WasLate = decision.ExecutionMissed, true
	s.release(late)
	other.release(other.closeWithResult(newOpenRecord(spec, k+1), decision.ResultFailed))
	c.runFor(time.Minute)
	s.startOnLostDisk()
	c.runFor(time.Minute)
	restored := s.disk.records[spec.ID]
	require.Equal(t, []any{decision.ExecutionMissed, true}, []any{restored.Execution, restored.WasLate}, "Execution and WasLate")
}
