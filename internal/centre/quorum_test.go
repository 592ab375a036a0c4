package centre_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// retryInPartition cuts members off from all other nodes, and opens their retry of previous.
func (f *virtualFleet) retryInPartition(previous decision.ID, members ...*virtualNode) {
	f.t.Helper()
	for _, member := range members {
		member.partition = 1
	}
	f.runFor(10 * time.Second)
	f.openDecision(members[0], buildExplicitRetry(previous, members...))
}

// requireNoDenial requires that nodes neither confirm a cancellation of id nor rule out a switch, and that one follows.
func (f *virtualFleet) requireNoDenial(id decision.ID, nodes ...operatorAPI) {
	f.t.Helper()
	for _, node := range nodes {
		f.requireCode(f.tryCancel(node, id), decision.CodeTimeout)
		_, err := f.findSwitchingAttempt(node, id)
		f.requireCode(err, decision.CodeTimeout)
	}
	f.requireExecutionCount(1)
}

func TestOnlyOneHalfOfAGroupIsAQuorum(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		first := f.runVetoedDecision(f.stations[2], buildOrder(f.stations...))
		f.retryInPartition(first, f.stations[:2]...)
		f.requireNoDenial(first, f.stations[2], f.centres[0])
	})
}

func TestQuorumIsCountedInTheFirstAttempt(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		first := f.runVetoedDecision(f.stations[2], buildOrder(f.stations[2:]...))
		retry := buildExplicitRetry(first, f.stations[:3]...)
		retry.IdempotencyKey, retry.Vote = "order-7-a", protocol.VoteNo
		second := f.openDecision(f.stations[2], retry)
		f.runFor(5 * time.Second)
		nodes := []operatorAPI{f.stations[0], f.centres[0]}
		for _, node := range nodes {
			other, err := f.findSwitchingAttempt(node, second)
			require.NoError(f.t, err)
			require.Equal(f.t, decision.ID{}, other, "attempt that may switch")
		}
		f.retryInPartition(second, f.stations[2:]...)
		f.requireNoDenial(second, nodes...)
	})
}

func TestSecondCancellationNeedsAQuorum(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		first := f.openDecision(f.stations[2], buildOrder(f.stations...))
		require.NoError(f.t, f.tryCancel(f.stations[2], first))
		f.runFor(3 * time.Second)
		require.NoError(f.t, f.tryCancel(f.stations[2], first))
		f.retryInPartition(first, f.stations[:2]...)
		f.requireNoDenial(first, f.stations[2], f.centres[0])
	})
}

func TestCancellationOfAnOpenRetryCoversADisjointOne(t *testing.T) {
	t.Parallel()
	for index, name := range []string{"earlier at its member", "later at its member", "earlier at a centre", "later at a centre"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runVirtualFleet(t, 4, func(f *virtualFleet) {
				first := f.runVetoedDecision(f.stations[0], buildOrder(f.stations...))
				var retries []decision.ID
				for _, members := range [][]*virtualNode{f.stations[:2], f.stations[2:]} {
					retries = append(retries, f.openDecision(members[0], buildExplicitRetry(first, members...)))
					f.runFor(time.Second)
				}
				if index < 2 {
					err := f.tryCancel(f.stations[2*index], retries[index])
					f.requireCode(err, decision.CodeTooLate)
					require.ErrorContains(f.t, err, retries[1-index].String())
				} else {
					require.NoError(f.t, f.tryCancel(f.centres[0], retries[index-2]))
				}
				f.requireExecutionCount(0)
			})
		})
	}
}

func TestReturningMemberAsksBeforeItConfirmsACancellation(t *testing.T) {
	t.Parallel()
	for name, invitationTime := range map[string]time.Duration{"without the proposal": 0, "with the decision still open": time.Second} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runVirtualFleet(t, 4, func(f *virtualFleet) {
				leftOut, order := f.stations[2], buildOrder(f.stations...)
				order.Deadline, order.CancelTime = 2*time.Minute, new(100*time.Second)
				if invitationTime == 0 {
					leftOut.cutLink(time.Hour)
				}
				f.stations[1].vote = protocol.VoteNone
				first := f.openDecision(f.stations[1], order)
				f.runFor(invitationTime)
				leftOut.cutLink(time.Hour)
				f.stations[1].startCall(func(now clock.Now) error { return f.stations[1].engine.CastVote(now, first, protocol.VoteNo, "") })
				f.runFor(2 * time.Second)
				f.stations[1].startProcess()
				f.runFor(15 * time.Second)
				retry := f.openDecision(f.stations[1], buildExplicitRetry(first, f.stations[0], f.stations[1], f.stations[3]))
				f.runFor(f.getView(f.stations[1], retry).Spec.CommitAt + 100*time.Millisecond)
				_, isInvited := leftOut.disk.records[first]
				require.Equal(f.t, invitationTime > 0, isInvited, "the proposal has arrived")
				leftOut.cutLink(0)
				f.requireCode(f.tryCancel(leftOut, first), decision.CodeTooLate)
				f.requireExecutionCount(1)
			})
		})
	}
}

func TestVetoIsConfirmedForLargeGroupsAndSlowLinks(t *testing.T) {
	t.Parallel()
	for stationCount, link := range map[int]fleet.Link{40: {Rate: 64 * fleet.Kbit, Delay: 45 * time.Millisecond}, 8: {Rate: fleet.Mbit, Delay: 300 * time.Millisecond}} {
		runVirtualFleetOnLinks(t, stationCount, link, func(f *virtualFleet) {
			f.runFor(20 * time.Second)
			initiator := f.stations[stationCount-2]
			id := f.openDecision(initiator, decision.Request{Action: "close tie 14", Members: buildOrder(f.stations...).Members, Rounds: 10, Vote: protocol.VoteNo})
			f.runFor(5 * time.Second)
			other, err := f.findSwitchingAttempt(initiator, id)
			require.NoError(f.t, err)
			require.Equal(f.t, decision.ID{}, other, "attempt that may switch")
			require.NoError(f.t, f.tryCancel(initiator, id))
		})
	}
}

func TestMemberThatMissedAStepNeedsAQuorumToRefuseItsLateRerun(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		leftOut, order := f.stations[2], buildOrder(f.stations...)
		order.Deadline, order.ExecuteAt = 0, time.Now().Add(order.Deadline)
		leftOut.cutLink(time.Hour)
		first := f.openDecision(f.stations[0], order)
		f.requireExecutionCount(0)
		f.openDecision(f.stations[0], buildExplicitRetry(first, f.stations[:2]...))
		f.requireExecutionCount(1)
		_, err := f.tryOpen(leftOut, order)
		f.requireCode(err, decision.CodeTimeout)
		order.IdempotencyKey = "unused"
		_, err = f.tryOpen(f.stations[0], order)
		f.requireCode(err, decision.CodeInvalid)
	})
}

func TestLateRerunIsNotRefusedAfterAnUnnoticedDiskLoss(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		order := buildOrder(f.stations[2:]...)
		order.Deadline, order.ExecuteAt = 0, time.Now().Add(order.Deadline)
		f.switchAndLoseDiskUnnoticed(order)
		_, err := f.tryOpen(f.stations[2], order)
		f.requireCode(err, decision.CodeTimeout)
	})
}

func TestInvalidRetryAtACentreIsAConflictAfterASwitch(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		first := f.runVetoedDecision(f.centres[0], buildOrder(f.stations...))
		invalid := buildExplicitRetry(first, f.stations...)
		invalid.IdempotencyKey, invalid.Members[2] = "order-7-c", "former-name"
		_, err := f.tryOpen(f.centres[0], invalid)
		f.requireCode(err, decision.CodeInvalid)
		f.openDecision(f.centres[0], buildExplicitRetry(first, f.stations[:2]...))
		f.requireExecutionCount(1)
		_, err = f.tryOpen(f.centres[0], invalid)
		f.requireCode(err, decision.CodeConflict)
	})
}

func TestRolledBackInitiatorOfAPairLearnsOfItsSwitchFromACentre(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		initiator, order := f.stations[2], buildOrder(f.stations[2:]...)
		snapshot := maps.Clone(initiator.disk.records)
		first := f.openDecision(initiator, order)
		f.requireExecutionCount(1)
		f.stations[3].stopProcess()
		initiator.disk.records = snapshot
		initiator.startProcess()
		f.runFor(10 * time.Second)
		repeat := f.openDecision(initiator, order)
		f.requireExecutionCount(1)
		other, err := f.findSwitchingAttempt(initiator, repeat)
		require.NoError(f.t, err)
		require.Equal(f.t, first, other, "attempt that has switched")
	})
}

func TestRetryThatReachesTheQuorumAfterACancellationNeverSwitches(t *testing.T) {
	t.Parallel()
	for _, isAtCentre := range []bool{true, false} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			initiator := f.stations[2]
			first := f.runVetoedDecision(initiator, buildOrder(f.stations[2:]...))
			initiator.cutAfterOpening = 8 * time.Second
			retry := buildExplicitRetry(first, f.stations[1:3]...)
			hidden := f.openDecision(initiator, retry)
			require.NoError(f.t, f.tryCancel(map[bool]operatorAPI{true: f.centres[0], false: f.stations[3]}[isAtCentre], first))
			f.stations[3].stopProcess() // It has sent no notice yet.
			f.requireExecutionCount(0)
			require.Equal(f.t, decision.ReasonCancelled, f.getView(initiator, hidden).Reason, "reason")
			retry.RetryOf, retry.IdempotencyKey = hidden, decision.FormatAutomaticRetryKey(hidden.String())
			f.openDecision(initiator, retry)
			f.requireExecutionCount(0)
			retry.IdempotencyKey = "order-7-c"
			f.openDecision(initiator, retry)
			f.requireExecutionCount(1)
		})
	}
}

func TestCancellationOfARetryReachesTheMembersThatItLeftOut(t *testing.T) {
	t.Parallel()
	for _, isAtCentre := range []bool{true, false} {
		runVirtualFleet(t, 5, func(f *virtualFleet) {
			initiator, canceller := f.stations[2], f.stations[4]
			first := f.runVetoedDecision(initiator, buildOrder(f.stations[2:]...))
			second := f.runVetoedDecision(initiator, buildExplicitRetry(first, initiator, canceller))
			hidden := buildExplicitRetry(second, f.stations[1:3]...)
			hidden.IdempotencyKey, initiator.cutAfterOpening = "order-7-c", 8*time.Second
			f.openDecision(initiator, hidden)
			require.NoError(f.t, f.tryCancel(map[bool]operatorAPI{true: f.centres[0], false: canceller}[isAtCentre], second))
			canceller.stopProcess()
			f.requireExecutionCount(0)
		})
	}
}
