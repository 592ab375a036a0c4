package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/action"
)

func (s *testStation) assertMaySwitch(id decision.ID, expected bool) {
	s.cluster.t.Helper()
	_, err := s.getView(id)
	require.NoError(s.cluster.t, err)
	status := action.FromRecord(new(s.disk.records[id]), s.id).Attempts[0].Status
	require.Equal(s.cluster.t, expected, !status.PermitsOthers(), "whether the status %v at station %d stops a retry", status, s.id)
}

func TestAbstentionOfAMemberThatSwitchedAloneAllowsNoRetry(t *testing.T) {
	for _, levelAfterRollback := range []protocol.Level{k - 1, k - 2} {
		c := newTestCluster(t, 3, 1)
		s, other := c.stations[0], c.stations[1]
		s.isDark = true
		id := c.decide(k, k-1, k-1)
		s.disk.records[id], s.isDark = newOpenRecord(s.disk.records[id].Spec, levelAfterRollback), false
		s.start()
		c.runFor(time.Hour)
		s.assertAnswer(id, "abstained/uncertain/")
		other.assertAnswer(id, "no_go/uncertain/")
		other.assertMaySwitch(id, true)
		other.assertAlarms(alarm.Counts{alarm.Uncertain: 1})
		other.start()
		other.assertAlarms(alarm.Counts{alarm.Uncertain: 1})
		c.runFor(time.Minute)
		_, err := repeatCall(other, func(now clock.Now) (any, error) {
			return nil, other.reconciler.Resolve(now, id, &decision.Resolution{By: "operator", Failed: 0b1, KnownFailed: 0b110})
		})
		require.NoError(t, err)
		c.runFor(time.Second)
		other.assertMaySwitch(id, false)
		other.assertAlarms(alarm.Counts{})
		c.assertIdle()
	}
}

func TestGroupThatRestartsFarBelowTheThresholdIsAllNoGo(t *testing.T) {
	c := newTestCluster(t, 5, 1)
	spec := c.newSpec(c.stations...)
	c.runFor(time.Second)
	for _, s := range c.stations {
		s.disk.records[spec.ID] = newOpenRecord(spec, k-2)
		s.start()
	}
	c.runFor(time.Minute)
	for _, s := range c.stations {
		s.assertAnswer(spec.ID, "abstained/all_no_go/")
	}
}

// The station has started before the decision's creation time, as it has after a disk loss with slow clocks.
func TestMissingRecordOfACountedVoteIsUnknown(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	record := newOpenRecord(c.newSpec(c.stations...), 0)
	record.Threshold, record.Reason = 1, decision.ReasonBelowThreshold
	c.runFor(testDeadline)
	c.stations[0].release(closeRecord(record))
	c.assertIdle()
	c.stations[0].assertAnswer(record.Spec.ID, "no_go/uncertain/")
	c.stations[1].assertAnswer(record.Spec.ID, "unknown/uncertain/")
}

func TestSecondResultOnARestoredDiskIsAConflict(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	s, other, spec := c.stations[0], c.stations[1], c.newSpec(c.stations...)
	spec.CommitAt = time.Second
	c.runFor(testDeadline)
	s.release(s.closeWithResult(newOpenRecord(spec, k+1), decision.ResultSwitched))
	other.release(other.closeWithResult(newOpenRecord(spec, k+1), decision.ResultFailed))
	c.runFor(time.Minute)
	s.isDark = true
	s.startOnLostDisk(s.closeWithResult(newOpenRecord(spec, k+1), decision.ResultNone))
	c.runFor(5 * time.Second)
	require.NoError(t, s.reportResult(spec.ID, decision.ResultFailed))
	s.isDark = false
	c.runFor(time.Minute)
	other.assertMaySwitch(spec.ID, true)
	require.True(t, s.disk.records[spec.ID].HasConflictingResult, "HasConflictingResult")
}

func TestAbstentionBesideGoIsASplit(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	s := c.stations[0]
	s.isDark = true
	id := c.decide(k-1, k, k)
	s.disk.records[id], s.isDark = newOpenRecord(s.disk.records[id].Spec, k-1), false
	s.start()
	c.runFor(time.Minute)
	s.assertAnswer(id, "abstained/split/")
	for _, member := range c.stations {
		member.assertEventCount(id, decision.EventSplit, 1)
		member.assertMaySwitch(id, true)
	}
}
