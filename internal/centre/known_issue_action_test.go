package centre_test

import (
	"errors"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

func (f *virtualFleet) checkSwitchIsNotDenied(node operatorAPI, id decision.ID) error {
	if attempt, err := f.findSwitchingAttempt(node, id); err == nil && attempt.IsZero() {
		return errors.New("the station answers that no attempt has switched, but one has")
	}
	return nil
}

func TestKnownIssueIsolatedStationDeniesARetryThatItNeverHeardOf(t *testing.T) {
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		leftOut := f.stations[2]
		first := f.runVetoedDecision(leftOut, buildOrder(f.stations...))
		leftOut.cutLink(time.Hour)
		f.openDecision(f.stations[1], buildExplicitRetry(first, f.stations[0], f.stations[1], f.stations[3]))
		f.requireExecutionCount(1)
		require.KnownIssue(f.t, f.checkSwitchIsNotDenied(leftOut, first))
	})
}

func TestKnownIssueUnnoticedDiskLossDeniesASwitchWhileEveryMemberIsSilent(t *testing.T) {
	runVirtualFleet(t, 5, func(f *virtualFleet) {
		initiator, order := f.stations[2], buildOrder(f.stations[2:]...)
		f.openDecision(initiator, order)
		f.requireExecutionCount(1)
		f.stations[3].stopProcess()
		f.stations[4].stopProcess()
		// After their restart the neighbors do not know that the initiator has had a disk.
		initiator.disk = newVirtualDisk()
		for _, station := range f.stations[:3] {
			station.startProcess()
		}
		f.runFor(10 * time.Second)
		repeat := f.openDecision(initiator, order)
		f.requireExecutionCount(1)
		require.KnownIssue(f.t, f.checkSwitchIsNotDenied(initiator, repeat))
	})
}
