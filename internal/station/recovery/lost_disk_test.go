package recovery

import (
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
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

func (s *testStation) findRepeat(key string, members []fleet.StationID) (*decision.Record, error) {
	id := decision.NewID(s.cluster.getNow().Wall, s.id, decision.DeriveIDSuffix(key, [decision.IDRandomBytes]byte{}))
	draft := decision.Record{Spec: decision.Spec{ID: id, Members: members}, IdempotencyKey: key}
	return repeatCall(s, func(now clock.Now) (*decision.Record, error) { return s.reconciler.FindRepeat(now, &draft) })
}

func (s *testStation) assertRepeat(key string, members []fleet.StationID, expected decision.ID) {
	s.cluster.t.Helper()
	var actual decision.ID
	first, err := s.findRepeat(key, members)
	if first != nil {
		actual = first.Spec.ID
	}
	if err != nil || actual != expected {
		s.cluster.t.Errorf("station %d: FindRepeat(%q) = %s, %v; expected %s", s.id, key, actual, err, expected)
	}
}

func (s *testStation) assertDuplicates(id decision.ID, expected ...decision.ID) {
	s.cluster.t.Helper()
	conflicts, err := repeatCall(s, func(clock.Now) ([]*decision.Record, error) {
		return s.reconciler.ListConflicts(&decision.Spec{ID: id})
	})
	var actual []decision.ID
	for _, conflict := range conflicts {
		actual = append(actual, conflict.Spec.ID)
	}
	if err != nil || !slices.Equal(actual, expected) {
		s.cluster.t.Errorf("station %d: ListConflicts(%s) = %v, %v; expected %v", s.id, id, actual, err, expected)
	}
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

func TestRepeatedKeyReturnsTheLostDecision(t *testing.T) {
	for name, age := range map[string]time.Duration{"live": 0, "finished": 30 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 30, 1)
			s, holder := c.stations[0], c.stations[29]
			spec := c.saveKeyedDecision(k+1, append([]*testStation{s}, c.stations[25:]...)...)
			s.assertRepeat(testKey, spec.Members, spec.ID)
			holder.live[spec.ID] = age == 0
			c.runFor(age)
			for _, lost := range []*testStation{s, c.stations[25], c.stations[26]} {
				lost.startOnLostDisk()
			}
			c.runFor(time.Second)
			s.assertRepeat(testKey, spec.Members, spec.ID)
			s.assertRepeat("another key", spec.Members, decision.ID{})
			c.runFor(alarmTime)
			s.assertAnswer(spec.ID, "go/all_go/unknown")

			s.isDark = true
			s.start()
			s.assertRepeat(testKey, spec.Members, spec.ID)
			startedAt := c.mono
			if _, err := s.findRepeat("a third key", spec.Members); decision.GetErrorCode(err) != decision.CodeTimeout {
				t.Errorf("with silent members FindRepeat returned %v, expected the code timeout", err)
			}
			if c.mono-startedAt > inquiryTimeout+100*time.Millisecond {
				t.Errorf("silent members held the call for %v", c.mono-startedAt)
			}
		})
	}
}

func TestOnlyASecondDiskAsksForKeys(t *testing.T) {
	c := newTestCluster(t, 30, 1)
	for _, s := range c.stations {
		s.startOnLostDisk()
	}
	c.runFor(2 * time.Second)
	s, sentCount := c.stations[0], len(c.sent)
	if s.assertRepeat(testKey, []fleet.StationID{1, 30}, decision.ID{}); len(c.sent) != sentCount {
		t.Errorf("%d messages for a key on a first disk", len(c.sent)-sentCount)
	}
	spec := c.saveKeyedDecision(k+1, s, c.stations[29])
	s.startOnLostDisk()
	c.runFor(time.Second)
	s.assertRepeat(testKey, spec.Members, spec.ID)
}

func TestMemberRefusesAKeyThatMayHaveExecuted(t *testing.T) {
	for name, test := range map[string]struct {
		edit        func(*decision.Record)
		isDuplicate bool
	}{
		"all_go":    {func(*decision.Record) {}, true},
		"open":      {func(r *decision.Record) { *r = newOpenRecord(r.Spec, 0) }, true},
		"uncertain": {func(r *decision.Record) { *r = closeRecord(newOpenRecord(r.Spec, k-1)) }, true},
		"all_no_go": {func(r *decision.Record) { *r = closeRecord(newOpenRecord(r.Spec, 0)) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, 1)
			initiator, s := c.stations[0], c.stations[1]
			first := s.disk.records[c.saveKeyedDecision(k+1, initiator, s).ID]
			test.edit(&first)
			s.applyEngineWrite(first)
			// A later attempt that a member refused must not hide the first.
			c.saveKeyedDecision(0, initiator, s)
			var expected []decision.ID
			if test.isDuplicate {
				expected = append(expected, first.Spec.ID)
			}
			s.assertDuplicates(c.newKeyedID(initiator), expected...)
			s.assertDuplicates(first.Spec.ID)
			s.assertDuplicates(c.newKeyedID(c.stations[2]))
			c.runFor(testRetention)
			// A step of the clocks looks the same, so only the deletion of the record frees its key.
			s.assertDuplicates(c.newKeyedID(initiator), expected...)
		})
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
	if s.reconciler.ConfirmStart(c.getNow(), c.getNow().Wall.Add(2*testClockError)); s.reconciler.IsSuspect(&record) {
		t.Error("IsSuspect = true for a record on a current disk")
	}
}
