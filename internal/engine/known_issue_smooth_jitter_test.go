package engine_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/clock"
	"github.com/pelham-grid/gonogo/internal/require"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// The delay does not depend on the load, but consecutive round trips are as similar as those through a queue.
func TestKnownIssueSmoothJitterPassesForAQueue(t *testing.T) {
	t.Parallel()
	const maxDelay, radiansPerSecond, loadInterval = 100 * time.Millisecond, 1.5, 200 * time.Millisecond
	var violation error
	for seed := 1; seed <= 5 && violation == nil; seed++ {
		f, cells := startUniformFleet(t, seed, 8, 2)
		f.scheduleTraffic(10*time.Second, loadInterval, cells[0][1:]...)
		f.advance(10 * time.Second)
		startedAt := f.Now()
		f.hooks.OnSend = func(now time.Duration, datagram sim.Datagram) (verdict sim.Verdict) {
			for _, end := range []int{datagram.From, datagram.To} {
				if slices.Contains(cells[0], end) {
					verdict.Delay += clock.Scale(maxDelay, (1-math.Cos(radiansPerSecond*(now-startedAt).Seconds()))/2)
				}
			}
			return verdict
		}
		// Without the first decrease of the capacity, at least 9 are GO.
		if goCount := f.countGoAfterLoad(cells[0], loadInterval); goCount < 8 {
			violation = fmt.Errorf("%d of 10 requests of seed %d are GO", goCount, seed)
		}
	}
	require.KnownIssue(t, violation)
}
