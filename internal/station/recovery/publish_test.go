package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestAlarmOnAFaultyDiskShowsNoUnsavedUnanimousGroup(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	s, other, spec := c.stations[0], c.stations[1], c.newSpec(c.stations...)
	spec.CommitAt = time.Second
	c.runFor(testDeadline)
	s.syncError = errDiskFull
	s.release(s.closeWithResult(newOpenRecord(spec, k), decision.ResultSwitched))
	other.release(other.closeWithResult(newOpenRecord(spec, k+1), decision.ResultFailed))
	c.runFor(10 * time.Second)
	s.assertEventCount(spec.ID, decision.EventFailed, 1)
	published := s.formatAnswer(spec.ID)
	s.isDark = true
	s.start()
	require.Equal(t, published, s.formatAnswer(spec.ID), "answer after a restart")
}
