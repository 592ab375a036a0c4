package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// Whether the interrupted write of level K reaches the disk depends on the seed.
func TestKnownIssueRestartExecutesAfterUnsaved(t *testing.T) {
	var violation error
	for seed := 1; seed <= 40 && violation == nil; seed++ {
		f := startScenario(t, fmt.Sprintf("seed: %d\nfleet: {stations: 5, towers: 1}\nnetwork: {loss: 0}", seed), fixThreshold(1))
		_, members := f.splitByRole()
		stalled := members[1]
		request := f.buildRequest(members[:2]...)
		request.CancelTime = new(3 * time.Second)
		id := f.open(members[0], request)
		f.advanceToCommit(id, -100*time.Millisecond)
		f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDiskStall, For: testDeadline}, stalled)
		f.advanceToDeadline(id, 100*time.Millisecond)
		require.Equal(t, "unsaved events", f.countEvents(stalled, id, decision.EventUnsaved), 1)
		require.Equal(t, "execute events before the restart", f.countEvents(stalled, id, decision.EventExecute), 0)
		f.restartStations(100*time.Millisecond, stalled)
		if f.countEvents(stalled, id, decision.EventExecute) > 0 {
			violation = fmt.Errorf("with seed %d, execute followed unsaved", seed)
		}
	}
	require.KnownIssue(t, violation)
}

func TestKnownIssueCrashDuringStalledSyncLosesFailed(t *testing.T) {
	require.KnownIssue(t, findConfirmationLostInStalledSync(t, decision.ResultFailed, decision.ConfirmationFailed))
}
