package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// Whether the interrupted write of level K reaches the disk depends on the seed.
func TestRestartInsideWindowNeverExecutesAfterUnsaved(t *testing.T) {
	testutil.SkipIfShort(t)
	missedCount := 0
	for seed := 1; seed <= 40; seed++ {
		f := startScenario(t, fmt.Sprintf("seed: %d\nfleet: {stations: 5, towers: 1}\nnetwork: {loss: 0}", seed), fixThreshold(1))
		_, members := f.splitByRole()
		stalled := members[1]
		request := f.buildRequest(members[:2]...)
		request.CancelTime = new(3 * time.Second)
		id := f.open(members[0], request)
		f.advanceToCommit(id, -100*time.Millisecond)
		f.applyFault(scenario.FaultSpec{Kind: scenario.FaultDiskStall, For: testDeadline}, stalled)
		f.advanceToDeadline(id, 100*time.Millisecond)
		require.Equal(t, 1, f.countEvents(stalled, id, decision.EventUnsaved), "unsaved events")
		for range 1 + seed%2 {
			f.Kill(stalled, 100*time.Millisecond, scenario.DiskKeep)
			f.advance(200 * time.Millisecond)
		}
		f.advance(time.Minute)
		require.Zero(t, f.countEvents(stalled, id, decision.EventExecute), fmt.Sprint("execute events with seed ", seed))
		if view := f.getView(stalled, id); view.Status == decision.StatusGo {
			require.Equal(t, decision.ExecutionMissed, view.Execution, "execution")
			missedCount++
		}
	}
	require.True(t, missedCount > 0, "some write has reached the disk")
}
