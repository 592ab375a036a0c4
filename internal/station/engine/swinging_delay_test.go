package engine_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// countGoUnderSwingingDelay is countGoAfterLoad at a tower whose links add a sinusoidal delay from 0 to maxDelay.
func countGoUnderSwingingDelay(t *testing.T, seed int, maxDelay time.Duration, radiansPerSecond float64) (goCount int) {
	t.Helper()
	const loadInterval = 200 * time.Millisecond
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
