package recovery

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

const (
	switched, failed, noResult = decision.ResultSwitched, decision.ResultFailed, decision.ResultNone
	// alarmTime is how long after the deadline a member that switched must have an alarm.
	alarmTime = 15 * time.Second
)

// executeDecision ends a decision with all_go at its deadline. Each member knows only its own result.
func (c *testCluster) executeDecision(results ...decision.Result) decision.ID {
	spec := c.newSpec(c.stations[:len(results)]...)
	spec.CommitAt = decision.MinCommitAt
	c.runFor(testDeadline)
	for i, result := range results {
		c.stations[i].release(c.stations[i].closeWithResult(newOpenRecord(spec, k+1), result))
	}
	return spec.ID
}

func (s *testStation) assertAlarms(expected alarm.Counts) {
	s.cluster.t.Helper()
	if actual := s.reconciler.CountAlarms(s.cluster.getNow()); actual != expected {
		s.cluster.t.Errorf("station %d at %v: CountAlarms = %+v, expected %+v", s.id, s.cluster.mono, actual, expected)
	}
}

// assertConfirmation takes the members that are expected in FailedBy or Unreported.
func (s *testStation) assertConfirmation(id decision.ID, expected decision.Confirmation, named ...fleet.StationID) {
	s.cluster.t.Helper()
	view, err := s.getView(id)
	if err != nil || view.Confirmation != expected || !slices.Equal(append(view.FailedBy, view.Unreported...), named) {
		s.cluster.t.Errorf("station %d at %v: %q, failed by %v, unreported %v, error %v; expected %q naming %v",
			s.id, s.cluster.mono, view.Confirmation, view.FailedBy, view.Unreported, err, expected, named)
	}
}

func TestUnconfirmedLastsUntilTheMissingInitiatorAnswers(t *testing.T) {
	testutil.SkipIfShort(t)
	for result, expected := range map[decision.Result]decision.Confirmation{switched: decision.ConfirmationCompleted, failed: decision.ConfirmationFailed} {
		t.Run(string(result), func(t *testing.T) {
			c := newTestCluster(t, 8, 1)
			c.loss = 0.2
			initiator, others := c.stations[0], c.stations[1:]
			initiator.isDark = true
			id := c.executeDecision(result, switched, switched, switched, switched, switched, switched, switched)
			c.runFor(alarmTime)
			for _, s := range others {
				s.assertEventCount(id, decision.EventUnconfirmed, 1)
			}
			c.runFor(exchangeTimeout)
			others[0].start()
			c.runFor(2 * exchangeTimeout)
			for _, s := range others {
				s.assertConfirmation(id, decision.ConfirmationUnconfirmed, initiator.id)
				s.assertAlarms(alarm.Counts{alarm.Unconfirmed: 1})
			}
			initiator.isDark = false
			c.runFor(3 * time.Minute)
			initiator.assertEventCount(id, decision.EventType(expected), 1)
			for _, s := range others {
				s.assertEventCount(id, decision.EventUnconfirmed, 1)
				s.assertEventCount(id, decision.EventType(expected), 1)
				s.assertAlarms(alarm.Counts{alarm.Failed: encodeFlag(result == failed, 1)})
			}
			c.assertIdle()
		})
	}
}

func TestSilentControllerCausesNoTrafficUntilItReports(t *testing.T) {
	c := newTestCluster(t, 5, 1)
	late := c.stations[3]
	id := c.executeDecision(switched, switched, switched, noResult, switched)
	c.runFor(2 * time.Minute)
	sentCount := len(c.sent)
	if c.runFor(2 * exchangeTimeout); len(c.sent) != sentCount {
		t.Errorf("%d messages while only a controller was silent", len(c.sent)-sentCount)
	}
	for _, s := range c.stations {
		s.assertConfirmation(id, decision.ConfirmationUnconfirmed, late.id)
	}

	// The announcement must survive a restart, since no member is asking any more.
	late.isDark = true
	if err := late.reportResult(id, switched); err != nil || late.isInputSaved(id) {
		t.Fatalf("ReportResult = %v, and IsSaved = %v before the sync", err, late.isInputSaved(id))
	}
	if c.runFor(time.Second); !late.isInputSaved(id) {
		t.Error("IsSaved = false after the sync")
	}
	late.start()
	late.isDark = false
	c.runFor(5 * time.Second)
	for _, s := range c.stations {
		s.assertConfirmation(id, decision.ConfirmationCompleted)
		s.assertAlarms(alarm.Counts{})
	}
	c.assertIdle()
}

func TestMemberThatDidNotSwitchFailsTheConfirmation(t *testing.T) {
	for name, test := range map[string]struct {
		lastRecord func(decision.Spec) decision.Record
		expected   alarm.Counts
	}{
		"NO-GO": {func(spec decision.Spec) decision.Record { return closeRecord(newOpenRecord(spec, k-1)) }, alarm.Counts{alarm.Failed: 1, alarm.Split: 1}},
		"missed": {func(spec decision.Spec) decision.Record {
			record := closeRecord(newOpenRecord(spec, k))
			record.Execution = decision.ExecutionMissed
			return record
		}, alarm.Counts{alarm.Failed: 1, alarm.Missed: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 4, 1)
			spec, switchers, last := c.newSpec(c.stations...), c.stations[:3], c.stations[3]
			c.runFor(testDeadline)
			last.release(test.lastRecord(spec))
			for _, s := range switchers {
				s.release(s.closeWithResult(newOpenRecord(spec, k), switched))
			}
			c.runFor(alarmTime)
			switchers[1].start()
			c.runFor(alarmLifetime - time.Hour)
			for _, s := range switchers {
				s.assertConfirmation(spec.ID, decision.ConfirmationFailed, last.id)
				s.assertEventCount(spec.ID, decision.EventUnconfirmed, 0)
				s.assertAlarms(test.expected)
			}
			c.assertIdle()
		})
	}
}

// A live decision takes only results from a request, so its first answer shows failed and not missed.
func TestMissedReachesMemberThatHasTheFailedResult(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	spec, switcher, misser := c.newSpec(c.stations...), c.stations[0], c.stations[1]
	c.runFor(testDeadline)
	live := switcher.closeWithResult(newOpenRecord(spec, k+1), switched)
	live.Failed = lifecycle.GetMember(&spec, misser.id)
	live.UpdateConfirmation(false)
	switcher.startLive(live)
	record := misser.closeWithResult(newOpenRecord(spec, k+1), failed)
	record.Execution = decision.ExecutionMissed
	misser.release(record)
	c.runFor(time.Second)
	switcher.release(live)
	c.runFor(alarmTime)
	switcher.assertEventCount(spec.ID, decision.EventMissed, 1)
	switcher.assertAlarms(alarm.Counts{alarm.Failed: 1, alarm.Missed: 1})
	c.assertIdle()
}

func TestFaultyDiskDoesNotSilenceUnconfirmed(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	s := c.stations[0]
	s.syncError, c.stations[1].isDark = errDiskFull, true
	id := c.executeDecision(switched, switched)
	c.runFor(alarmTime)
	s.assertConfirmation(id, decision.ConfirmationUnconfirmed, 2)
	s.assertAlarms(alarm.Counts{alarm.Unconfirmed: 1})
	s.syncError, c.stations[1].isDark = nil, false
	c.assertIdle()
	s.assertEventCount(id, decision.EventUnconfirmed, 1)
	s.assertEventCount(id, decision.EventCompleted, 1)
	if record := s.disk.records[id]; !record.WasUnconfirmed {
		t.Errorf("the saved record lacks WasUnconfirmed: %+v", record)
	}
}

func TestRestartedMemberClearsTheAlarmWithoutRaisingOne(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	s := c.stations[1]
	s.reconciler = nil
	id := c.executeDecision(switched, switched, switched)
	c.runFor(time.Hour)
	s.start()
	c.runFor(2 * time.Second)
	for _, member := range c.stations {
		member.assertEventCount(id, decision.EventCompleted, 1)
	}
	c.assertIdle()
	s.assertEventCount(id, decision.EventUnconfirmed, 0)
}

func TestLostDiskGetsItsResultAndAlarmsBack(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	s, id := c.stations[1], c.executeDecision(switched, switched, failed)
	c.runFor(time.Minute)
	s.startOnLostDisk()
	c.runFor(alarmTime)
	s.assertConfirmation(id, decision.ConfirmationFailed, 3)
	s.assertAlarms(alarm.Counts{alarm.Failed: 1})
	if err := s.reportResult(id, failed); getErrorCode(err) != decision.CodeConflict {
		t.Errorf("a second, different result: error = %v, expected conflict", err)
	}
}

func TestLostDiskRaisesFailedWhenOnlyAMemberWithoutGoAnswers(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	spec, s := c.newSpec(c.stations...), c.stations[0]
	spec.CommitAt = decision.MinCommitAt
	c.runFor(testDeadline)
	s.release(s.closeWithResult(newOpenRecord(spec, k), switched))
	c.stations[1].release(closeRecord(newOpenRecord(spec, k-1)))
	c.runFor(time.Minute)
	s.startOnLostDisk()
	c.runFor(alarmTime)
	s.assertConfirmation(spec.ID, decision.ConfirmationFailed, 2)
}

func TestResultIsKeptWhileTheOutcomeIsUnknown(t *testing.T) {
	for name, test := range map[string]struct {
		// witnessLevel is the level of the member that is unreachable at first.
		witnessLevel protocol.Level
		answer       string
		confirmation decision.Confirmation
		unreported   []fleet.StationID
	}{
		"GO is proven later": {k + 1, "go/all_go/unknown", decision.ConfirmationCompleted, nil},
		"nothing is proven":  {k, "unknown/uncertain/", decision.ConfirmationUnconfirmed, []fleet.StationID{1}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 3, 1)
			spec, s, other, witness := c.newSpec(c.stations...), c.stations[0], c.stations[1], c.stations[2]
			spec.CommitAt = decision.MinCommitAt
			c.runFor(testDeadline)
			s.isDark, witness.isDark = true, true
			other.release(other.closeWithResult(newOpenRecord(spec, k), switched))
			witness.release(witness.closeWithResult(newOpenRecord(spec, test.witnessLevel), switched))
			s.startOnLostDisk()
			s.assertAnswer(spec.ID, "recovering//")
			c.runFor(2 * lifecycle.UnknownTimeout)
			s.assertAnswer(spec.ID, "unknown//")
			if err := s.reportResult(spec.ID, switched); getErrorCode(err) != decision.CodeUnavailable {
				t.Errorf("a result with no record to hold it: error = %v, expected unavailable", err)
			}

			s.isDark = false
			c.runFor(time.Minute)
			s.assertAnswer(spec.ID, "unknown/uncertain/")
			if err := s.reportResult(spec.ID, switched); err != nil {
				t.Fatalf("a result while the outcome is unknown: %v", err)
			}
			c.runFor(time.Minute)
			s.start()
			c.runFor(time.Minute)
			s.assertAnswer(spec.ID, "unknown/uncertain/")
			other.assertAnswer(spec.ID, "go/uncertain/executed")

			witness.isDark = false
			c.runFor(time.Hour)
			s.assertAnswer(spec.ID, test.answer)
			other.assertConfirmation(spec.ID, test.confirmation, test.unreported...)
			witness.assertConfirmation(spec.ID, test.confirmation, test.unreported...)
			if result := s.disk.records[spec.ID].Result; result != switched {
				t.Errorf("the saved result is %q, expected %q", result, switched)
			}
			if sentBytes := c.countBytesSent(s.id, c.mono-30*time.Minute, c.mono); sentBytes != 0 {
				t.Errorf("the station sent %d bytes after all members had answered", sentBytes)
			}
		})
	}
}

func TestDecisionOfAnEarlierVersionNeedsNoResults(t *testing.T) {
	c := newTestCluster(t, 3, 1)
	id := c.decide(k, k, k)
	c.runFor(time.Minute)
	c.stations[0].startOnLostDisk()
	c.assertIdle()
	for _, s := range c.stations {
		s.assertConfirmation(id, decision.ConfirmationNone)
	}
}

func TestUnconfirmedStaysOpenAfterTheMemberLeavesTheFleet(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	s, gone := c.stations[0], c.stations[1]
	gone.reconciler, gone.isRemoved = nil, true
	id := c.executeDecision(switched, noResult)
	c.runFor(2 * exchangeTimeout)
	s.assertAlarms(alarm.Counts{alarm.Unconfirmed: 1})
	s.resolveDecision(id, &decision.Resolution{By: "operator", Switched: 0b10})
	s.assertAlarms(alarm.Counts{})
	if c.runFor(2 * exchangeTimeout); !s.disk.records[id].Finished {
		t.Errorf("the record is unfinished: %+v", s.disk.records[id])
	}
}

func TestAlarmsBeyondTheEntryLimitStayCounted(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	s := c.stations[0]
	for range lifecycle.MaxWaitingEntries + 10 {
		c.executeDecision(switched, noResult)
	}
	c.runFor(time.Minute)
	c.executeDecision(switched, failed)
	c.runFor(time.Minute)
	s.assertAlarms(alarm.Counts{alarm.Unconfirmed: lifecycle.MaxWaitingEntries + 10, alarm.Failed: 1})
	if count := len(s.reconciler.tracked); count != lifecycle.MaxWaitingEntries || s.reconciler.CountUnresolved() != 0 {
		t.Errorf("%d entries and %d unresolved, expected %d and 0", count, s.reconciler.CountUnresolved(), lifecycle.MaxWaitingEntries)
	}
	s.start()
	c.runFor(25 * time.Hour)
	s.assertAlarms(alarm.Counts{alarm.Unconfirmed: lifecycle.MaxWaitingEntries + 10})
	for _, id := range slices.SortedFunc(maps.Keys(s.reconciler.evicted), decision.CompareIDs) {
		if err := c.stations[1].reportResult(id, switched); err != nil {
			t.Fatal(err)
		}
	}
	c.runFor(time.Minute)
	s.assertAlarms(alarm.Counts{alarm.Unconfirmed: lifecycle.MaxWaitingEntries})
}

func TestResultIsRefusedWithoutExecutableGo(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	s, noGoID, lostID := c.stations[0], c.decide(0, 0), c.newSpec(c.stations[1]).ID
	open := newOpenRecord(c.newSpec(c.stations...), k)
	s.disk.records[open.Spec.ID] = open
	s.isDark = true
	s.start()
	c.runFor(time.Second)
	for id, expected := range map[decision.ID]decision.ErrorCode{
		noGoID: decision.CodeConflict, open.Spec.ID: decision.CodeTooEarly, lostID: decision.CodeUnavailable, c.newSpec(s).ID: decision.CodeNotFound,
	} {
		if err := s.reportResult(id, switched); getErrorCode(err) != expected {
			t.Errorf("decision %s: error = %v, expected %s", id, err, expected)
		}
	}
}

func TestLiveMembersGatherResultsWithoutARoute(t *testing.T) {
	const memberCount = 20
	c := newTestCluster(t, memberCount, 1)
	c.loss = 0.2
	spec := c.newSpec(c.stations...)
	c.runFor(testDeadline + time.Second)
	for _, s := range c.stations {
		s.startLive(s.closeWithResult(newOpenRecord(spec, k+1), switched))
	}
	for range 4 {
		for _, s := range c.stations {
			s.reconciler.AskLiveResults(c.getNow(), s.live[spec.ID])
			s.advance()
		}
		c.runFor(roundDelay)
	}
	for _, s := range c.stations {
		if record := s.disk.records[spec.ID]; record.Switched != protocol.AllMembers(memberCount) || s.handOverCount != 0 {
			t.Errorf("station %d: switched = %b, with %d requests for a hand-over", s.id, record.Switched, s.handOverCount)
		}
	}
}

func TestSplitTakesALiveDecisionOver(t *testing.T) {
	c := newTestCluster(t, 2, 1)
	s, spec := c.stations[0], c.newSpec(c.stations...)
	c.runFor(testDeadline)
	s.startLive(s.closeWithResult(newOpenRecord(spec, k), switched))
	c.stations[1].release(closeRecord(newOpenRecord(spec, k-1)))
	c.runFor(2 * time.Second)
	c.stations[1].assertEventCount(spec.ID, decision.EventSplit, 1)
	if s.handOverCount == 0 {
		t.Error("the live member was not asked to hand the decision over")
	}
}
