package engine_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// countGoUnderSwingingDelay is countGoAfterLoad at a tower whose links add a sinusoidal delay from 0 to maxDelay.
func countGoUnderSwingingDelay(t *testing.T, seed int, maxDelay, loadInterval time.Duration, radiansPerSecond float64) (goCount int) {
	t.Helper()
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
	return f.countGoAfterLoad(cells[0], loadInterval)
}

// The delay does not depend on the load, but consecutive round trips are as similar as those through a queue.
func TestSwingingDelayGivesNoNoGo(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, test := range []struct {
		maxDelay, loadInterval time.Duration
		radiansPerSecond       float64
	}{
		{100 * time.Millisecond, 200 * time.Millisecond, 1.5},
		{50 * time.Millisecond, 200 * time.Millisecond, 0.4},
		{25 * time.Millisecond, 200 * time.Millisecond, 0.2},
		{100 * time.Millisecond, 0, 0.3},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			for seed := 1; seed <= 5; seed++ {
				goCount := countGoUnderSwingingDelay(t, seed, test.maxDelay, test.loadInterval, test.radiansPerSecond)
				require.Equal(t, 10, goCount, "the number of GO decisions of seed %d", seed)
			}
		})
	}
}
