package recovery

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// earlyExecutionTime is T(testThreshold) of the decision that startEarliestDecision opens.
const earlyExecutionTime = 53 * time.Second

// startEarliestDecision opens a decision with a deadline of an hour and 10 s between cutoffs. Stations 1 and 2
// hold it above its threshold until they have executed. It returns a record at level 1.
func (c *testCluster) startEarliestDecision() decision.Record {
	spec := c.newSpec(c.stations...)
	spec.SettleAt, spec.CloseAt, spec.Deadline, spec.CutoffSpan = time.Hour-2*time.Second, time.Hour-time.Second, time.Hour, 100*time.Second
	newRecord := func(level protocol.Level) decision.Record {
		record := newOpenRecord(spec, level)
		record.FirstCutoff = time.Second
		return record
	}
	for _, s := range c.stations[:2] {
		s.startLive(newRecord(testThreshold + 1))
		c.schedule(earlyExecutionTime, func() { s.release(closeRecord(newRecord(testThreshold + 1))) })
	}
	return newRecord(1)
}

func TestLostOutcomeIsRecoveredSoonAfterEarlyExecution(t *testing.T) {
	for name, restart := range map[string]func(*testStation, decision.Record){
		"empty disk":    func(s *testStation, _ decision.Record) { s.startOnLostDisk() },
		"restored copy": func(s *testStation, old decision.Record) { s.startOnLostDisk(old) },
		"undetected rollback": func(s *testStation, old decision.Record) {
			s.disk.records[old.Spec.ID] = old
			s.start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, 1)
			old, s := c.startEarliestDecision(), c.stations[2]
			restart(s, old)
			c.runFor(3 * earlyExecutionTime)
			s.assertAnswer(old.Spec.ID, "go/all_go/missed")
			view, err := s.getView(old.Spec.ID)
			require.NoError(t, err)
			require.Equal(t, earlyExecutionTime, view.ExecuteAt().Sub(old.Spec.ID.CreatedAt()), "execute_at")
		})
	}
}

func TestRestoredCopyKeepsThresholdSecretPastItsOwnLevel(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	old, s := c.startEarliestDecision(), c.stations[2]
	s.startOnLostDisk(old)
	c.runFor(earlyExecutionTime - time.Second)
	if _, err := s.inspectDecision(old.Spec.ID); err == nil || !strings.Contains(err.Error(), "within 59m8.4s") {
		t.Errorf("Inspect returned %v, expected too_early with the time to the latest execution", err)
	}
}
