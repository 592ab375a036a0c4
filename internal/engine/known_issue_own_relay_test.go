package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/require"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// Members plan with the last advert of their lost relay, since a deputy measures nothing.
func TestKnownIssuePathThatSlowsWhileTheOwnRelayIsDownIsNotPlanned(t *testing.T) {
	t.Parallel()
	f, cells := startUniformFleet(t, 1, 10, 2)
	f.Kill(cells[0][0], time.Hour, scenario.DiskKeep)
	f.advance(15 * time.Second)
	f.delayBetweenTowers(100*time.Millisecond, cells, 1)
	f.advance(35 * time.Second)
	var violation error
	if goCount, admittedCount := f.countGo(20, cells[0][4], cells[1][4], cells[1][3]); goCount < admittedCount {
		violation = fmt.Errorf("%d of %d admitted decisions are GO", goCount, admittedCount)
	}
	require.KnownIssue(t, violation)
}
