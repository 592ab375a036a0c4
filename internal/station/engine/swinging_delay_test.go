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
	"github.com/pelham-grid/gonogo/internal/station/engine"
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

// With these seeds the initiator has a fast round trip to the secondary relay shortly before or after a slow one to the relay.
func TestSwingingDelayReplacesNoRelay(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, seed := range []int{30, 65, 98, 120, 132} {
		require.Equal(t, 10, countGoUnderSwingingDelay(t, seed, 100*time.Millisecond, 200*time.Millisecond, 1.5), "the number of GO decisions of seed %d", seed)
	}
}

// The path is a queue that grows under load, and drains at once in every few seconds.
func TestPlansRecoverSoonAfterShortStalls(t *testing.T) {
	t.Parallel()
	const loadTime, stallPeriod, maxStallTime = 25 * time.Second, 4 * time.Second, 900 * time.Millisecond
	for seed := 1; seed <= 5; seed++ {
		f, cells := startUniformFleet(t, seed, 2, 1)
		request := f.buildShortestRequest(cells[0]...)
		before := f.findShortestDeadline(cells[0][1], request)
		startedAt := f.Now()
		f.hooks.OnSend = func(now time.Duration, _ sim.Datagram) sim.Verdict {
			stallTime := clock.Scale(maxStallTime, float64((now-startedAt).Truncate(stallPeriod)+stallPeriod)/float64(loadTime+stallPeriod))
			return sim.Verdict{Delay: max(stallTime-(now-startedAt)%stallPeriod, 0)}
		}
		f.scheduleTraffic(loadTime, 100*time.Millisecond, cells[0]...)
		f.advance(loadTime)
		f.hooks.OnSend = nil
		f.advance(10 * time.Second)
		require.Less(t, f.findShortestDeadline(cells[0][1], request), 3*before/2, "the shortest deadline of seed %d, 10 s after the last stall", seed)
	}
}

// countNoGoUnderSawtooth opens a decision with the shortest deadline every 3 s, in one period of a delay that rises for
// a minute on every link and then falls at once.
func countNoGoUnderSawtooth(t *testing.T, seed, periodIndex int) (noGoCount, admittedCount int) {
	const period, maxDelay, interval = time.Minute, 100 * time.Millisecond, 3 * time.Second
	f, cells := startUniformFleet(t, seed, 8, 2)
	startedAt := f.Now()
	f.hooks.OnSend = func(now time.Duration, _ sim.Datagram) sim.Verdict {
		return sim.Verdict{Delay: clock.Scale(2*maxDelay, float64((now-startedAt)%period)/float64(period))}
	}
	f.advance(time.Duration(periodIndex) * period)
	var openings []*engine.Call
	for range period / interval {
		f.callEngine(cells[0][1], func(now clock.Now, e *engine.Engine) {
			openings = append(openings, e.Open(now, f.buildShortestRequest(cells[0][1], cells[0][2], cells[1][1])))
		})
		f.advance(interval)
	}
	f.advance(2 * time.Minute)
	return f.countNoGo(openings)
}

func TestPlansCoverASlowSawtoothAfterItsFirstPeriod(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for periodIndex := 1; periodIndex <= 3; periodIndex++ {
		noGoCount, admittedCount := countNoGoUnderSawtooth(t, periodIndex, periodIndex)
		require.Equal(t, [2]int{0, 20}, [2]int{noGoCount, admittedCount}, "the NO-GO and the admitted decisions of period %d", periodIndex)
	}
}

func TestKnownIssueDelayThatRisesAboveEveryEarlierOneGivesNoGo(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	var violation error
	if noGoCount, admittedCount := countNoGoUnderSawtooth(t, 1, 0); noGoCount > 0 {
		violation = fmt.Errorf("%d of %d admitted decisions are NO-GO without loss", noGoCount, admittedCount)
	}
	testutil.RequireKnownIssue(t, violation)
}
