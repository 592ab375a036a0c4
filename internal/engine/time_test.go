package engine_test

import (
	"strings"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/engine"
	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

func TestSkewedMemberRefuses(t *testing.T) {
	for _, offset := range []time.Duration{2 * time.Second, -2 * time.Second} {
		f := startFleet(t, 8, nil)
		_, members := f.splitByRole()
		f.decide(members...)
		skewed := members[1]
		f.stepClock(skewed, offset)
		if status := f.getStatus(skewed); status.Ready || (status.ClockOffset-offset).Abs() > 500*time.Millisecond {
			t.Errorf("ready %t with offset %v, expected not ready and about %v", status.Ready, status.ClockOffset, offset)
		}
		id := f.decide(members...)
		f.requireNoGo(skewed, id, decision.ReasonClockOffset, skewed)
		f.requireNoGo(members[0], id, decision.ReasonVetoed, skewed)
	}
}

func TestSkewedRelayDoesNotAffectItsMembers(t *testing.T) {
	for _, offset := range []time.Duration{2 * time.Second, -2 * time.Second} {
		f := startFleet(t, 8, nil)
		relays, members := f.splitByRole()
		f.decide(members...)
		f.stepClock(relays[0], offset)
		for range 4 {
			f.requireExecuted(f.decide(members...), members...)
		}
		if f.getStatus(relays[0]).Ready {
			t.Errorf("the relay is ready with an offset of %v", offset)
		}
	}
}

// An idle station has no sample of any peer, so only its monotonic clock shows the step.
func TestClockStepAfterProposalRefusesYes(t *testing.T) {
	f := startFleet(t, 4, nil)
	f.votes[1] = protocol.VoteNone
	request := f.buildRequest(0, 1)
	request.Deadline = 10 * time.Minute
	id := f.open(0, request)
	f.advance(2 * time.Minute)
	f.stepClock(1, 2*time.Second)
	requireCode(t, "a YES after a clock step", f.castVote(1, id, protocol.VoteYes), decision.CodeUnavailable)
	requireNoError(t, f.castVote(1, id, protocol.VoteNo))
}

func TestClockBeforeStartOpensNothing(t *testing.T) {
	f := startFleet(t, 4, nil)
	f.advance(time.Minute)
	f.stepClock(0, -time.Hour)
	_, err := f.tryOpen(0, f.buildRequest(0, 1))
	if refusal := requireCode(t, "an open dated before the start", err, decision.CodeUnavailable); !strings.Contains(refusal.Message, "clock") {
		t.Errorf("message %q does not name the clock", refusal.Message)
	}
}

func TestRecoveryUsesCorrectedClock(t *testing.T) {
	f := startFleet(t, 8, nil)
	_, members := f.splitByRole()
	id := f.open(members[0], f.buildRequest(members...))
	f.advanceToDeadline(id, -time.Second)
	f.stepClock(members[1], -time.Hour)
	f.advanceToDeadline(id, time.Second)
	f.requireExecuted(id, members...)
	f.callEngine(members[1], func(now clock.Now, e *engine.Engine) {
		_, err := e.Inspect(now, id)
		requireNoError(t, err)
	})
}

// By the slow clock the decision was created after the restart, as if its proposal had never arrived.
func TestDiskLossWithSlowClockNeverDeniesDecision(t *testing.T) {
	for _, offset := range []time.Duration{-3 * time.Second, -time.Hour} {
		f := startFleet(t, 8, nil)
		_, members := f.splitByRole()
		id := f.open(members[0], f.buildRequest(members...))
		f.advance(time.Second)
		restarted := members[1]
		if vote := f.getView(restarted, id).Vote; vote != protocol.VoteYes {
			t.Fatalf("vote before the restart is %q, expected yes", vote)
		}
		f.stepClock(restarted, offset)
		f.applyFault(scenario.FaultSpec{Kind: scenario.FaultKill, For: time.Second, Disk: scenario.DiskEmpty}, restarted)
		f.advance(time.Second)
		for range 50 {
			if view := f.getView(restarted, id); view.Status != decision.StatusRecovering {
				t.Fatalf("offset %v: status %s at %v, expected recovering", offset, view.Status, f.Now())
			}
			f.advance(100 * time.Millisecond)
		}
		f.advanceToDeadline(id, 10*time.Second)
		expected := f.getView(members[0], id).Status
		if view := f.getView(restarted, id); view.Status != expected || view.Reason != decision.ReasonRecovered {
			t.Errorf("offset %v: status %s (%s), expected %s, recovered from the group", offset, view.Status, view.Reason, expected)
		}
	}
}
