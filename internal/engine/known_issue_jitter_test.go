package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/require"
)

// The relay takes the jitter for a queue, and keeps no history of its links until its decisions have ended.
func TestKnownIssueJitterThatStartsUnderLoadPassesForCongestion(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := 18; seed < 26 && violation == nil; seed++ {
		f, cells := startUniformFleet(t, seed, 24, 2)
		f.setLinkFault(linkFault{jitter: 250 * time.Millisecond}, cells[0]...)
		f.scheduleTraffic(30*time.Second, time.Second, cells[0][1:4]...)
		f.advance(35 * time.Second)
		if goCount, admittedCount := f.countGo(10, cells[0][2], cells[0][3], cells[0][1]); goCount < admittedCount {
			violation = fmt.Errorf("%d of %d admitted decisions of seed %d are GO", goCount, admittedCount, seed)
		}
	}
	require.KnownIssue(t, violation)
}
