package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

// The relay takes the jitter for a queue, and keeps no history of its links until its decisions have ended.
func TestKnownIssueJitterThatStartsUnderLoadPassesForCongestion(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := 18; seed < 60 && violation == nil; seed++ {
		f, cells := startUniformFleet(t, seed, 24, 2)
		f.setLinkFault(linkFault{jitter: 250 * time.Millisecond}, cells[0]...)
		f.scheduleTraffic(30*time.Second, time.Second, cells[0][1:4]...)
		f.advance(35 * time.Second)
		request := f.buildShortestRequest(cells[0][2], cells[0][3], cells[0][1])
		var admitted []decision.ID
		for range 10 {
			if id, err := f.tryOpen(cells[0][2], request); err == nil && f.waitForAnswer(id) == nil {
				admitted = append(admitted, id)
			}
			f.advance(400 * time.Millisecond)
		}
		f.advance(2 * time.Minute)
		for _, id := range admitted {
			if f.getView(cells[0][2], id).Status == decision.StatusNoGo {
				violation = fmt.Errorf("the admitted decision %v of seed %d is NO-GO", id, seed)
			}
		}
	}
	require.KnownIssue(t, violation)
}
