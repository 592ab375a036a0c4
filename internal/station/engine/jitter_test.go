package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// countGoAfterLoad keeps the relay of cell busy for 30 s, and then opens ten decisions with the shortest deadline.
func (f *testFleet) countGoAfterLoad(cell []int, loadInterval time.Duration) (goCount int) {
	f.scheduleTraffic(30*time.Second, loadInterval, cell[1:4]...)
	f.advance(35 * time.Second)
	request := f.buildShortestRequest(cell[2], cell[3], cell[1])
	var admitted []decision.ID
	for range 10 {
		if id, err := f.tryOpen(cell[2], request); err == nil && f.waitForAnswer(id) == nil {
			admitted = append(admitted, id)
		}
		f.advance(400 * time.Millisecond)
	}
	f.advance(2 * time.Minute)
	for _, id := range admitted {
		if f.getView(cell[2], id).Status != decision.StatusNoGo {
			goCount++
		}
	}
	return goCount
}

func TestJitterThatStartsUnderLoadIsNoCongestion(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, test := range []struct {
		jitter, loadInterval time.Duration
		stationCount         int
	}{
		{250 * time.Millisecond, time.Second, 24},
		{120 * time.Millisecond, 200 * time.Millisecond, 8},
	} {
		t.Run(fmt.Sprintf("%v at %d stations", test.jitter, test.stationCount), func(t *testing.T) {
			t.Parallel()
			for seed := 18; seed < 60; seed++ {
				f, cells := startUniformFleet(t, seed, test.stationCount, 2)
				f.setLinkFault(linkFault{jitter: test.jitter}, cells[0]...)
				goCount := f.countGoAfterLoad(cells[0], test.loadInterval)
				require.Equal(t, 10, goCount, fmt.Sprintf("the number of GO decisions of seed %d", seed))
			}
		})
	}
}

func TestPlansRecoverAfterJitterUnderLoad(t *testing.T) {
	testutil.SkipIfShort(t)
	f, cells := startUniformFleet(t, 1, 8, 2)
	request := f.buildShortestRequest(cells[0][1:]...)
	before := f.findShortestDeadline(cells[0][1], request)
	f.setLinkFault(linkFault{jitter: 120 * time.Millisecond}, cells[0]...)
	f.scheduleTraffic(30*time.Second, 200*time.Millisecond, cells[0][1:]...)
	f.advance(30 * time.Second)
	f.setLinkFault(linkFault{})
	f.advance(15 * time.Second)
	require.InDelta(t, before.Seconds(), f.findShortestDeadline(cells[0][1], request).Seconds(), before.Seconds()/5, "the shortest deadline")
}

// No overtaken frame shows this jitter, so it looks like a queue.
func TestJitterThatKeepsOrderIsNoCongestion(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, test := range []struct {
		jitter, loadInterval time.Duration
		lastSeed             int
	}{
		{120 * time.Millisecond, 200 * time.Millisecond, 59},
		{250 * time.Millisecond, 200 * time.Millisecond, 23},
		{60 * time.Millisecond, 100 * time.Millisecond, 26},
	} {
		t.Run(test.jitter.String(), func(t *testing.T) {
			t.Parallel()
			for seed := 18; seed <= test.lastSeed; seed++ {
				f, cells := startUniformFleet(t, seed, 8, 2)
				f.setLinkFault(linkFault{jitter: test.jitter}, cells[0]...)
				drawVerdict, lastArrivals := f.hooks.OnSend, map[[2]int]time.Duration{}
				f.hooks.OnSend = func(now time.Duration, datagram sim.Datagram) sim.Verdict {
					verdict, path := drawVerdict(now, datagram), [2]int{datagram.From, datagram.To}
					lastArrivals[path] = max(lastArrivals[path], now+verdict.Delay)
					verdict.Delay = lastArrivals[path] - now
					return verdict
				}
				goCount := f.countGoAfterLoad(cells[0], test.loadInterval)
				require.Equal(t, 10, goCount, fmt.Sprintf("the number of GO decisions of seed %d", seed))
			}
		})
	}
}
