package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// openAndCutOff cuts the third of four stations off once all have voted, and returns the decision and the other stations.
func (f *virtualFleet) openAndCutOff() (first decision.ID, others []*virtualNode) {
	f.t.Helper()
	first = f.openDecision(f.stations[1], buildOrder(f.stations...))
	f.runFor(time.Second)
	f.stations[2].cutLink(time.Hour)
	return first, []*virtualNode{f.stations[0], f.stations[1], f.stations[3]}
}

func TestRetryWithoutASilentMemberWaitsUntilThatCanNoLongerCancel(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		first, others := f.openAndCutOff()
		require.NoError(f.t, f.tryCancel(f.stations[1], first))
		_, err := f.tryOpen(f.stations[1], buildExplicitRetry(first, others...))
		f.requireCode(err, decision.CodeConflict)
		require.ErrorContains(f.t, err, "unreachable: s3")
		require.NoError(f.t, f.tryCancel(f.stations[2], first))
		f.requireExecutionCount(0)
		f.openDecision(f.stations[1], buildExplicitRetry(first, others...))
		f.requireExecutionCount(1)
	})
}

func TestAutomaticRetryDoesNotLeaveOutAMemberThatMayHaveCancelled(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		first, others := f.openAndCutOff()
		require.NoError(f.t, f.tryCancel(f.stations[2], first))
		f.requireExecutionCount(0)
		retry := buildExplicitRetry(first, others...)
		retry.IdempotencyKey = decision.FormatAutomaticRetryKey(first.String())
		_, err := f.tryOpen(f.stations[1], retry)
		f.requireCode(err, decision.CodeConflict)
	})
}

func TestMemberThatLacksAVoteNeedsAQuorumToCancel(t *testing.T) {
	t.Parallel()
	for _, isAtCentre := range []bool{true, false} {
		runVirtualFleet(t, 4, func(f *virtualFleet) {
			leftOut, slow := f.stations[2], f.stations[3]
			slow.vote = protocol.VoteNone
			first := f.openDecision(f.stations[1], buildOrder(f.stations...))
			f.runFor(time.Second)
			leftOut.partition, f.nodes[len(f.stations)].partition = 1, 1
			slow.startCall(func(now clock.Now) error { return slow.engine.CastVote(now, first, protocol.VoteNo, "") })
			f.runFor(time.Second)
			slow.vote = protocol.VoteYes
			f.openDecision(f.stations[1], buildExplicitRetry(first, f.stations[0], f.stations[1], slow))
			f.requireCode(f.tryCancel(map[bool]operatorAPI{true: f.centres[0], false: leftOut}[isAtCentre], first), decision.CodeTimeout)
			require.Equal(f.t, decision.ReasonCancelled, f.getView(leftOut, first).Reason, "reason")
			f.requireExecutionCount(1)
		})
	}
}

func TestRetryWithoutADeadMemberRunsAtOnce(t *testing.T) {
	t.Parallel()
	for name, endAttempt := range map[string]func(f *virtualFleet, dead *virtualNode) decision.ID{
		"after its missing vote": func(f *virtualFleet, dead *virtualNode) decision.ID {
			dead.stopProcess()
			id := f.openDecision(f.stations[1], buildOrder(f.stations...))
			for f.getView(f.stations[1], id).Status == decision.StatusPending {
				f.runFor(virtualLinkDelay)
			}
			return id
		},
		"after a veto": func(f *virtualFleet, dead *virtualNode) decision.ID {
			dead.stopProcess()
			return f.runVetoedDecision(f.stations[1], buildOrder(f.stations...))
		},
		"after its own cancellation": func(f *virtualFleet, dead *virtualNode) decision.ID {
			id := f.openDecision(f.stations[1], buildOrder(f.stations...))
			f.runFor(time.Second)
			require.NoError(f.t, f.tryCancel(dead, id))
			f.runFor(time.Second)
			dead.stopProcess()
			return id
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runVirtualFleet(t, 4, func(f *virtualFleet) {
				f.openDecision(f.stations[1], buildExplicitRetry(endAttempt(f, f.stations[2]), f.stations[0], f.stations[1], f.stations[3]))
				f.requireExecutionCount(1)
			})
		})
	}
}

func TestRetryWithoutAReachableMemberRunsRightAfterACancellation(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		first, others := f.openAndCutOff()
		f.stations[2].cutLink(0)
		require.NoError(f.t, f.tryCancel(f.stations[1], first))
		f.openDecision(f.stations[1], buildExplicitRetry(first, others...))
		f.requireExecutionCount(1)
	})
}

func TestMemberCountsForACancellationOnlyOnceItHasSavedIt(t *testing.T) {
	t.Parallel()
	for _, isAtCentre := range []bool{true, false} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			initiator, canceller, asked := f.stations[2], f.stations[3], f.stations[4]
			first := f.runVetoedDecision(initiator, buildOrder(f.stations[2:]...))
			initiator.cutAfterOpening = 12 * time.Second
			f.openDecision(initiator, buildExplicitRetry(first, f.stations[1:3]...))
			asked.extraSyncTime = time.Minute
			err := f.tryCancel(map[bool]operatorAPI{true: f.centres[0], false: canceller}[isAtCentre], first)
			canceller.stopProcess()
			asked.extraSyncTime = 0
			asked.startProcess()
			require.False(f.t, new(asked.disk.records[first]).IsCancelled(), "the asked member has saved the cancellation")
			f.requireCode(err, decision.CodeTimeout)
			f.requireExecutionCount(0) // A restarted member does not count in the quorum of an earlier retry.
		})
	}
}

// openAtCentreAndSplit leaves the last of four stations with the first centre before the third has voted.
func (f *virtualFleet) openAtCentreAndSplit() decision.ID {
	f.t.Helper()
	f.stations[2].vote = protocol.VoteNone
	first := f.openDecision(f.centres[0], buildOrder(f.stations...))
	f.runFor(time.Second)
	f.stations[2].vote = protocol.VoteYes
	f.stations[3].partition, f.nodes[len(f.stations)].partition = 1, 1
	f.stations[2].startCall(func(now clock.Now) error { return f.stations[2].engine.CastVote(now, first, protocol.VoteNo, "") })
	f.runFor(time.Second)
	return first
}

func TestCentreCancelsItsOwnDecisionBeforeAllHaveVoted(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		first := f.openAtCentreAndSplit()
		retry := buildExplicitRetry(first, f.stations[:3]...)
		_, err := f.tryOpen(f.stations[0], retry)
		f.requireCode(err, decision.CodeConflict)
		require.NoError(f.t, f.tryCancel(f.centres[0], first))
		f.stations[3].stopProcess()
		f.nodes[len(f.stations)].partition = 0
		f.requireExecutionCount(0)
		automatic := retry
		automatic.IdempotencyKey = decision.FormatAutomaticRetryKey(first.String())
		_, _ = f.tryOpen(f.stations[0], automatic) // It is refused or NO-GO.
		f.requireExecutionCount(0)
		f.openDecision(f.stations[0], retry)
		f.requireExecutionCount(1)
	})
}

func TestCentreThatARetryHasAskedNeedsAQuorumToCancel(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		first, centreNode := f.openAtCentreAndSplit(), f.nodes[len(f.stations)]
		centreNode.partition = 0
		f.dropReports()
		f.openDecision(f.stations[0], buildExplicitRetry(first, f.stations[:3]...))
		f.runFor(time.Second)
		centreNode.partition = 1
		f.requireCode(f.tryCancel(f.centres[0], first), decision.CodeTimeout)
		f.requireExecutionCount(1)
	})
}

func TestCancellationFindsTheRetryOfAnotherFirstAttempt(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		pair, order := f.stations[2:], buildOrder(f.stations[2:]...)
		pair[1].partition = 1
		own, other := f.openDecision(pair[1], order), f.openDecision(pair[0], order)
		f.requireExecutionCount(0)
		pair[1].partition = 0
		f.runFor(5 * time.Second)
		f.openDecision(pair[0], buildExplicitRetry(other, f.stations...))
		f.requireExecutionCount(1)
		delete(pair[1].disk.records, other) // It has that record only if it has been asked about it.
		pair[1].startProcess()
		f.runFor(5 * time.Second)
		f.requireCode(f.tryCancel(pair[1], own), decision.CodeTooLate)
	})
}

func TestCancellationIsSavedByMembersThatMissedTheDecision(t *testing.T) {
	t.Parallel()
	for _, isAtCentre := range []bool{true, false} {
		for _, syncTime := range []time.Duration{0, time.Minute} {
			runVirtualFleet(t, 5, func(f *virtualFleet) {
				holder, absent := f.stations[2], f.stations[3:]
				absent[0].partition, absent[1].partition = 1, 1
				first := f.openDecision(holder, buildOrder(f.stations[2:]...))
				f.runFor(10 * time.Minute)
				holder.startProcess() // It forgets the members that it has yet to inform.
				f.runFor(5 * time.Second)
				for _, member := range absent {
					member.partition, member.extraSyncTime = 0, syncTime
				}
				require.Zero(f.t, len(absent[0].disk.records)+len(absent[1].disk.records), "records at the absent members")
				err := f.tryCancel(map[bool]operatorAPI{true: f.centres[0], false: holder}[isAtCentre], first)
				if syncTime > 0 {
					f.requireCode(err, decision.CodeTimeout)
					return
				}
				require.NoError(f.t, err)
				isSavedTwice := !absent[0].disk.records[first].CancelledAt.IsZero() || !absent[1].disk.records[first].CancelledAt.IsZero()
				require.True(f.t, isSavedTwice, "a second member has saved the cancellation")
			})
		}
	}
}

func TestCentreThatLostItsCancellationReplacesNoSilentMember(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		first, centreNode := f.openAtCentreAndSplit(), f.nodes[len(f.stations)]
		require.NoError(f.t, f.tryCancel(f.centres[0], first))
		f.startCentre(centreNode) // Its database is empty.
		centreNode.partition = 0
		f.requireExecutionCount(0)
		retry := buildExplicitRetry(first, f.stations[:3]...)
		automatic := retry
		automatic.IdempotencyKey = decision.FormatAutomaticRetryKey(first.String())
		_, err := f.tryOpen(f.stations[0], automatic)
		f.requireCode(err, decision.CodeConflict)
		f.openDecision(f.stations[0], retry)
		f.requireExecutionCount(1)
	})
}

func TestMemberOutsideTheFirstGroupNeedsAQuorumToCancel(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		added, replacement, initiator := f.stations[0], f.stations[1], f.stations[3]
		first := f.runVetoedDecision(initiator, buildOrder(f.stations[3:]...))
		second := f.runVetoedDecision(initiator, buildExplicitRetry(first, f.stations[2:]...))
		request := buildExplicitRetry(second, added, initiator, f.stations[4])
		request.IdempotencyKey = "order-7-c"
		third := f.openDecision(initiator, request)
		f.runFor(2 * time.Second)
		added.partition, f.nodes[len(f.stations)].partition = 1, 1
		require.NoError(f.t, f.tryCancel(initiator, third))
		f.runFor(2 * time.Second)
		request = buildExplicitRetry(second, replacement, f.stations[2])
		request.IdempotencyKey = "order-7-d"
		f.openDecision(f.stations[2], request)
		f.requireCode(f.tryCancel(f.centres[0], third), decision.CodeTimeout)
		f.requireExecutionCount(1)
	})
}

func TestRetryWithNoMemberOfTheFirstAttemptNeedsThemAll(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 6, func(f *virtualFleet) {
		group, outsider := f.stations[3:], f.stations[2]
		first := f.runVetoedDecision(group[0], buildOrder(group...))
		second := f.runVetoedDecision(group[0], buildExplicitRetry(first, f.stations[2:]...))
		request := buildExplicitRetry(second, group...)
		request.IdempotencyKey = "order-7-c"
		third := f.openDecision(group[0], request)
		f.runFor(time.Second)
		group[2].cutLink(time.Hour)
		require.NoError(f.t, f.tryCancel(group[0], third))
		f.runFor(2 * time.Second)
		request = buildExplicitRetry(second, f.stations[1], outsider)
		request.IdempotencyKey = "order-7-d"
		_, err := f.tryOpen(outsider, request)
		require.NoError(f.t, f.tryCancel(group[2], third))
		f.requireExecutionCount(0)
		f.requireCode(err, decision.CodeConflict)
	})
}

func TestYesEndsASmallerRetryThatTheMemberHasNotVotedIn(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		slow, leftOut := f.stations[1], f.stations[2]
		first := f.runVetoedDecision(f.stations[0], buildOrder(f.stations[1], f.stations[0], leftOut, f.stations[3]))
		for _, station := range f.stations {
			station.vote = protocol.VoteNone
		}
		smaller := f.openDecision(f.stations[0], buildExplicitRetry(first, f.stations[0], slow, f.stations[3]))
		f.runFor(2 * time.Second)
		request := buildExplicitRetry(first, f.stations...)
		request.IdempotencyKey = "order-7-c"
		whole := f.openDecision(leftOut, request)
		f.runFor(time.Second)
		slow.startCall(func(now clock.Now) error { return slow.engine.CastVote(now, whole, protocol.VoteYes, "") })
		f.runFor(time.Second)
		view := f.getView(slow, smaller)
		require.Equal(f.t, decision.ReasonDuplicate, view.Reason, "reason")
		require.Equal(f.t, whole.String(), view.Note, "note")
	})
}
