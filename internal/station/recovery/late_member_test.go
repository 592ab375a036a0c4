package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/timing"
)

func TestLateMemberIsUnreportedUntilItsResultArrives(t *testing.T) {
	for result, expected := range map[decision.Result]decision.Confirmation{
		decision.ResultSwitched: decision.ConfirmationCompleted, decision.ResultFailed: decision.ConfirmationFailed,
	} {
		c := newTestCluster(t, 3, 1)
		late, spec := c.stations[0], c.newSpec(c.stations...)
		spec.CommitAt = time.Second
		c.runFor(testDeadline)
		late.release(late.closeWithResult(newOpenRecord(spec, k+1), decision.ResultNone))
		for _, s := range c.stations[1:] {
			s.release(s.closeWithResult(newOpenRecord(spec, k+1), decision.ResultSwitched))
		}
		c.runFor(time.Second)
		require.True(t, late.records.ApplyTimeCheck(late.records.GetEntry(spec.ID), timing.Check{Verdict: timing.VerdictLate}), "ApplyTimeCheck")
		late.advance()
		c.runFor(time.Minute)
		c.stations[1].start()
		c.runFor(time.Minute)
		for _, s := range c.stations {
			view, err := s.getView(spec.ID)
			require.NoError(t, err)
			require.Equal(t, spec.Members[:1], view.MissedBy, "MissedBy")
			require.Zero(t, len(view.FailedBy), "length of FailedBy")
			require.Equal(t, spec.Members[:1], view.Unreported, "Unreported")
			s.assertEventCount(spec.ID, decision.EventFailed, 0)
		}
		require.NoError(t, late.reconciler.ReportResult(c.getNow(), spec.ID, result))
		late.advance()
		c.runFor(time.Minute)
		for _, s := range c.stations {
			view, err := s.getView(spec.ID)
			require.NoError(t, err)
			require.Equal(t, expected, view.Confirmation, "Confirmation")
		}
	}
}
