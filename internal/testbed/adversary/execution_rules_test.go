package adversary_test

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// The tests in this file are named after rules 9 to 11 of docs/internals/proof.md.

// lateTerms leave most of the deadline before commit_at.
var lateTerms = scenario.Terms{Rounds: ruleRounds, Deadline: 2 * time.Minute}

func (r *run) countExecutions() int { return len(r.listEvents(decision.EventExecute)) }

func (r *run) failController(station int, mode history.OutageMode, duration time.Duration) {
	r.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultControllerOutage, Mode: mode, For: duration}, Stations: []int{station}})
}

func TestRule9NoLevelExistsBeforeCommit(t *testing.T) {
	r, _ := startRuleRun(t, lateTerms, 1)
	r.waitForLevel(0)
	if r.spec.CommitAt < lateTerms.Deadline*3/4 {
		t.Fatalf("commit_at is %v into a deadline of %v", r.spec.CommitAt, lateTerms.Deadline)
	}
	r.advanceTo(r.toTime(r.spec.CommitAt))
	if _, highest := r.getLevelRange(); highest != 0 {
		t.Errorf("level %d exists at commit_at", highest)
	}
	if r.finishRun(); r.countExecutions() != len(ruleMembers) {
		t.Errorf("%d members executed, expected %d", r.countExecutions(), len(ruleMembers))
	}
}

// With a threshold of 1, any level at all would be GO.
func TestRule9MemberLostBeforeCommitSwitchesNothing(t *testing.T) {
	for _, victim := range ruleMembers {
		r, _ := startRuleRun(t, lateTerms, 1)
		r.waitForLevel(0)
		r.advanceTo(r.toTime(r.spec.CommitAt) - time.Millisecond)
		r.Kill(victim, longFault, scenario.DiskKeep)
		if r.finishRun(); r.countExecutions() != 0 {
			t.Errorf("%d members executed without station %d", r.countExecutions(), victim)
		}
	}
}

// The victim has claimed level 0 and then restarts with a clock that is before commit_at.
func TestRule9RestartedMemberCannotCancel(t *testing.T) {
	r, victim := startRuleRun(t, lateTerms, 1)
	r.waitForLevel(0)
	r.advanceTo(r.toTime(r.spec.CommitAt) + 5*time.Millisecond)
	r.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultClockSkew, For: longFault, Offset: -time.Minute}, Stations: []int{victim}})
	r.Kill(victim, time.Millisecond, scenario.DiskKeep)
	r.advanceTo(r.Now() + 2*time.Millisecond)
	var call *engine.Call
	r.callEngine(victim, func(now clock.Now, e sim.Engine) { call = e.Cancel(now, engine.Subject{ID: r.spec.ID}, "", "") })
	r.waitUntil("the cancellation has ended", func() bool { return call.IsDone })
	if decision.GetErrorCode(call.Err) != decision.CodeTooLate {
		t.Errorf("a cancellation after a restart returned %v, expected too_late", call.Err)
	}
	r.applyFault(scenario.FaultDrain, time.Second, victim)
	r.finishRun()
	if vote := r.readTarget(victim).Vote; vote != protocol.VoteYes {
		t.Errorf("vote on disk = %q, expected yes", vote)
	}
}

func TestRule10MemberThatCannotExecuteAdoptsAndClaimsNothing(t *testing.T) {
	for name, disable := range map[string]func(r *run, victim int){
		"no controller": func(r *run, victim int) { r.failController(victim, history.OutageDisconnect, longFault) },
		"wrong clock": func(r *run, victim int) {
			r.ApplyFault(scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultClockSkew, For: longFault, Offset: 5 * time.Second}, Stations: []int{victim}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, victim := startRuleRun(t, ruleTerms, ruleRounds)
			r.waitForLevel(faultLevel)
			disable(r, victim)
			r.advanceTo(r.Now() + time.Microsecond)
			levelAtFault := r.readTarget(victim).Level
			r.finishRun()
			if lowest, highest := r.getLevelRange(); lowest != highest || highest > levelAtFault+1 {
				t.Errorf("the fault came at level %d, and the final levels are %d to %d", levelAtFault, lowest, highest)
			}
		})
	}
}

// No message from the lost member is needed, and none arrives.
func TestRule11LostMemberIsNamedByEveryOther(t *testing.T) {
	for _, victim := range ruleMembers {
		r, _ := startRuleRun(t, ruleTerms, 1)
		r.waitForLevel(1)
		r.advanceTo(r.toTime(r.spec.Deadline) - time.Millisecond)
		r.Kill(victim, time.Minute, scenario.DiskEmpty)
		r.advanceTo(r.toTime(r.spec.Deadline) + 15*time.Second)
		alarms := r.listEvents(decision.EventUnconfirmed)
		if len(alarms) != len(ruleMembers)-1 || len(r.listEvents(decision.EventCompleted)) != 0 {
			t.Fatalf("station %d is lost: %d unconfirmed events, expected %d and no completed event", victim, len(alarms), len(ruleMembers)-1)
		}
		for _, alarm := range alarms {
			if unreported := alarm.View.Unreported; len(unreported) != 1 || scenario.ToIndex(unreported[0]) != victim {
				t.Errorf("station %d is lost, and station %d names the IDs %v", victim, alarm.station, unreported)
			}
		}
	}
}

// The station has written execute to its controller's socket, and the controller never reads it.
func TestRule11DeliveredExecuteIsNoResult(t *testing.T) {
	r, victim := startRuleRun(t, ruleTerms, 1)
	r.waitForLevel(1)
	r.failController(victim, history.OutageHang, time.Minute)
	r.advanceTo(r.toTime(r.spec.Deadline) + 15*time.Second)
	if view := r.getView(victim); view.Execution != decision.ExecutionExecuted || len(r.listEvents(decision.EventUnconfirmed)) != len(ruleMembers) {
		t.Errorf("execution %q with %d unconfirmed events, expected executed and %d", view.Execution, len(r.listEvents(decision.EventUnconfirmed)), len(ruleMembers))
	}
}
