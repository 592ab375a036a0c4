package centre_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueRerunIsRefusedAfterAnUnnoticedDiskLoss(t *testing.T) {
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		order := buildOrder(f.stations[2:]...)
		f.switchAndLoseDiskUnnoticed(order)
		rows := slices.Clone(f.fleet.Stations())
		rows[4].Name = "renamed"
		f.replaceFleet(rows, f.stations[:3])
		var violation error
		if _, err := f.tryOpen(f.stations[2], order); decision.GetErrorCode(err) == decision.CodeInvalid {
			violation = fmt.Errorf("the rerun of a switched step is refused as if nothing had switched: %w", err)
		}
		require.KnownIssue(f.t, violation)
	})
}

func TestKnownIssueCutOffMemberCancelsWhileARetryWithoutItSwitches(t *testing.T) {
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		leftOut := f.stations[2]
		first := f.openDecision(f.stations[1], buildOrder(f.stations...))
		f.runFor(time.Second)
		leftOut.cutLink(time.Hour)
		require.NoError(f.t, f.tryCancel(f.stations[1], first))
		f.openDecision(f.stations[1], buildExplicitRetry(first, f.stations[0], f.stations[1], f.stations[3]))
		err := f.tryCancel(leftOut, first)
		var violation error
		if f.runFor(orderDuration); err == nil && len(f.executed) > 0 {
			violation = fmt.Errorf("a retry that was requested before the cancellation of %s has switched", first)
		}
		require.KnownIssue(f.t, violation)
	})
}
