package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// Station 2 never votes, so everything that the test delivers to station 1 is a relay's defect.
func TestImpossibleLevelIsRefusedAndCounted(t *testing.T) {
	f := startFleet(t, 4, fixThreshold(2))
	f.votes[2] = protocol.VoteNone
	id := f.open(0, f.buildRequest(0, 1, 2))
	f.advanceToCommit(id, -time.Millisecond)
	f.callEngine(1, func(now clock.Now, e *engine.Engine) {
		e.LearnAllVotes(now, id)
		e.LearnLevel(now, id, 1)
	})
	f.advanceToCommit(id, time.Millisecond)
	f.callEngine(1, func(now clock.Now, e *engine.Engine) {
		e.LearnLevel(now, id, 2)
		e.LearnAllGo(now, id)
		// Level 1 is possible now. Its write is still in flight when level 2 arrives again.
		e.LearnLevel(now, id, 1)
		e.LearnLevel(now, id, 2)
		e.LearnVeto(now, id)
	})
	if count := f.getStatus(1).Counters.LevelsRefused; count != 5 {
		t.Errorf("%d messages were refused, expected 5", count)
	}
	f.advanceToDeadline(id, time.Second)
	if record, _ := f.ReadRecord(1, id); record.Level != 1 || record.Outcome != protocol.OutcomeNoGo {
		t.Errorf("the member ended with %+v, expected no_go at level 1", record.Durable)
	}
}

func TestLevelPathDoesNotAllocate(t *testing.T) {
	const rounds = 200
	f := startFleet(t, 4, fixThreshold(rounds))
	f.votes[2] = protocol.VoteNone
	request := f.buildRequest(0, 1, 2)
	request.Rounds, request.Deadline = rounds, 5*time.Minute
	id := f.open(0, request)
	f.advanceToCommit(id, time.Millisecond)
	f.callEngine(1, func(now clock.Now, e *engine.Engine) {
		e.LearnAllVotes(now, id)
		var level protocol.Level
		count := testing.AllocsPerRun(rounds/2, func() {
			level++
			e.LearnLevel(now, id, level)
			e.SyncBatch(now)
		})
		if refused := e.GetStatus(now).Counters.LevelsRefused; count != 0 || refused != 0 {
			t.Errorf("%v allocations for each level, with %d levels refused; expected 0 and 0", count, refused)
		}
	})
}

func TestRefusedReservationFailsOpenAndReleasesKey(t *testing.T) {
	f := startFleet(t, 4, nil)
	request := f.buildRequest(0, 1, 2)
	request.IdempotencyKey = "key"
	// No route confirms a reservation before the initiator's first sync.
	f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDiskStall, For: time.Second}, 0)
	refused := f.open(0, request)
	busy := decision.NewError(decision.CodeBusy, "", "no capacity")
	var vote *engine.Call
	f.callEngine(0, func(now clock.Now, e *engine.Engine) {
		vote = e.CastVote(now, refused, decision.Ballot{Vote: protocol.VoteYes})
	})
	f.callEngine(0, func(now clock.Now, e *engine.Engine) { e.RefuseReservation(now, refused, busy) })
	require.ErrorIs(t, f.openings[refused].Err, busy, "error of the opening call")
	requireCode(t, "a vote that waited for the reservation", vote.Err, decision.CodeTooLate)
	f.advance(2 * time.Second)
	second := f.open(0, request)
	f.advanceToDeadline(second, 5*time.Second)
	f.requireExecuted(second, 0, 1, 2)
	f.requireNoGo(0, refused, decision.ReasonRefused, 0)
	for member := 1; member < 3; member++ {
		if f.countEvents(member, refused, decision.EventProposed) > 0 {
			f.requireNoGo(member, refused, decision.ReasonRefused, 0)
		}
	}
	if repeated := f.open(0, request); repeated != second {
		t.Errorf("the key now gives %v, expected %v", repeated, second)
	}
	if counters := f.getStatus(0).Counters; counters.Opened != 1 || counters.Busy != 1 {
		t.Errorf("%d opened and %d busy, expected 1 and 1", counters.Opened, counters.Busy)
	}
}
