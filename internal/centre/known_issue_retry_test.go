package centre_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/feed"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/require"
)

// checkRetrySwitches returns an error if the action has not switched after orderDuration.
func (f *virtualFleet) checkRetrySwitches() error {
	if f.runFor(orderDuration); len(f.executed) == 0 {
		return errors.New("a retry that was requested after the cancellation has not switched")
	}
	return nil
}

func TestKnownIssueSlightlyLateCallOfACentreCancelsALaterRetry(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		first, late := f.runVetoedDecision(f.stations[3], buildOrder(f.stations[2:]...)), f.stations[4]
		heldCall := feed.Encode(&feed.Call{ID: 1, Operation: feed.OperationCancel, Decision: first, Note: cancellationNote, IssuedAt: time.Now()})
		require.NoError(f.t, f.tryCancel(f.centres[0], first))
		f.runFor(2 * time.Second)
		f.openDecision(f.stations[3], buildExplicitRetry(first, f.stations[2:]...))
		f.runFor(time.Second)
		f.centres[0].SendMessages([]feed.Envelope{{Peer: late.row.ID, Payload: heldCall, IsUrgent: true}})
		require.KnownIssue(f.t, f.checkRetrySwitches())
	})
}

func TestKnownIssueRetryAtACentreJustAfterAStationsCancellationIsCancelled(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		first := f.runVetoedDecision(f.stations[3], buildOrder(f.stations[2:]...))
		require.NoError(f.t, f.tryCancel(f.stations[3], first))
		f.openDecision(f.centres[0], buildExplicitRetry(first, f.stations[2:]...))
		require.KnownIssue(f.t, f.checkRetrySwitches())
	})
}

func TestKnownIssueCancelledOrderCannotDropADeadMemberBeforeCommitAt(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		f.stations[4].stopProcess()
		first := f.openDecision(f.stations[2], buildOrder(f.stations[2:]...))
		f.runFor(time.Second)
		require.NoError(f.t, f.tryCancel(f.stations[2], first))
		_, err := f.tryOpen(f.stations[2], buildExplicitRetry(first, f.stations[2:4]...))
		require.KnownIssue(f.t, err)
		f.requireCode(err, decision.CodeConflict)
	})
}

func TestKnownIssueInitiatorWithTheHigherIDCannotReplaceItsDeadPartner(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		first := f.runVetoedDecision(f.stations[4], buildOrder(f.stations[3:]...))
		f.runFor(orderDuration)
		f.stations[3].stopProcess()
		_, err := f.tryOpen(f.stations[4], buildExplicitRetry(first, f.stations[2], f.stations[4]))
		require.KnownIssue(f.t, err)
		f.requireCode(err, decision.CodeConflict)
	})
}

func TestKnownIssueRepeatAtAnotherNodeIgnoresOtherOptions(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 3, func(f *virtualFleet) {
		order := buildOrder(f.stations...)
		first := f.runVetoedDecision(f.stations[0], order)
		order.VoteTime /= 2
		_, err := f.tryOpen(f.stations[0], order)
		f.requireCode(err, decision.CodeConflict)
		var violation error
		if view, err := f.tryOpen(f.stations[1], order); err == nil && view.Spec.ID == first {
			violation = errors.New("a request with another vote_time is a repeat, not a conflict")
		}
		require.KnownIssue(f.t, violation)
	})
}

func TestKnownIssueRerunIsInvalidIfOnlyARenamedMemberHoldsTheStep(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		order := buildOrder(f.stations[3:]...)
		f.openDecision(f.stations[3], order)
		f.requireExecutionCount(1)
		f.runFor(75 * time.Minute) // A centre would list a more recent decision to the new disk.
		for _, node := range f.nodes {
			node.stopProcess()
		}
		rows := slices.Clone(f.fleet.Stations())
		rows[4].Name = "renamed"
		renamed, err := fleet.New(rows)
		require.NoError(f.t, err)
		f.mutex.Lock()
		f.fleet = renamed
		f.mutex.Unlock()
		for _, station := range f.stations[:4] {
			station.disk = newVirtualDisk()
			station.startProcess()
		}
		f.runFor(10 * time.Second)
		var violation error
		if _, err := f.tryOpen(f.stations[3], order); decision.GetErrorCode(err) == decision.CodeInvalid {
			violation = err
		}
		require.KnownIssue(f.t, violation)
	})
}

func TestKnownIssueSecondCancellationWithinTheClockMarginMissesARetry(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		initiator := f.stations[2]
		initiator.clockOffset = 400 * time.Millisecond
		first := f.runVetoedDecision(f.stations[3], buildOrder(f.stations[2:]...))
		require.NoError(f.t, f.tryCancel(initiator, first))
		f.runFor(200 * time.Millisecond)
		initiator.cutAfterOpening = 8 * time.Second
		go func() { _, _, _ = initiator.Open(f.t.Context(), buildExplicitRetry(first, f.stations[1:3]...)) }()
		f.runFor(200 * time.Millisecond)
		require.Equal(f.t, "the retry is on its initiator's disk", initiator.isCutOff(), true)
		require.NoError(f.t, f.tryCancel(f.stations[3], first))
		f.stations[3].stopProcess() // Its notices would have the time at which the call ended.
		var violation error
		if f.runFor(orderDuration); len(f.executed) > 0 {
			violation = errors.New("a retry that was requested before the second cancellation has switched")
		}
		require.KnownIssue(f.t, violation)
	})
}
