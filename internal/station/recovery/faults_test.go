package recovery

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

// trueResult is what each member of a decision saved before any disk was lost.
type trueResult struct {
	spec    decision.Spec
	members []*testStation
	levels  []protocol.Level
	// results holds what the controllers reported on time, for the members that have not restarted.
	results []decision.Result
}

func (r *trueResult) getGroup() protocol.Group {
	switch {
	case slices.Min(r.levels) >= k:
		return protocol.GroupAllGo
	case slices.Max(r.levels) < k:
		return protocol.GroupAllNoGo
	default:
		return protocol.GroupSplit
	}
}

// startRandomDecision saves final levels that differ by at most 1, and closes them at the deadline
// at each member that has not restarted by then.
func startRandomDecision(c *testCluster) trueResult {
	var result trueResult
	lowestLevel := protocol.Level(k - 2 + c.random.IntN(3))
	raisedShare := float64(c.random.IntN(3)) / 4
	for _, index := range c.random.Perm(len(c.stations))[:2+c.random.IntN(5)] {
		level := lowestLevel
		if c.random.Float64() < raisedShare {
			level++
		}
		result.members, result.levels = append(result.members, c.stations[index]), append(result.levels, level)
	}
	result.spec = c.newSpec(result.members...)
	result.spec.CommitAt, result.results = time.Second, make([]decision.Result, len(result.members))
	for i, s := range result.members {
		record := newOpenRecord(result.spec, result.levels[i])
		s.startLive(record)
		c.schedule(testDeadline, func() {
			if s.live[record.Spec.ID] != nil {
				reports := []decision.Result{decision.ResultNone, decision.ResultFailed, decision.ResultSwitched}
				closed := s.closeWithResult(record, reports[min(c.random.IntN(16), 2)])
				result.results[i] = closed.Result
				s.release(closed)
			}
		})
	}
	return result
}

// runRandomFaults returns the decisions and the stations that lost a disk.
func runRandomFaults(c *testCluster, losesDisks bool) (results []trueResult, lostDisk map[*testStation]bool) {
	lostDisk = map[*testStation]bool{}
	c.loss = 0.3
	for range 30 {
		results = append(results, startRandomDecision(c), startRandomDecision(c))
		s := c.stations[c.random.IntN(len(c.stations))]
		switch fault := c.random.IntN(8); {
		case fault < 2:
			s.start()
		case fault == 2:
			s.isDark = true
			c.schedule(15*time.Second, func() { s.isDark = false })
		case fault == 3:
			s.syncError = errDiskFull
			c.schedule(5*time.Second, func() { s.syncError = nil })
		case fault == 4 && losesDisks:
			var stale []decision.Record
			for _, result := range results {
				if index := slices.Index(result.members, s); index >= 0 && c.random.IntN(2) == 0 {
					stale = append(stale, newOpenRecord(result.spec, protocol.Level(c.random.IntN(int(result.levels[index])+1))))
				}
			}
			s.startOnLostDisk(stale...)
			lostDisk[s] = true
		}
		c.runFor(time.Second)
	}
	c.runFor(20 * time.Minute)
	return results, lostDisk
}

func TestRandomFaultsNeverGiveAWrongAnswer(t *testing.T) {
	testutil.SkipIfShort(t)
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newTestCluster(t, 10, seed)
			results, lostDisk := runRandomFaults(c, seed%4 != 0)
			for _, result := range results {
				hasLostDisk := slices.ContainsFunc(result.members, func(s *testStation) bool { return lostDisk[s] })
				for index := range result.members {
					checkMember(t, &result, index, lostDisk[result.members[index]], hasLostDisk)
				}
			}
			// Late results end every unconfirmed alarm that a member with GO can end.
			for _, result := range results {
				reportMissingResults(&result)
			}
			c.runFor(20 * time.Minute)
			for _, result := range results {
				checkLateConfirmation(c, &result)
			}
			c.runFor(time.Minute)
			c.assertIdle()
		})
	}
}

func checkMember(t *testing.T, result *trueResult, index int, lostOwnDisk, anyLostDisk bool) {
	s, id, group := result.members[index], result.spec.ID, result.getGroup()
	record := s.disk.records[id]
	if record.Outcome == protocol.OutcomeNone && !lostOwnDisk ||
		record.Outcome != protocol.OutcomeNone && (record.Outcome == protocol.OutcomeGo) != (result.levels[index] >= k) {
		t.Errorf("station %d, levels %v, index %d: outcome = %q", s.id, result.levels, index, record.Outcome)
	}
	// An abstention next to a member at K-1 leaves the same disks as a rollback from K.
	isProven := func(m *testStation) bool {
		return m.disk.records[id].Outcome == protocol.OutcomeNoGo && m.disk.records[id].Level < k-1
	}
	hasAbstained := func(m *testStation) bool { return m.disk.records[id].Outcome == protocol.OutcomeAbstained }
	if !anyLostDisk && slices.Max(result.levels) == k-1 && slices.ContainsFunc(result.members, hasAbstained) && !slices.ContainsFunc(result.members, isProven) {
		group = protocol.GroupUncertain
	}
	if record.Group != group && (lifecycle.IsGroupKnown(record.Group) || !anyLostDisk) {
		t.Errorf("station %d, levels %v: group = %q, expected %q", s.id, result.levels, record.Group, group)
	}
	hasSwitched := result.results[index] == decision.ResultSwitched
	haveAllSwitched := !slices.ContainsFunc(result.results, func(reported decision.Result) bool { return reported != decision.ResultSwitched })
	if isCompleted := record.Confirmation == decision.ConfirmationCompleted; isCompleted != haveAllSwitched && (isCompleted || !anyLostDisk) {
		t.Errorf("station %d, results %q: confirmation = %q", s.id, result.results, record.Confirmation)
	}
	if hasSwitched && !haveAllSwitched && !lostOwnDisk && s.countEvents(id, decision.EventUnconfirmed)+s.countEvents(id, decision.EventFailed) == 0 {
		t.Errorf("station %d, results %q: the execution split is silent", s.id, result.results)
	}
	if anyLostDisk {
		return
	}
	if group == protocol.GroupSplit {
		s.assertEventCount(id, decision.EventSplit, 1)
	}
	missedCount := 0
	for _, member := range result.members {
		if member.disk.records[id].Execution == decision.ExecutionMissed {
			missedCount++
		}
	}
	s.assertEventCount(id, decision.EventMissed, missedCount)
}

func reportMissingResults(result *trueResult) {
	for _, s := range result.members {
		if record := s.disk.records[result.spec.ID]; record.Outcome == protocol.OutcomeGo && record.Result == decision.ResultNone {
			if err := s.reportResult(result.spec.ID, decision.ResultSwitched); err != nil {
				s.cluster.t.Errorf("station %d: ReportResult: %v", s.id, err)
			}
		}
	}
}

// checkLateConfirmation allows unconfirmed only if a member has lost its outcome. It closes that alarm,
// which would otherwise stay open for the retention period.
func checkLateConfirmation(c *testCluster, result *trueResult) {
	id := result.spec.ID
	hasUnknown := slices.ContainsFunc(result.members, func(s *testStation) bool { return s.disk.records[id].Outcome == protocol.OutcomeNone })
	for _, s := range result.members {
		if s.disk.records[id].Confirmation != decision.ConfirmationUnconfirmed {
			continue
		}
		if e := s.reconciler.tracked[id]; !hasUnknown || e == nil {
			c.t.Errorf("station %d, levels %v, results %q: unconfirmed, with the entry %+v", s.id, result.levels, result.results, e)
		} else {
			e.isRetired = true
		}
	}
}

func TestSameSeedGivesSameMessages(t *testing.T) {
	first, second := newTestCluster(t, 10, 7), newTestCluster(t, 10, 7)
	runRandomFaults(first, true)
	runRandomFaults(second, true)
	if len(first.sent) == 0 || !slices.Equal(first.sent, second.sent) {
		t.Errorf("runs with one seed sent %d and %d messages that differ", len(first.sent), len(second.sent))
	}
}
