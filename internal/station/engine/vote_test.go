package engine_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

func (f *testFleet) cancel(station int, id decision.ID, note string) error {
	f.t.Helper()
	return f.runCall(station, func(now clock.Now, e *engine.Engine) *engine.Call {
		return e.Cancel(now, engine.Subject{ID: id}, note, "dispatcher")
	}).Err
}

func TestEveryMemberSeesNoteOfNo(t *testing.T) {
	f := startFleet(t, 80, nil)
	members, note := []int{0, 20, 50, 79}, strings.Repeat("é", decision.MaxNoteBytes/2)
	f.votes[50] = protocol.VoteNone
	id := f.open(0, f.buildRequest(members...))
	f.advance(time.Second)
	f.callEngine(50, func(now clock.Now, e *engine.Engine) {
		requireCode(t, "a note with a YES", e.CastVote(now, id, decision.Ballot{Vote: protocol.VoteYes, Note: "fine"}).Err, decision.CodeInvalid)
		requireCode(t, "a long note", e.CastVote(now, id, decision.Ballot{Vote: protocol.VoteNo, Note: note + "x"}).Err, decision.CodeInvalid)
		requireCode(t, "a note that is not UTF-8", e.CastVote(now, id, decision.Ballot{Vote: protocol.VoteNo, Note: "\xff"}).Err, decision.CodeInvalid)
		require.NoError(t, e.CastVote(now, id, decision.Ballot{Vote: protocol.VoteNo, Note: note}).Err)
	})
	f.advance(2 * time.Second)
	for _, member := range members {
		f.requireNoGo(member, id, decision.ReasonVetoed, 50)
		if record, _ := f.ReadRecord(member, id); record.Note != note {
			t.Errorf("station %d saved the note %q, expected %q", member, record.Note, note)
		}
	}
}

func TestCancellationReplacesYesUntilCommit(t *testing.T) {
	f := startFleet(t, 4, nil)
	id := f.open(0, f.buildRequest(0, 1, 2))
	f.advanceToCommit(id, -time.Millisecond)
	votedAt := f.getView(1, id).VotedAt
	// The sync must outlast the answers of the other members.
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDiskStall, For: 500 * time.Millisecond}, 1)
	var call *engine.Call
	f.callEngine(1, func(now clock.Now, e *engine.Engine) {
		call = e.Cancel(now, engine.Subject{ID: id}, "crew on the line", "dispatcher")
	})
	f.advance(400 * time.Millisecond)
	if view := f.getView(1, id); view.Vote != protocol.VoteYes || view.Status != decision.StatusPending || call.IsDone {
		t.Errorf("before the sync: vote %q, status %s and IsDone %t; expected yes, pending and false", view.Vote, view.Status, call.IsDone)
	}
	f.advance(time.Second)
	require.Equal(t, []any{true, nil}, []any{call.IsDone, call.Err}, "IsDone and Err")
	require.True(t, f.getView(1, id).VotedAt.After(votedAt), "whether the NO has a later time than the YES")
	for member := range 3 {
		require.NoError(t, f.cancel(member, id, "again"))
		f.requireNoGo(member, id, decision.ReasonCancelled, 1)
		if view := f.getView(member, id); view.Note != "crew on the line" || view.CancelledBy != "dispatcher" {
			t.Errorf("station %d has the note %q from %q", member, view.Note, view.CancelledBy)
		}
	}
	requireCode(t, "a YES after the cancellation", f.castVote(1, id, protocol.VoteYes), decision.CodeConflict)

	id = f.open(0, f.buildRequest(0, 1, 2))
	f.advanceToCommit(id, time.Millisecond)
	requireCode(t, "a cancellation after commit_at", f.cancel(1, id, ""), decision.CodeTooLate)
	requireCode(t, "a cancellation outside the group", f.cancel(3, id, ""), decision.CodeNotFound)
	f.advanceToDeadline(id, 5*time.Second)
	requireCode(t, "a cancellation after the execution", f.cancel(1, id, ""), decision.CodeTooLate)
	f.requireExecuted(id, 0, 1, 2)
}

func TestCancellationSucceedsAfterCommitWhileNoLevelIsClaimed(t *testing.T) {
	f := startFleet(t, 3, fixThreshold(1))
	id := f.open(0, f.buildRequest(0, 1, 2))
	f.advanceToCommit(id, -time.Millisecond)
	f.setControllerConnected(2, false)
	f.advanceToCommit(id, 200*time.Millisecond)
	// The member that is asked has claimed a level, and its round reaches the one that has not.
	require.NoError(t, f.cancel(0, id, ""))
	f.setControllerConnected(2, true)
	f.advanceToDeadline(id, decision.ExecuteWindow)
	for member := range 3 {
		f.requireNoGo(member, id, decision.ReasonCancelled, 2)
	}
}

func TestPendingDecisionNamesMissingVotes(t *testing.T) {
	f := startFleet(t, 80, nil)
	members := []int{0, 20, 50, 79}
	f.votes[20], f.votes[79] = protocol.VoteNone, protocol.VoteNone
	request := f.buildRequest(members...)
	request.Deadline = time.Minute
	id := f.open(0, request)
	for missing := []int{20, 79}; ; missing = missing[1:] {
		f.advance(5 * time.Second)
		for _, member := range members {
			if view := f.getView(member, id); !slices.Equal(toIndexes(view.MissingVotes), missing) {
				t.Fatalf("station %d misses the votes of %v, expected %v", member, toIndexes(view.MissingVotes), missing)
			}
		}
		if len(missing) == 0 {
			break
		}
		require.NoError(t, f.castVote(missing[0], id, protocol.VoteYes))
	}
}

func TestVoteTimeIsGrantedAndNotLearned(t *testing.T) {
	const voteTime = 30 * time.Second
	f := startFleet(t, 4, nil)
	short := f.buildRequest(0, 1, 2)
	short.Rounds, short.Deadline = 0, 20*time.Second
	roundsBefore := f.plan(0, short).Rounds

	f.votes[0], f.votes[1] = protocol.VoteNone, protocol.VoteNone
	slow := f.buildRequest(0, 1, 2)
	slow.Vote, slow.VoteTime = protocol.VoteNone, voteTime
	_, err := f.tryOpen(0, slow)
	requireCode(t, "a vote_time beyond the deadline", err, decision.CodeInfeasible)
	slow.Deadline = 0
	id := f.open(0, slow)
	for f.countEvents(1, id, decision.EventProposed) == 0 {
		f.advance(time.Millisecond)
	}
	f.advance(voteTime - time.Millisecond)
	require.NoError(t, f.castVote(0, id, protocol.VoteYes))
	require.NoError(t, f.castVote(1, id, protocol.VoteYes))
	f.advanceToDeadline(id, 5*time.Second)
	f.requireExecuted(id, 0, 1, 2)
	if rounds := f.plan(0, short).Rounds; rounds < roundsBefore*3/4 {
		t.Errorf("a slow vote lowered a later plan from %d to %d rounds", roundsBefore, rounds)
	}
}

func TestMemberWithoutControllerHoldsGroupBack(t *testing.T) {
	f := startFleet(t, 4, fixThreshold(1))
	f.setControllerConnected(1, false)
	id := f.decide(0, 1, 2)
	f.requireNoGo(1, id, decision.ReasonNoController, 1)
	f.requireNoGo(0, id, decision.ReasonBelowThreshold, 1)

	test := f.buildRequest(0, 1, 2)
	test.Test = true
	id = f.open(0, test)
	if f.advanceToDeadline(id, time.Second); f.getView(1, id).Status != decision.StatusGo {
		t.Errorf("a test decision without a controller is %s, expected go", f.getView(1, id).Status)
	}

	id = f.open(0, f.buildRequest(0, 1, 2))
	f.advanceToCommit(id, 500*time.Millisecond)
	f.setControllerConnected(1, true)
	f.advanceToDeadline(id, time.Second)
	f.requireExecuted(id, 0, 1, 2)
}

func TestDrainCancelsAndExitsLongBeforeDeadline(t *testing.T) {
	f := startFleet(t, 4, nil)
	request := f.buildRequest(0, 1, 2)
	request.Deadline = decision.MaxDeadline / 2
	id := f.open(0, request)
	f.advance(5 * time.Second)
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDrain, For: time.Second}, 1)
	f.advance(10 * time.Second)
	if status := f.getStatus(1); !status.Ready {
		t.Errorf("10s after the drain the station is not ready: %s", status.NotReadyReason)
	}
	for member, reason := range []decision.Reason{decision.ReasonVetoed, decision.ReasonDraining, decision.ReasonVetoed} {
		f.requireNoGo(member, id, reason, 1)
	}
}
