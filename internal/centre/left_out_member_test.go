package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestLeftOutMemberDoesNotConfirmACancellationBetweenAutomaticRetries(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		first := f.runVetoedDecision(f.stations[0], buildOrder(f.stations...))
		retry := buildExplicitRetry(first, f.stations[1:]...)
		requested := f.runVetoedDecision(f.stations[1], retry)
		f.requireCode(f.tryCancel(f.stations[0], first), decision.CodeTooLate)
		// The saved cancellation still reaches the members of the next attempt in time.
		retry.RetryOf, retry.IdempotencyKey = requested, "retry-of-"+requested.String()
		f.openDecision(f.stations[1], retry)
		f.requireExecutionCount(0)
		require.NoError(f.t, f.tryCancel(f.centres[0], first))
	})
}

func TestCutOffMemberDeniesNoRetryThatItNeverHeardOf(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		leftOut := f.stations[2]
		first := f.runVetoedDecision(leftOut, buildOrder(f.stations...))
		leftOut.cutLink(10 * time.Second)
		f.openDecision(f.stations[1], buildExplicitRetry(first, f.stations[0], f.stations[1], f.stations[3]))
		_, err := f.findSwitchingAttempt(leftOut, first)
		f.requireCode(err, decision.CodeTimeout)
		f.requireCode(f.tryCancel(leftOut, first), decision.CodeTimeout)
		// The link returns before the retry's commit_at.
		f.requireExecutionCount(0)
	})
}

func TestCentreNeedsAQuorumToCancelAnEndedAttempt(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		first := f.runVetoedDecision(f.stations[0], buildOrder(f.stations...))
		f.stations[3].stopProcess()
		f.stations[4].stopProcess()
		require.NoError(f.t, f.tryCancel(f.centres[0], first))
		f.stations[2].stopProcess()
		f.requireCode(f.tryCancel(f.centres[0], first), decision.CodeTimeout)
	})
}

func TestUnnoticedDiskLossDeniesNoSwitchWhileTheOtherMembersAreSilent(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		initiator, order := f.stations[2], buildOrder(f.stations[2:]...)
		f.switchAndLoseDiskUnnoticed(order)
		repeat := f.openDecision(initiator, order)
		f.requireExecutionCount(1)
		other, err := f.findSwitchingAttempt(initiator, repeat)
		require.NoError(f.t, err)
		_, isExecuted := f.executed[other]
		require.True(f.t, isExecuted, "a centre names the executed attempt")
		initiator.cutLink(time.Hour)
		f.runFor(time.Second)
		_, err = f.findSwitchingAttempt(initiator, repeat)
		f.requireCode(err, decision.CodeTimeout)
	})
}

// switchAndLoseDiskUnnoticed runs order at the third station. That station then loses its disk, and the later ones stop.
func (f *virtualFleet) switchAndLoseDiskUnnoticed(order decision.Request) {
	f.t.Helper()
	f.openDecision(f.stations[2], order)
	f.requireExecutionCount(1)
	for _, centre := range f.nodes[len(f.stations):] {
		centre.cutLink(pastCatchUp) // A centre would tell the new disk of the earlier one.
	}
	// On new disks of their own, the neighbors do not know that the initiator has had one.
	for index, station := range f.stations {
		if station.stopProcess(); index <= 2 {
			station.disk = newVirtualDisk()
			station.startProcess()
		}
	}
	f.runFor(pastCatchUp + 10*time.Second)
}

func TestRefusedRetryAtALeftOutMemberIsAConflictAfterASwitch(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		first := f.runVetoedDecision(f.stations[0], buildOrder(f.stations...))
		invalid, infeasible := buildExplicitRetry(first, f.stations...), buildExplicitRetry(first, f.stations...)
		invalid.Deadline, invalid.ExecuteAt, infeasible.Deadline = 0, time.Now(), time.Second
		f.openDecision(f.stations[1], buildExplicitRetry(first, f.stations[1:]...))
		f.requireExecutionCount(1)
		for _, late := range []decision.Request{infeasible, invalid} {
			_, err := f.tryOpen(f.stations[0], late)
			f.requireCode(err, decision.CodeConflict)
		}
	})
}

func TestCentreRefusesWithoutWaitingForADeadMember(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		order, startedAt := buildOrder(f.stations...), time.Now()
		order.Deadline = time.Second
		f.stations[2].stopProcess()
		_, err := f.tryOpen(f.centres[0], order)
		f.requireCode(err, decision.CodeInfeasible)
		require.True(f.t, time.Since(startedAt) < 200*time.Millisecond, "a refusal within 200 ms")
	})
}

func TestMemberThatMissedARequestedRetryAllowsItsAutomaticRetries(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		initiator, canceller := f.stations[0], f.stations[2]
		first := f.openDecision(initiator, buildOrder(f.stations...))
		require.NoError(f.t, f.tryCancel(canceller, first))
		f.runFor(2 * time.Second)
		canceller.stopProcess()
		requested := f.openDecision(initiator, buildExplicitRetry(first, f.stations...))
		f.requireExecutionCount(0)
		canceller.startProcess()
		f.runFor(5 * time.Second)
		f.openDecision(initiator, f.buildAutomaticRetry(requested))
		f.requireExecutionCount(1)
	})
}

func TestTowerWithEmptyDisksGetsItsDecisionFromACentreUnasked(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		id := f.openDecision(f.stations[2], buildOrder(f.stations[2:]...))
		f.requireExecutionCount(1)
		for index, station := range f.stations {
			if station.stopProcess(); index <= 2 {
				station.disk = newVirtualDisk()
				station.startProcess()
			}
		}
		f.runFor(30 * time.Second)
		record, _, err := f.stations[2].disk.FindRecord(id)
		require.NoError(f.t, err)
		require.Equal(f.t, string(decision.StatusGo), string(record.Outcome), "outcome on the new disk")
	})
}
