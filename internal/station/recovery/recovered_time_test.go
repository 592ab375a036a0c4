package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// A repeated key brings the spec alone, and a member's request then proves GO before any answer has the threshold.
func TestRecoveredGoAlwaysShowsItsTimeOfExecution(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	s, member := c.stations[0], c.stations[1]
	spec := c.newSpec(s, member)
	spec.CutoffSpan = 5 * time.Second
	record := newOpenRecord(spec, testThreshold+1)
	record.FirstCutoff = time.Second
	c.runFor(2 * testDeadline)
	member.release(closeRecord(record))
	member.isDark = true
	s.startOnLostDisk()
	for s.reconciler.tracked[spec.ID] == nil {
		s.reconciler.RecoverRecord(c.getNow(), &spec, member.id)
		s.advance()
		c.runFor(100 * time.Millisecond)
	}
	request := member.reconciler.wrapEntry(member.records.NewEntry(c.getNow(), closeRecord(record), true)).buildStateItem(c.getNow(), s.id, &item{})
	s.receiveRequest(member.id, request)
	c.runFor(time.Second)
	member.isDark = false
	c.runFor(time.Minute)
	s.assertEventCount(spec.ID, decision.EventDecided, 1)
	for _, event := range s.events {
		require.Equal(t, record.GetLead(), event.View.Lead, "Lead of the event "+string(event.Type))
	}
}
