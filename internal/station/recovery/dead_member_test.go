package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

const backlogCount = lifecycle.MaxEntries + 500

// executeWithoutResultOf gives s count decisions at once that lack the result of absent. The records of absent are finished,
// so it will not ask for anything.
func (s *testStation) executeWithoutResultOf(absent *testStation, count int) {
	c := s.cluster
	specs := make([]decision.Spec, count)
	for index := range specs {
		specs[index] = c.newSpec(s, absent)
		specs[index].CommitAt = decision.MinCommitAt
	}
	c.runFor(testDeadline)
	for _, spec := range specs {
		s.release(s.closeWithResult(newOpenRecord(spec, k+1), switched))
		record := absent.closeWithResult(newOpenRecord(spec, k+1), switched)
		record.Switched, record.Confirmation, record.Finished = protocol.AllMembers(2), decision.ConfirmationCompleted, true
		absent.disk.records[spec.ID] = record
	}
}

func TestDeadMemberDoesNotBlockOtherGroups(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, 1)
	s, healthy, dead := c.stations[0], c.stations[1], c.stations[2]
	dead.isDark = true
	s.executeWithoutResultOf(dead, backlogCount)
	c.runFor(alarmTime)
	s.assertAlarms(alarm.Counts{alarm.Unconfirmed: backlogCount})

	c.executeDecision(switched, failed)
	lateID := c.executeDecision(noResult, switched)
	c.runFor(alarmTime)
	s.assertAlarms(alarm.Counts{alarm.Unconfirmed: backlogCount + 1, alarm.Failed: 1})
	require.NoError(t, s.reportResult(lateID, switched))
	c.runFor(2 * time.Second)
	healthy.assertConfirmation(lateID, decision.ConfirmationCompleted)

	spec := c.newSpec(s, healthy)
	s.disk.records[spec.ID] = newOpenRecord(spec, 0)
	c.runFor(testDeadline)
	healthy.release(closeRecord(newOpenRecord(spec, 0)))
	s.start()
	s.assertAlarms(alarm.Counts{alarm.Unconfirmed: backlogCount, alarm.Failed: 1})
	c.runFor(lifecycle.ReportTimeout)
	require.Equal(t, protocol.OutcomeAbstained, s.disk.records[spec.ID].Outcome)
}

func TestEvictedEntriesResumeWhenTheirMemberReturns(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3, 1)
	s, returning, dead := c.stations[0], c.stations[1], c.stations[2]
	returning.isDark, dead.isDark = true, true
	s.executeWithoutResultOf(returning, 100)
	c.runFor(time.Minute)
	s.executeWithoutResultOf(dead, backlogCount)
	c.runFor(40 * time.Minute)
	returning.isDark = false
	c.runFor(time.Minute)
	s.assertAlarms(alarm.Counts{alarm.Unconfirmed: backlogCount})
	dead.isDark = false
	c.runFor(3 * time.Minute)
	s.assertAlarms(alarm.Counts{})
	c.assertIdle()
}

func TestAmendedNoGoHoldsNoSlotUntilItsDeadline(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	s, spec := c.stations[0], c.newSpec(c.stations...)
	spec.Deadline = decision.MaxDeadline
	require.NoError(t, s.records.AddVetoedRecord(c.getNow(), decision.Record{Spec: spec}))
	s.advance()
	c.runFor(time.Second)
	require.Nil(t, s.records.GetEntry(spec.ID))
	s.assertAnswer(spec.ID, "no_go/all_no_go/")
}
