package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/require"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// The last report of a lost relay stands, although the relay at the path's other end still measures that path.
func TestKnownIssueHealedPathOfALostRelayStillLengthensPlans(t *testing.T) {
	t.Parallel()
	findDeadline := func(pastDelay time.Duration) time.Duration {
		f, cells := startUniformFleet(t, 1, 12, 3)
		f.delayTowerPairs(pastDelay, cells, [2]int{1, 2})
		f.advance(30 * time.Second)
		f.Kill(cells[1][0], time.Hour, scenario.DiskKeep)
		f.delayTowerPairs(0, cells)
		f.advance(3 * time.Minute)
		return f.findShortestDeadline(cells[0][2], f.buildShortestRequest(cells[0][2], cells[1][2], cells[2][2]))
	}
	var violation error
	if deadline, expected := findDeadline(300*time.Millisecond), findDeadline(0); deadline > expected+expected/5 {
		violation = fmt.Errorf("the shortest deadline is %v, and %v without the past delay", deadline, expected)
	}
	require.KnownIssue(t, violation)
}
