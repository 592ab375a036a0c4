package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

const testKey = "order 17"

// saveKeyedDecision finishes a decision with testKey at level, with the first member as its initiator.
func (c *testCluster) saveKeyedDecision(level protocol.Level, members ...*testStation) decision.Spec {
	spec := c.newSpec(members...)
	spec.ID = c.newKeyedID(members[0])
	c.runFor(testDeadline + time.Second)
	for _, s := range members {
		record := closeRecord(newOpenRecord(spec, level))
		if s == members[0] {
			record.IdempotencyKey = testKey
		}
		s.release(record)
	}
	return spec
}

func (c *testCluster) newKeyedID(initiator *testStation) decision.ID {
	return decision.NewID(c.getNow().Wall, initiator.id, decision.DeriveIDSuffix(testKey, [decision.IDRandomBytes]byte{}))
}

func TestLostDiskFindsMembersAnywhereInTheFleet(t *testing.T) {
	for name, lostCount := range map[string]int{"initiator": 1, "initiator and member": 2} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 300, 1)
			c.loss = 0.2
			members := []*testStation{c.stations[0], c.stations[1], c.stations[299]}
			members = slices.Delete(members, lostCount, 2)
			first, second := c.saveKeyedDecision(k+1, members...), c.saveKeyedDecision(k+1, members...)
			for _, s := range c.stations[20:70] {
				s.isDark = true
			}
			for _, s := range members[:lostCount] {
				s.startOnLostDisk()
			}
			s := members[lostCount-1]
			s.assertAnswer(first.ID, "recovering//")
			c.runFor(time.Minute)
			s.assertAnswer(first.ID, "go/all_go/unknown")
			if record := s.disk.records[second.ID]; record.Outcome != protocol.OutcomeGo {
				t.Errorf("the other decision of that member was not recovered: %+v", record)
			}
		})
	}
}

func TestRolledBackStationClaimsNothingAboutTheGroup(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	s, witness := c.stations[0], c.stations[1]
	s.isDark, c.stations[2].isDark = true, true
	id := c.decide(k, k-1, k)
	s.disk.records[id] = newOpenRecord(s.disk.records[id].Spec, k-2)
	s.start()
	c.runFor(time.Minute)
	s.assertAnswer(id, "recovering//")
	s.assertAlarms(alarm.Counts{alarm.Uncertain: 1})
	s.isDark = false
	c.runFor(time.Hour)
	s.assertAnswer(id, "abstained/uncertain/")
	witness.assertAnswer(id, "no_go/uncertain/")
	c.stations[2].isDark = false
	c.assertIdle()
	for _, member := range c.stations {
		member.assertEventCount(id, decision.EventSplit, 1)
	}
}

func TestRolledBackInitiatorDeniesNoDecision(t *testing.T) {
	c := newTestCluster(t, 30, 1)
	initiator, member := c.stations[0], c.stations[1]
	id := c.saveKeyedDecision(k+1, initiator, member, c.stations[29]).ID
	for _, s := range []*testStation{initiator, member} {
		delete(s.disk.records, id)
		s.start()
	}
	for _, s := range []*testStation{member, initiator} {
		for range 50 {
			if answer := s.formatAnswer(id); answer == "not_found" {
				t.Fatalf("station %d answered %s", s.id, answer)
			}
			c.runFor(100 * time.Millisecond)
		}
		s.assertAnswer(id, "go/all_go/unknown")
	}
}

func TestSlowClockDoesNotTurnALostDecisionIntoNoGo(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	s := c.stations[2]
	s.reconciler = nil
	id := c.executeDecision(switched, switched, switched)
	// No quorum corrects the start, so the decision seems to follow it.
	c.wallOffset = -time.Hour
	s.startOnLostDisk()
	c.wallOffset = 0
	c.runFor(alarmTime)
	if view, err := s.getView(id); err != nil || view.Status != decision.StatusGo || view.Group != protocol.GroupAllGo {
		t.Errorf("Get = %s with %s, error %v; expected go with all_go", view.Status, view.Group, err)
	}
}

func TestTimeOfLossFollowsACorrectedClock(t *testing.T) {
	for name, test := range map[string]struct {
		clockError time.Duration
		// isInherited means that an earlier process saved the loss, with that error.
		isInherited bool
	}{"slow": {-time.Hour, false}, "fast": {time.Hour, false}, "fast in an earlier process": {time.Hour, true}} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 2, 1)
			s := c.stations[0]
			if test.isInherited {
				s.disk.lostBefore = c.getNow().Wall.Add(test.clockError)
				s.start()
			} else {
				c.wallOffset = test.clockError
				s.startOnLostDisk()
				c.wallOffset = 0
			}
			joinAfter := c.getNow().Wall.Add(2 * testClockError)
			c.runFor(time.Second)
			s.reconciler.ConfirmStart(c.getNow(), joinAfter)
			s.advance()
			if c.runFor(blockTimeout); !s.disk.lostBefore.Equal(joinAfter) || !s.reconciler.IsCaughtUp() {
				t.Errorf("LostBefore = %v and IsCaughtUp = %v, expected %v and true", s.disk.lostBefore, s.reconciler.IsCaughtUp(), joinAfter)
			}
		})
	}
}

func TestClockBeforeAnEarlierLossLosesNoDisk(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	s := c.stations[0]
	s.startOnLostDisk()
	c.runFor(time.Hour)
	record := newOpenRecord(c.newSpec(c.stations...), k)
	c.wallOffset = -24 * time.Hour
	s.start()
	c.wallOffset = 0
	if s.reconciler.ConfirmStart(c.getNow(), c.getNow().Wall.Add(2*testClockError)); s.records.Origin.IsSuspect(&record) {
		t.Error("IsSuspect = true for a record on a current disk")
	}
}
