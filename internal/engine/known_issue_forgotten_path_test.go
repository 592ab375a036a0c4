package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/require"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// Only the memory of the initiator's relay holds the lost relays' reports, and their deputies send none.
func TestKnownIssueRestartedRelayForgetsThePathBetweenTwoLostRelays(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := 1; seed <= 5 && violation == nil; seed++ {
		f, cells := startUniformFleet(t, seed, 12, 3)
		f.delayTowerPairs(100*time.Millisecond, cells, [2]int{1, 2})
		f.advance(30 * time.Second)
		f.Kill(cells[1][0], time.Hour, scenario.DiskKeep)
		f.Kill(cells[2][0], time.Hour, scenario.DiskKeep)
		f.advance(10 * time.Second)
		f.restartAndWait(cells[0][0])
		f.advance(30 * time.Second)
		if goCount, admittedCount := f.countGo(20, cells[0][2], cells[1][2], cells[2][2]); goCount < admittedCount {
			violation = fmt.Errorf("%d of %d admitted decisions of seed %d are GO", goCount, admittedCount, seed)
		}
	}
	require.KnownIssue(t, violation)
}
