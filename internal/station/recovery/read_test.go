package recovery

import (
	"errors"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

func TestStalledReadDelaysOnlyTheCallsThatNeedIt(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	s, oldID := c.stations[0], c.decide(k+1, k+1, k+1)
	s.isReadStalled = true
	startedAt := c.mono
	if s.assertAnswer(oldID, "unavailable"); c.mono-startedAt > lifecycle.ReadTimeout+time.Millisecond {
		t.Errorf("the refusal took %v", c.mono-startedAt)
	}
	id := c.decide(k, k, k)
	c.runFor(5 * time.Second)
	s.assertAnswer(id, "unavailable")
	c.runFor(time.Minute)
	for _, member := range c.stations {
		member.assertEventCount(id, decision.EventReconciled, 1)
	}
	s.isReadStalled = false
	c.assertIdle()
	s.assertAnswer(oldID, "go/all_go/executed")
}

func TestReadThatAWriteOvertakesIsRepeated(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	s, spec := c.stations[0], c.newSpec(c.stations...)
	c.runFor(testDeadline)
	if _, err := s.reconciler.Get(c.getNow(), spec.ID); !errors.Is(err, decision.ErrPending) {
		t.Fatalf("Get returned %v, expected ErrPending", err)
	}
	s.advance()
	s.applyEngineBatch(closeRecord(newOpenRecord(spec, k+1)))
	s.assertAnswer(spec.ID, "go/all_go/executed")
}

// applyEngineBatch saves record as a live decision does, in a batch of the table.
func (s *testStation) applyEngineBatch(record decision.Record) {
	record.Finished = lifecycle.IsResolved(&record)
	now := s.cluster.getNow()
	batch := s.records.BuildBatch(now)
	batch.Records = append(batch.Records, record)
	s.applyBatch(s.records.StartBatch(now))
	s.records.CompleteSync(now, nil)
}

func TestFinishedDecisionIsKnownAfterAnyStepOfTheClock(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	s := c.stations[0]
	// A step forward of more than MaxDeadline pushes the earlier IDs out of memory.
	var finished []decision.ID
	for _, offset := range []time.Duration{0, 3 * time.Hour, -24 * time.Hour, 0, 100_000 * time.Hour, time.Second} {
		for _, restarts := range []bool{false, true} {
			c.wallOffset = offset
			if restarts {
				s.start()
			}
			c.runFor(lifecycle.ResultLifetime)
			s.advance()
			c.runFor(time.Second)
			spec := c.newSpec(c.stations...)
			if s.records.MayHaveRecord(spec.ID) {
				t.Errorf("offset %v: MayHaveRecord = true for a new decision", offset)
			}
			s.applyEngineBatch(closeRecord(newOpenRecord(spec, k+1)))
			finished = append(finished, spec.ID)
			for _, id := range finished {
				if !s.records.MayHaveRecord(id) {
					t.Errorf("offset %v: MayHaveRecord = false for the decision of %v", offset, id.CreatedAt())
				}
			}
		}
	}
}
