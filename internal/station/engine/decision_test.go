package engine_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

func TestSmallestAndLargestGroupsExecute(t *testing.T) {
	f := startFleet(t, 80, nil)
	for _, memberCount := range []int{protocol.MinMembers, protocol.MaxMembers} {
		members := listIndexes(memberCount)
		request := f.buildRequest(members...)
		request.Action, request.Deadline = strings.Repeat("a", decision.MaxActionBytes), 0
		id := f.open(0, request)
		f.advanceToDeadline(id, time.Second)
		f.requireExecuted(id, members...)
	}
	_, err := f.tryOpen(protocol.MaxMembers, f.buildRequest(listIndexes(protocol.MaxMembers)...))
	requireCode(t, "a group of 64 plus the initiator", err, decision.CodeInvalid)
}

func TestHighestThresholdExecutes(t *testing.T) {
	f := startFleet(t, 2, fixThreshold(protocol.MaxRounds))
	request := f.buildRequest(0, 1)
	request.Rounds, request.Deadline = protocol.MaxRounds, 0
	id := f.open(0, request)
	f.advanceToDeadline(id, time.Second)
	f.requireExecuted(id, 0, 1)
	if record, _ := f.ReadRecord(1, id); record.Threshold != protocol.MaxRounds || record.Level < protocol.MaxRounds {
		t.Errorf("threshold %d and level %d, expected %d", record.Threshold, record.Level, protocol.MaxRounds)
	}
}

func TestIdempotencyKeyOpensOneDecision(t *testing.T) {
	f := startFleet(t, 4, nil)
	request := f.buildRequest(0, 1, 2)
	request.IdempotencyKey = "key"
	id := f.open(0, request)
	different := request
	different.Action = "open Q1"
	requireRepeat := func(stage string) {
		if repeated := f.open(0, request); repeated != id {
			t.Errorf("%s: the repeat opened %v, expected %v", stage, repeated, id)
		}
		_, err := f.tryOpen(0, different)
		requireCode(t, stage+": another request with the key", err, decision.CodeConflict)
	}
	requireRepeat("live")
	f.advanceToDeadline(id, 5*time.Second)
	requireRepeat("finished")
	f.Kill(0, time.Second, scenario.DiskKeep)
	f.advance(time.Second + time.Millisecond)
	requireRepeat("restarted and not ready")
	f.requireExecuted(id, 0, 1, 2)
}

func TestVoteRules(t *testing.T) {
	f := startFleet(t, 5, nil)
	f.votes[1], f.votes[2] = protocol.VoteNone, protocol.VoteNone
	id := f.open(0, f.buildRequest(0, 1, 2))
	f.advance(time.Second)
	requireCode(t, "an unknown vote", f.castVote(1, id, "maybe"), decision.CodeInvalid)
	requireCode(t, "a vote outside the group", f.castVote(3, id, protocol.VoteYes), decision.CodeNotFound)
	require.NoError(t, f.castVote(1, id, protocol.VoteYes))
	require.NoError(t, f.castVote(1, id, protocol.VoteYes))
	requireCode(t, "a NO after a YES", f.castVote(1, id, protocol.VoteNo), decision.CodeConflict)
	f.advanceToDeadline(id, f.getView(2, id).Spec.VoteBy-testDeadline+time.Millisecond)
	requireCode(t, "a YES after vote_by", f.castVote(2, id, protocol.VoteYes), decision.CodeTooLate)
	f.advanceToDeadline(id, time.Second)
	requireCode(t, "a NO after the deadline", f.castVote(2, id, protocol.VoteNo), decision.CodeTooLate)
	require.NoError(t, f.castVote(1, id, protocol.VoteYes))
	f.requireNoGo(0, id, decision.ReasonVotesMissing, 2)
	f.requireNoGo(1, id, decision.ReasonVotesMissing, 2)
	f.requireNoGo(2, id, decision.ReasonNoLocalVote, 2)
}

func TestVetoReleasesGroupAndNamesVoter(t *testing.T) {
	f := startFleet(t, 5, nil)
	f.votes[3] = protocol.VoteNo
	id := f.open(0, f.buildRequest(0, 1, 2, 3))
	f.advance(testDeadline / 3)
	for member := range 4 {
		f.requireNoGo(member, id, decision.ReasonVetoed, 3)
	}
}

func TestRiskCeiling(t *testing.T) {
	const strict = 2
	f := startFleet(t, 4, func(station int, config *engine.Config) {
		if station == strict {
			config.RiskCeiling = 0.05
		}
	})
	id := f.decide(0, 1, strict)
	f.requireNoGo(strict, id, decision.ReasonRiskCeiling, strict)
	f.requireNoGo(0, id, decision.ReasonVetoed, strict)

	request := f.buildRequest(0, strict)
	_, err := f.tryOpen(strict, request)
	requireCode(t, "10 rounds under a ceiling of 1/20", err, decision.CodeInvalid)
	request.Rounds, request.MaxRisk, request.Deadline = 0, 0.5, 0
	if rounds := f.getView(strict, f.open(strict, request)).Spec.Rounds; rounds != 20 {
		t.Errorf("a max_risk above the ceiling gave %d rounds, expected 20", rounds)
	}
}

func TestTestDecisionNeverExecutes(t *testing.T) {
	f := startFleet(t, 4, nil)
	request := f.buildRequest(0, 1, 2)
	request.Test = true
	id := f.open(0, request)
	f.advanceToDeadline(id, 5*time.Second)
	for member := range 3 {
		view := f.getView(member, id)
		if view.Status != decision.StatusGo || view.Execution != decision.ExecutionNone || f.countEvents(member, id, decision.EventExecute)+f.countEvents(member, id, decision.EventMissed) != 0 {
			t.Errorf("station %d has %s with execution %q, expected go with neither execute nor missed", member, view.Status, view.Execution)
		}
	}
}

func TestInfeasiblePlanListsAlternatives(t *testing.T) {
	f := startFleet(t, 4, nil)
	request := f.buildRequest(0, 1, 2)
	request.Rounds, request.Deadline = 1000, 2*time.Second
	f.callEngine(0, func(now clock.Now, e *engine.Engine) {
		_, err := e.Plan(now, request)
		if refusal := requireCode(t, "1,000 rounds in 2s", err, decision.CodeInfeasible); refusal.Nearest == nil || len(refusal.Alternatives) < 2 {
			t.Errorf("nearest plan %v with %d alternatives", refusal.Nearest, len(refusal.Alternatives))
		}
	})
}

func TestInspectInsideExecutionWindow(t *testing.T) {
	f := startFleet(t, 4, nil)
	id := f.open(0, f.buildRequest(0, 1, 2))
	inspect := func() (inspection decision.Inspection, err error) {
		f.callEngine(1, func(now clock.Now, e *engine.Engine) { inspection, err = e.Inspect(now, id) })
		return inspection, err
	}
	confirmExecute := func() (isOpen bool) {
		f.callEngine(1, func(now clock.Now, e *engine.Engine) { isOpen = e.ConfirmExecute(now, id) })
		return isOpen
	}
	for _, offset := range []time.Duration{-time.Millisecond, 100 * time.Millisecond} {
		f.advanceToDeadline(id, offset)
		_, err := inspect()
		requireCode(t, "an inspection before the deadline plus max_clock_error", err, decision.CodeTooEarly)
	}
	f.advanceToDeadline(id, 500*time.Millisecond)
	_, err := inspect()
	require.NoError(t, err)
	f.advanceToDeadline(id, decision.ExecuteWindow-100*time.Millisecond)
	if inspection, _ := inspect(); inspection.Threshold == 0 || len(inspection.Reports) != 3 {
		t.Errorf("threshold %d with %d reports, expected all 3", inspection.Threshold, len(inspection.Reports))
	}
	if !confirmExecute() {
		t.Error("a second listener was refused inside the execution window")
	}
	if f.advanceToDeadline(id, decision.ExecuteWindow+time.Millisecond); confirmExecute() {
		t.Error("a listener was accepted after the execution window")
	}
}

// A stall that outlasts the wait for the route may end in a refusal.
func TestInitiatorSendsNoOfferBeforeItsSync(t *testing.T) {
	for _, stall := range []time.Duration{300 * time.Millisecond, 3 * time.Second} {
		for initiator := range 3 {
			f := startFleet(t, 4, nil)
			f.advance(time.Minute)
			f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDiskStall, For: stall}, initiator)
			request := f.buildRequest(0, 1, 2)
			request.Action = strings.Repeat("x", decision.MaxActionBytes)
			id := f.open(initiator, request)
			f.hooks.OnSend = func(_ time.Duration, datagram sim.Datagram) sim.Verdict {
				if size := len(datagram.Payload); size > maxKeepaliveBytes {
					t.Fatalf("station %d sent %d bytes while the initiator's first write was stalled", datagram.From, size)
				}
				return sim.Verdict{}
			}
			f.advance(stall - 20*time.Millisecond)
			require.Zero(t, len(f.events)+f.getStatus(initiator).RelayedDecisions, "stations with events or relayed decisions")
			f.hooks.OnSend = nil
			err := f.waitForAnswer(id)
			if f.advance(testDeadline); err == nil || stall < time.Second {
				f.requireExecuted(id, 0, 1, 2)
			} else {
				f.requireNoGo(initiator, id, decision.ReasonRefused, initiator)
				require.Zero(t, len(f.executeTimes[id]), "executions of the refused decision")
			}
		}
	}
}

func TestPauseOverDeadlineIsNotUnsaved(t *testing.T) {
	const restarted, silent = 2, 3
	f := startFleet(t, 4, nil)
	f.votes[silent] = protocol.VoteNone
	id := f.open(0, f.buildRequest(0, 1, restarted, silent))
	f.advance(time.Second)
	f.Kill(restarted, time.Second, scenario.DiskKeep)
	f.advance(2 * time.Second)
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultPause, For: testDeadline}, 1)
	// Recovery starts at the deadline, and is paused while it waits for the group.
	f.advanceToDeadline(id, 100*time.Millisecond)
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultPause, For: testDeadline}, restarted)
	f.advance(testDeadline + time.Second)
	for _, station := range []int{1, restarted} {
		if unsaved, decided := f.countEvents(station, id, decision.EventUnsaved), f.countEvents(station, id, decision.EventDecided); unsaved != 0 || decided != 1 {
			t.Errorf("station %d: %d unsaved and %d decided events with a working disk, expected 0 and 1", station, unsaved, decided)
		}
	}
}

// A request that has waited through a pause precedes the write of the outcome, which no answer may.
func TestPauseOverDeadlineShowsPendingOnlyUntilTheSync(t *testing.T) {
	const paused, silent, syncTime = 1, 2, 50 * time.Millisecond
	f := startFleet(t, 3, nil)
	f.votes[silent] = protocol.VoteNone
	id := f.open(0, f.buildRequest(0, paused, silent))
	f.advance(500 * time.Millisecond)
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultPause, For: testDeadline}, paused)
	f.advance(testDeadline)
	require.Equal(t, decision.StatusPending, f.getView(paused, id).Status, "status at the end of the pause")
	f.advance(syncTime)
	require.Equal(t, decision.StatusNoGo, f.getView(paused, id).Status, "status after the sync")
}

func TestRestartAfterEarlyGoExecutesAndDecidesOnce(t *testing.T) {
	f := startFleet(t, 4, nil)
	id := f.open(0, f.buildRequest(0, 1, 2))
	f.advanceToDeadline(id, -2*time.Second)
	f.Kill(1, time.Second, scenario.DiskKeep)
	f.advanceToDeadline(id, time.Second)
	f.requireExecuted(id, 0, 1, 2)
	if count := f.countEvents(1, id, decision.EventDecided); count != 1 {
		t.Errorf("%d decided events, expected 1", count)
	}
}

// Every delay of the last datagrams is tried, so that some arrive between the close and the deadline.
func TestUncertainResultIsAlwaysFollowedByReconciled(t *testing.T) {
	uncertainCount := 0
	for lead := time.Duration(0); lead < 400*time.Millisecond; lead += 40 * time.Millisecond {
		// A fleet that has measured such delays rightly refuses the deadline, so each run starts a new one.
		f := startFleet(t, 4, fixThreshold(1))
		_, others := f.splitByRole()
		victim := others[1]
		id := f.open(others[0], f.buildRequest(others[0], victim))
		releaseAt := f.Now() + testDeadline - lead
		f.hooks.OnSend = func(now time.Duration, datagram sim.Datagram) sim.Verdict {
			if record, _ := f.ReadRecord(victim, id); datagram.To == victim && record.Level > 0 {
				return sim.Verdict{Delay: releaseAt - now}
			}
			return sim.Verdict{}
		}
		f.advanceToDeadline(id, 5*time.Second)
		for _, event := range f.events[victim] {
			if event.View.Spec.ID == id && event.Type == decision.EventDecided && event.View.Group == protocol.GroupUncertain {
				if uncertainCount++; f.countEvents(victim, id, decision.EventReconciled) != 1 {
					t.Errorf("datagrams held until %v before the deadline: an uncertain result had no reconciled event", lead)
				}
				require.True(t, f.getView(victim, id).WasUncertain, "WasUncertain, which a replay of reconciled needs")
			}
		}
	}
	if uncertainCount == 0 {
		t.Error("no result was uncertain")
	}
}
