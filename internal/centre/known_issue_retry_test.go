package centre_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/require"
)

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
