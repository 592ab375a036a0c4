package adversary_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// The tests in this file are named after rules 12 to 15 of docs/internals/proof.md. Rule 14 is in noninterference_test.go.

// earliestTerms leave most of the deadline after the last level, so whatever waits for the deadline is far too late.
var earliestTerms = scenario.Terms{Rounds: ruleRounds, Deadline: 5 * time.Minute, Timing: decision.TimingEarliest}

// getEndTime returns when a threshold of level executes. It is written independently of protocol.Schedule.
func (r *run) getEndTime(level protocol.Level) time.Duration {
	r.t.Helper()
	end := r.firstCutoff + r.spec.CutoffSpan*time.Duration(level)/time.Duration(r.spec.Rounds) + r.spec.Deadline - r.spec.SettleAt
	if r.firstCutoff == 0 || end > r.spec.Deadline/2 {
		r.t.Fatalf("the first cutoff is %v and T(%d) is %v, expected both in the first half of %v", r.firstCutoff, level, end, r.spec.Deadline)
	}
	return r.toTime(end.Truncate(time.Millisecond))
}

func (r *run) requireEventTimes(eventType decision.EventType, expectedCount int, expectedTime time.Duration) {
	r.t.Helper()
	events := r.listEvents(eventType)
	require.Equal(r.t, expectedCount, len(events), fmt.Sprint("the number of ", eventType, " events"))
	for _, event := range events {
		if event.at < expectedTime || event.at > expectedTime+50*time.Millisecond {
			r.t.Errorf("station %d emitted %s at %v, expected %v", event.station, eventType, event.at, expectedTime)
		}
	}
}

// requireOutcomes requires victimStatus at victim, otherStatus at the other members, and group at all.
func (r *run) requireOutcomes(victim int, victimStatus, otherStatus decision.Status, group protocol.Group) {
	r.t.Helper()
	for _, member := range ruleMembers {
		view, expected := r.getView(member), otherStatus
		if member == victim {
			expected = victimStatus
		}
		require.Equal(r.t, []any{expected, group}, []any{view.Status, view.Group}, fmt.Sprint("status and group at station ", member))
	}
}

func TestRule12SyncThatEndsAfterCutoffIsNotClaimed(t *testing.T) {
	r, victim := startRuleRun(t, earliestTerms, faultLevel)
	r.stallWrite(victim, faultLevel, func() time.Duration { return r.getEndTime(faultLevel) - (r.spec.Deadline - r.spec.SettleAt) })
	r.finishRun()
	lowest, highest := r.getLevelRange()
	require.Equal(t, []protocol.Level{faultLevel, faultLevel}, []protocol.Level{lowest, highest}, "the final levels")
	r.requireEventTimes(decision.EventExecute, len(ruleMembers), r.getEndTime(faultLevel))
}

func TestRule13GroupExecutesAtTimeOfThreshold(t *testing.T) {
	for _, threshold := range []protocol.Level{1, ruleRounds / 2, ruleRounds} {
		r, victim := startRuleRun(t, earliestTerms, threshold)
		r.waitForLevel(1)
		executeTime := r.getEndTime(threshold)
		r.advanceTo(executeTime + 5*time.Second)
		r.requireEventTimes(decision.EventExecute, len(ruleMembers), executeTime)
		var inspection decision.Inspection
		r.readEngine(victim, func(now clock.Now, e sim.Engine) (err error) {
			inspection, err = e.(fullEngine).Inspect(now, r.spec.ID)
			return err
		})
		require.Equal(t, executeTime, inspection.View.ExecuteAt().Sub(sim.Epoch), "execute_at")
		require.Equal(t, decision.ConfirmationCompleted, inspection.View.Confirmation, "confirmation")
		r.callEngine(victim, func(now clock.Now, e sim.Engine) { e.Drain(now) })
		r.advanceTo(r.Now() + 5*time.Second)
		r.callEngine(victim, func(_ clock.Now, e sim.Engine) { require.True(t, e.IsDrained(), "IsDrained") })
	}
}

func TestRule13RestartedMemberExecutesWithItsGroup(t *testing.T) {
	terms := earliestTerms
	terms.RideThrough = 3 * time.Second // The settle period then outlasts the restart.
	r, victim := startRuleRun(t, terms, 1)
	r.onSaved = func(station int, record *decision.Record) {
		if station == victim && record.Level == 1 {
			r.onSaved = nil
			r.Kill(victim, time.Millisecond, scenario.DiskKeep)
		}
	}
	r.finishRun()
	r.requireEventTimes(decision.EventExecute, len(ruleMembers), r.getEndTime(1))
}

func TestRule13RestartAfterEarlyExecutionRaisesNoAlarm(t *testing.T) {
	for _, disk := range []scenario.Disk{scenario.DiskKeep, scenario.DiskEmpty} {
		r, victim := startRuleRun(t, earliestTerms, faultLevel)
		r.waitUntil("all have switched", func() bool { return len(r.listEvents(decision.EventCompleted)) == len(ruleMembers) })
		r.Kill(victim, time.Second, disk)
		r.advanceTo(r.Now() + 10*time.Second)
		view := r.getView(victim)
		require.Equal(t, []any{decision.StatusGo, r.getEndTime(faultLevel)}, []any{view.Status, view.ExecuteAt().Sub(sim.Epoch)}, "status and execute_at")
		r.finishRun()
		require.Zero(t, len(r.listEvents(decision.EventMissed)), "missed events")
	}
}

func TestRule13StalledDecisionEndsAtItsLevel(t *testing.T) {
	for disk, victimStatus := range map[scenario.Disk]decision.Status{
		scenario.DiskKeep: decision.StatusAbstained, scenario.DiskEmpty: decision.StatusNoGo,
	} {
		r, victim := startRuleRun(t, earliestTerms, ruleRounds)
		r.waitForLevel(faultLevel)
		r.Kill(victim, 100*time.Millisecond, disk)
		r.advanceTo(r.getEndTime(faultLevel+2) + 5*time.Second)
		r.requireOutcomes(victim, victimStatus, decision.StatusNoGo, protocol.GroupAllNoGo)
		r.finishRun()
	}
}

func TestRule13UnsavedComesAtTimeOfThreshold(t *testing.T) {
	r, victim := startRuleRun(t, earliestTerms, faultLevel)
	r.stallWrite(victim, faultLevel, func() time.Duration { return r.getEndTime(faultLevel) + longFault })
	r.finishRun()
	r.requireEventTimes(decision.EventUnsaved, 1, r.getEndTime(faultLevel))
	r.requireEventTimes(decision.EventExecute, len(ruleMembers)-1, r.getEndTime(faultLevel))
}

// The victim never gets level 1, so only a later message can tell it that the decision is over.
func TestRule15MemberWithoutFirstCutoffLearnsOfSplit(t *testing.T) {
	terms := earliestTerms
	terms.CancelTime = new(3 * time.Second)
	for _, isRestarted := range []bool{false, true} {
		r, victim := startRuleRun(t, terms, 1)
		r.waitForLevel(0)
		r.advanceTo(r.toTime(r.spec.CommitAt) - time.Millisecond)
		outageEnd := r.Now() + longFault
		r.dropInbound(victim, outageEnd)
		if r.advanceTo(r.Now() + time.Second); isRestarted {
			r.Kill(victim, time.Second, scenario.DiskKeep)
		}
		r.advanceTo(outageEnd + time.Minute)
		victimStatus := map[bool]decision.Status{false: decision.StatusNoGo, true: decision.StatusAbstained}[isRestarted]
		r.requireOutcomes(victim, victimStatus, decision.StatusGo, protocol.GroupSplit)
		r.finishRun()
	}
}

func TestRule15MissingVoteEndsDecisionForAllAndReplacesNoShownVote(t *testing.T) {
	for _, silentVoter := range []int{0, 2} {
		world, target := newRuleWorld(t, earliestTerms)
		target.SilentVoter = silentVoter
		r := newRun(t, world, target, 1, nil)
		r.waitUntil("all have decided", func() bool { return len(r.listEvents(decision.EventDecided)) == len(ruleMembers) })
		if voteBy := r.toTime(r.spec.VoteBy); r.Now() < voteBy || r.Now() >= r.toTime(r.spec.CloseAt) {
			t.Errorf("the decision ended at %v, expected after vote_by at %v and before the latest close", r.Now(), voteBy)
		}
		for _, event := range r.listEvents(decision.EventDecided) {
			view, expected := &event.View, []any{protocol.VoteYes, decision.ReasonVotesMissing, protocol.GroupAllNoGo, r.spec.Members[silentVoter : silentVoter+1]}
			if event.station == silentVoter {
				expected[0], expected[1] = protocol.VoteNone, decision.ReasonNoLocalVote
			} else {
				r.callEngine(event.station, func(now clock.Now, e sim.Engine) {
					require.NoError(t, e.CastVote(now, r.spec.ID, decision.Ballot{Vote: protocol.VoteYes}).Err)
				})
			}
			require.Equal(t, expected, []any{view.Vote, view.Reason, view.Group, view.HeldUpBy}, fmt.Sprint("the view at station ", event.station))
		}
		r.finishRun()
	}
}
