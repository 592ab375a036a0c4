package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// The lookup of a station's own decision has no first source, so it begins as a wider search.
func TestQueuedLookupsOfOwnDecisionsAreNotUnknown(t *testing.T) {
	c := newTestCluster(t, 12, 1)
	s := c.stations[0]
	ids := make([]decision.ID, maxClientLookups)
	for index := range ids {
		record := closeRecord(newOpenRecord(c.newSpec(s, c.stations[11]), k+1))
		ids[index], record.Finished = record.Spec.ID, true
		c.stations[11].disk.records[ids[index]] = record
	}
	c.runFor(2 * time.Hour)
	s.startOnLostDisk()
	for endAt := c.mono + time.Minute; c.mono < endAt; {
		for _, id := range ids {
			require.NotRegexp(t, "^unknown", s.formatAnswer(id), "at %v before the end", endAt-c.mono)
		}
		c.runFor(100 * time.Millisecond)
	}
	for _, id := range ids {
		s.assertAnswer(id, "go/all_go/unknown")
	}
}

func TestRefusedRecordDoesNotStopOtherWrites(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	s := c.stations[0]
	refusedID, otherID := c.executeDecision(noResult, switched), c.executeDecision(noResult, switched)
	c.runFor(time.Minute)
	s.syncError = &decision.InvalidRecordError{ID: refusedID, Cause: errDiskFull}
	require.NoError(t, s.reportResult(refusedID, switched))
	c.runFor(100 * time.Millisecond)
	s.syncError = nil
	require.NoError(t, s.reportResult(otherID, switched))
	c.runFor(5 * time.Second)
	require.Equal(t, []decision.Result{noResult, switched}, []decision.Result{s.disk.records[refusedID].Result, s.disk.records[otherID].Result}, "no later batch has the refused record")
	require.False(t, s.isInputSaved(refusedID))
}
