package centre_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func TestKnownIssueCancelledOrderCannotDropADeadMemberBeforeCommitAt(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		f.stations[4].stopProcess()
		first := f.openDecision(f.stations[2], buildOrder(f.stations[2:]...))
		f.runFor(time.Second)
		require.NoError(f.t, f.tryCancel(f.stations[2], first))
		_, err := f.tryOpen(f.stations[2], buildExplicitRetry(first, f.stations[2:4]...))
		testutil.RequireKnownIssue(f.t, err)
		f.requireCode(err, decision.CodeConflict)
	})
}

func TestKnownIssueLowerIDOfAPairCannotReplaceItsDeadInitiator(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		first := f.runVetoedDecision(f.stations[4], buildOrder(f.stations[3:]...))
		f.runFor(orderDuration)
		f.stations[4].stopProcess()
		_, err := f.tryOpen(f.stations[3], buildExplicitRetry(first, f.stations[2:4]...))
		testutil.RequireKnownIssue(f.t, err)
		f.requireCode(err, decision.CodeConflict)
	})
}

func TestKnownIssueRerunIsInvalidAfterAnUnnoticedDiskLossWhileARenamedMemberIsDown(t *testing.T) {
	t.Parallel()
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		order := buildOrder(f.stations[3:]...)
		f.openDecision(f.stations[3], order)
		f.requireExecutionCount(1)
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
		testutil.RequireKnownIssue(f.t, violation)
	})
}
