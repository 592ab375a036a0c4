package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// overdueTime is the time from the deadline to the unconfirmed alarm.
var overdueTime = decision.ExecuteWindow + engine.DefaultSettings().ConfirmTimeout

func (f *testFleet) reportResult(station int, id decision.ID, result decision.Result) (err error) {
	f.t.Helper()
	f.callEngine(station, func(now clock.Now, e *engine.Engine) { err = e.ReportResult(now, id, result).Err })
	return err
}

func (f *testFleet) hangController(station int) {
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultControllerOutage, Mode: history.OutageHang, For: time.Hour}, station)
}

// requireConfirmation checks the view, its event and the disk. named is FailedBy and then Unreported.
func (f *testFleet) requireConfirmation(station int, id decision.ID, expected decision.Confirmation, named ...int) {
	f.t.Helper()
	view := f.getView(station, id)
	record, _ := f.ReadRecord(station, id)
	actual, eventCount := toIndexes(slices.Concat(view.FailedBy, view.Unreported)), f.countEvents(station, id, decision.EventType(expected))
	if view.Confirmation != expected || record.Confirmation != expected || eventCount != 1 || !slices.Equal(actual, named) {
		f.t.Fatalf("station %d is %q (%q on disk) and names %v, with %d events; expected %q, %v and 1",
			station, view.Confirmation, record.Confirmation, actual, eventCount, expected, named)
	}
}

func TestGroupThatSwitchedIsCompleted(t *testing.T) {
	f := startFleet(t, 80, nil)
	for _, members := range [][]int{{0, 1}, {5, 20, 50, 79}} {
		id := f.decide(members...)
		f.advance(2 * time.Second)
		for _, member := range members {
			f.requireConfirmation(member, id, decision.ConfirmationCompleted)
			if status := f.getStatus(member); status.LiveDecisions+status.UnresolvedDecisions != 0 {
				t.Errorf("station %d still holds the decision", member)
			}
			if view := f.getView(member, id); view.Result != decision.ResultSwitched || view.ResultAt.Before(view.Spec.ExecuteAt()) || view.VotedAt.Before(id.CreatedAt()) {
				t.Errorf("station %d voted at %v and reported %q at %v", member, view.VotedAt, view.Result, view.ResultAt)
			}
		}
	}
}

func TestFailedSwitchAlarmsEveryMember(t *testing.T) {
	f := startFleet(t, 4, nil)
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultSwitchFailure, For: time.Hour}, 2)
	id := f.decide(0, 1, 2)
	f.advance(overdueTime)
	for member := range 3 {
		f.requireConfirmation(member, id, decision.ConfirmationFailed, 2)
	}
}

func TestHungControllerIsUnconfirmedUntilItReports(t *testing.T) {
	f := startFleet(t, 4, nil)
	id := f.open(0, f.buildRequest(0, 1, 2))
	f.advanceToCommit(id, 0)
	f.hangController(2)
	f.advanceToDeadline(id, overdueTime-time.Millisecond)
	if count := f.countEvents(0, id, decision.EventUnconfirmed); count != 0 {
		t.Errorf("%d unconfirmed events before the timeout", count)
	}
	f.advance(100 * time.Millisecond)
	for member := range 3 {
		f.requireConfirmation(member, id, decision.ConfirmationUnconfirmed, 2)
	}
}

func TestResultRules(t *testing.T) {
	f := startFleet(t, 4, nil)
	id := f.open(0, f.buildRequest(0, 1, 2))
	f.advanceToCommit(id, 0)
	f.hangController(1)
	f.advanceToDeadline(id, -time.Millisecond)
	requireCode(t, "a result before execute_at", f.reportResult(1, id, decision.ResultSwitched), decision.CodeTooEarly)
	f.advance(time.Second)
	requireCode(t, "an unknown result", f.reportResult(1, id, "done"), decision.CodeInvalid)
	requireCode(t, "a result outside the group", f.reportResult(3, id, decision.ResultSwitched), decision.CodeNotFound)

	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDiskFull, For: 2 * time.Second}, 1)
	var report *engine.Call
	f.callEngine(1, func(now clock.Now, e *engine.Engine) { report = e.ReportResult(now, id, decision.ResultSwitched) })
	requireCode(t, "another result before the first is saved", f.reportResult(1, id, decision.ResultFailed), decision.CodeConflict)
	f.advance(time.Second)
	if view := f.getView(1, id); view.Result != decision.ResultNone || report.IsDone || f.countEvents(0, id, decision.EventCompleted) != 0 {
		t.Errorf("a result that is not on disk was shown (%q), answered (%v) or counted by the group", view.Result, report.IsDone)
	}
	f.advance(4 * time.Second)
	f.requireConfirmation(0, id, decision.ConfirmationCompleted)
	if !report.IsDone || report.Err != nil {
		t.Errorf("the report has IsDone = %t and the error %v, expected it to end without one", report.IsDone, report.Err)
	}
	require.NoError(t, f.reportResult(1, id, decision.ResultSwitched))
	requireCode(t, "another result", f.reportResult(1, id, decision.ResultFailed), decision.CodeConflict)

	f.votes[2] = protocol.VoteNo
	requireCode(t, "a result without GO", f.reportResult(0, f.decide(0, 2), decision.ResultSwitched), decision.CodeConflict)
}

func TestStalledDiskDoesNotSilenceAlarm(t *testing.T) {
	f := startFleet(t, 4, nil)
	id := f.open(0, f.buildRequest(0, 1, 2))
	f.advanceToDeadline(id, -time.Millisecond)
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDiskStall, For: time.Hour}, 1)
	f.advanceToDeadline(id, overdueTime+time.Millisecond)
	if count, alarms := f.countEvents(1, id, decision.EventUnconfirmed), f.getStatus(1).OpenAlarms; count != 1 || alarms[alarm.Unconfirmed] != 1 {
		t.Errorf("%d unconfirmed events and the open alarms %+v, expected one", count, alarms)
	}
}

func TestAlarmsThatHaveEndedStayOnDisk(t *testing.T) {
	f := startFleet(t, 4, nil)
	late := f.open(0, f.buildRequest(0, 1))
	f.advanceToCommit(late, 0)
	f.hangController(1)
	f.advanceToDeadline(late, overdueTime+time.Second)
	require.NoError(t, f.reportResult(1, late, decision.ResultSwitched))
	stalled := f.open(2, f.buildRequest(2, 3))
	f.advanceToCommit(stalled, -time.Millisecond)
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDiskStall, For: testDeadline}, 3)
	f.advance(2 * testDeadline)

	f.requireConfirmation(0, late, decision.ConfirmationCompleted)
	record, _ := f.ReadRecord(0, late)
	require.Equal(t, []bool{false, true}, []bool{record.WasUnsaved, record.WasUnconfirmed}, "WasUnsaved and WasUnconfirmed after a late result")
	record, _ = f.ReadRecord(3, stalled)
	require.Equal(t, []bool{true, false}, []bool{record.WasUnsaved, record.WasUnconfirmed}, "WasUnsaved and WasUnconfirmed after a stall")
}

// The write that follows execute reaches the disk in some of the runs, and no result settles the others.
func TestCrashJustAfterExecuteIsNotMissed(t *testing.T) {
	const victim = 2
	f := startFleet(t, 4, nil)
	counts := map[decision.Execution]int{}
	for range 8 {
		id := f.open(0, f.buildRequest(0, 1, victim))
		f.advanceToDeadline(id, -time.Millisecond)
		f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDiskStall, For: time.Second}, victim)
		f.applyFault(scenario.FaultSpec{Kind: scenario.FaultControllerOutage, Mode: history.OutageHang, For: 30 * time.Second}, victim)
		f.advanceToDeadline(id, time.Millisecond)
		f.Kill(victim, 2*decision.ExecuteWindow, scenario.DiskKeep)
		f.advance(10 * time.Second)
		counts[f.getView(victim, id).Execution]++
		f.advance(time.Minute)
		for member := range 3 {
			if executed, missed := f.countEvents(member, id, decision.EventExecute), f.countEvents(member, id, decision.EventMissed); executed != 1 || missed != 0 {
				t.Errorf("station %d has %d execute and %d missed events, expected 1 and 0", member, executed, missed)
			}
		}
	}
	if counts[decision.ExecutionUnknown] == 0 || counts[decision.ExecutionMissed] != 0 {
		t.Errorf("the victim recorded %v, expected some unknown and none missed", counts)
	}
}

// Without the route, each other member would have to ask the restarted one, from 4 s after the deadline.
func TestRestartedMemberReportsItsResultOnTheRoute(t *testing.T) {
	testutil.SkipIfShort(t)
	members := listIndexes(40)
	for _, restarted := range members[:4] {
		f := startFleetFrom(t, "stations: 40, towers: 2", fixThreshold(1))
		request := f.buildRequest(members...)
		request.Rounds, request.Deadline = 20, 20*time.Second
		id := f.open(0, request)
		f.advanceToCommit(id, 2*time.Second)
		require.Equal(t, protocol.GroupAllGo, f.getView(restarted, id).Group, "group before the restart")
		f.Kill(restarted, time.Second, scenario.DiskKeep)
		f.advanceToDeadline(id, 2*time.Second)
		for _, member := range members {
			f.requireConfirmation(member, id, decision.ConfirmationCompleted)
		}
	}
}

func TestConflictingResultIsSavedAndStopsRetries(t *testing.T) {
	// The decision is live at the first delay, and finished at the second.
	for _, delay := range []time.Duration{0, time.Minute} {
		f, members := startFleet(t, 3, nil), listIndexes(3)
		id := f.open(0, f.buildRequest(members...))
		f.advanceToDeadline(id, -10*time.Millisecond)
		for _, member := range members {
			f.applyFault(scenario.FaultSpec{Kind: scenario.FaultControllerOutage, Mode: history.OutageHang, For: 3 * time.Second}, member)
		}
		f.advanceToDeadline(id, 100*time.Millisecond)
		for _, member := range members {
			require.NoError(t, f.reportResult(member, id, decision.ResultFailed))
		}
		f.advance(delay)
		requireCode(t, "second result", f.reportResult(1, id, decision.ResultSwitched), decision.CodeConflict)
		f.advance(5 * time.Second)
		f.Kill(1, time.Second, scenario.DiskKeep)
		f.advance(30 * time.Second)
		require.Equal(t, []int{1}, toIndexes(f.getView(1, id).ConflictingResultBy), "ConflictingResultBy")
		request := f.buildRequest(members...)
		request.RetryOf = id
		_, err := f.tryOpen(1, request)
		requireCode(t, "retry at that member", err, decision.CodeConflict)
		_, err = f.tryOpen(0, request)
		requireCode(t, "retry at another member", err, decision.CodeConflict)
	}
}

// failEverywhere returns a decision in which every member has reported failed, with key if that is not empty.
func (f *testFleet) failEverywhere(key string, members ...int) decision.ID {
	request := f.buildRequest(members...)
	request.IdempotencyKey = key
	id := f.open(members[0], request)
	f.advanceToDeadline(id, -10*time.Millisecond)
	for _, member := range members {
		f.applyFault(scenario.FaultSpec{Kind: scenario.FaultControllerOutage, Mode: history.OutageHang, For: 3 * time.Second}, member)
	}
	f.advanceToDeadline(id, 100*time.Millisecond)
	for _, member := range members {
		require.NoError(f.t, f.reportResult(member, id, decision.ResultFailed))
	}
	f.advance(5 * time.Second)
	return id
}

func TestEvidenceOfSwitchingStopsOpenAndLaterRetries(t *testing.T) {
	for _, isManual := range []bool{false, true} {
		for _, key := range []string{"", "first"} {
			f, members := startFleet(t, 3, nil), listIndexes(3)
			id := f.failEverywhere(key, members...)
			request := f.buildRequest(members...)
			request.RetryOf, request.Deadline = id, 30*time.Second
			retry := f.open(0, request)
			f.advance(2 * time.Second)
			require.Equal(t, protocol.VoteYes, f.getView(1, retry).Vote, "vote in the retry")
			if isManual {
				f.callEngine(1, func(now clock.Now, e *engine.Engine) {
					require.NoError(t, e.ResolveAsCentre(now, id, &decision.Resolution{By: "operator", At: now.Wall, Switched: protocol.OnlyMember(2)}))
				})
			} else {
				requireCode(t, "second result", f.reportResult(1, id, decision.ResultSwitched), decision.CodeConflict)
			}
			f.advanceToDeadline(retry, time.Second)
			f.requireNoGo(1, retry, decision.ReasonDuplicate, 1)
			_, err := f.tryOpen(1, request)
			requireCode(t, "retry at that member", err, decision.CodeConflict)
			_, err = f.tryOpen(0, request)
			requireCode(t, "retry at another member", err, decision.CodeConflict)
		}
	}
}
