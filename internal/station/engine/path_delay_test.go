package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

func findCell(cells [][]int, station int) int {
	return slices.IndexFunc(cells, func(cell []int) bool { return slices.Contains(cell, station) })
}

// delayBetweenTowers delays each datagram between two cells, if at least one of them is among the first slowCount.
func (f *testFleet) delayBetweenTowers(delay time.Duration, cells [][]int, slowCount int) {
	f.hooks.OnSend = func(_ time.Duration, datagram sim.Datagram) (verdict sim.Verdict) {
		if from, to := findCell(cells, datagram.From), findCell(cells, datagram.To); from != to && min(from, to) < slowCount {
			verdict.Delay = delay
		}
		return verdict
	}
}

func TestGuaranteedPlansCoverDelayBetweenTowers(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, test := range []struct {
		delay                 time.Duration
		towerCount, slowCount int
		isFromStart           bool
	}{
		{100 * time.Millisecond, 2, 2, true},
		{100 * time.Millisecond, 2, 2, false},
		{30 * time.Millisecond, 3, 3, true},
		{500 * time.Millisecond, 3, 3, true},
		{100 * time.Millisecond, 6, 1, false},
		{100 * time.Millisecond, 16, 16, true},
	} {
		t.Run(fmt.Sprintf("%v at %d of %d towers, from the start %t", test.delay, test.slowCount, test.towerCount, test.isFromStart), func(t *testing.T) {
			t.Parallel()
			stationCount := 4 * test.towerCount
			f, cells := startUniformFleet(t, 1, stationCount, test.towerCount)
			f.delayBetweenTowers(test.delay, cells, test.slowCount)
			if test.isFromStart {
				f.restartAndWait(listIndexes(stationCount)...)
			}
			f.advance(30 * time.Second)
			first, last := cells[0], cells[len(cells)-1]
			for _, members := range [][]int{{first[2], last[2], last[3]}, {last[2], first[2]}, slices.Concat(last[1:], first)} {
				goCount, admittedCount := f.countGo(20, members...)
				require.Equal(t, admittedCount, goCount, "the number of GO decisions")
			}
		})
	}
}

func TestDelayBetweenTowersLengthensOnlyPlansThatCrossIt(t *testing.T) {
	testutil.SkipIfShort(t)
	f, cells := startUniformFleet(t, 1, 24, 6)
	groups := [][]int{cells[1][1:], {cells[1][2], cells[2][2]}, {cells[1][2], cells[0][2]}}
	findDeadlines := func() (deadlines []float64) {
		f.advance(30 * time.Second)
		for _, members := range groups {
			deadlines = append(deadlines, f.findShortestDeadline(members[0], f.buildShortestRequest(members...)).Seconds())
		}
		return deadlines
	}
	before := findDeadlines()
	f.delayBetweenTowers(100*time.Millisecond, cells, 1)
	during := findDeadlines()
	f.delayBetweenTowers(0, cells, 0)
	after := findDeadlines()
	require.InDelta(t, before[0], during[0], 0.2, "the deadline within a tower")
	require.InDelta(t, before[1], during[1], 0.2, "the deadline between two other towers")
	require.InDelta(t, before[2], after[2], 0.2, "the deadline after the delay has ended")
	if minDeadline := before[2] + 0.1*estimateRounds; during[2] < minDeadline {
		t.Errorf("the deadline across the slow path is %g s, expected at least %g s", during[2], minDeadline)
	}
}

// delayTowerPairs delays each datagram between the two cells of any pair of cell indexes.
func (f *testFleet) delayTowerPairs(delay time.Duration, cells [][]int, pairs ...[2]int) {
	f.hooks.OnSend = func(_ time.Duration, datagram sim.Datagram) (verdict sim.Verdict) {
		if from, to := findCell(cells, datagram.From), findCell(cells, datagram.To); slices.Contains(pairs, [2]int{from, to}) || slices.Contains(pairs, [2]int{to, from}) {
			verdict.Delay = delay
		}
		return verdict
	}
}

func TestGuaranteedPlansCoverDelayBetweenOtherTowers(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, test := range map[string]struct {
		delay      time.Duration
		towerCount int
		pairs      [][2]int
	}{
		"one path":                     {100 * time.Millisecond, 3, [][2]int{{1, 2}}},
		"a slight delay":               {25 * time.Millisecond, 3, [][2]int{{1, 2}}},
		"a long delay":                 {500 * time.Millisecond, 8, [][2]int{{1, 2}}},
		"most paths of one tower":      {100 * time.Millisecond, 5, [][2]int{{1, 2}, {1, 3}, {1, 4}}},
		"more towers than are listed":  {100 * time.Millisecond, 7, [][2]int{{1, 2}, {3, 4}, {5, 6}}},
		"all paths between two groups": {100 * time.Millisecond, 7, [][2]int{{1, 2}, {1, 4}, {1, 6}, {3, 2}, {3, 4}, {3, 6}, {5, 2}, {5, 4}, {5, 6}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, cells := startUniformFleet(t, 1, 4*test.towerCount, test.towerCount)
			f.delayTowerPairs(test.delay, cells, test.pairs...)
			f.advance(30 * time.Second)
			for _, pair := range test.pairs[:min(len(test.pairs), 3)] {
				for _, index := range []int{2, 0} {
					goCount, admittedCount := f.countGo(20, cells[0][index], cells[pair[0]][index], cells[pair[1]][index])
					require.Equal(t, admittedCount, goCount, fmt.Sprintf("the number of GO decisions across %v", pair))
				}
			}
		})
	}
}

func TestGuaranteedPlansKeepThePathBetweenTwoLostRelays(t *testing.T) {
	t.Parallel()
	f, cells := startUniformFleet(t, 1, 12, 3)
	f.delayTowerPairs(100*time.Millisecond, cells, [2]int{1, 2})
	f.advance(30 * time.Second)
	f.Kill(cells[1][0], time.Hour, scenario.DiskKeep)
	f.Kill(cells[2][0], time.Hour, scenario.DiskKeep)
	f.advance(90 * time.Second)
	goCount, admittedCount := f.countGo(20, cells[0][2], cells[1][2], cells[2][2])
	require.Equal(t, admittedCount, goCount, "the number of GO decisions")
}

func TestGuaranteedPlansCoverMoreSlowPathsThanAnAdvertLists(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	f, cells := startUniformFleet(t, 1, 45, 15)
	var pairs [][2]int
	for tower := 1; tower < len(cells); tower += 2 {
		pairs = append(pairs, [2]int{0, tower})
	}
	f.delayTowerPairs(100*time.Millisecond, cells, pairs...)
	f.advance(30 * time.Second)
	for _, pair := range pairs {
		goCount, admittedCount := f.countGo(20, cells[0][2], cells[pair[1]][2])
		require.Equal(t, admittedCount, goCount, fmt.Sprintf("the number of GO decisions across %v", pair))
	}
}

func TestDelayBetweenOtherTowersLengthensOnlyPlansThatCrossIt(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	f, cells := startUniformFleet(t, 1, 16, 4)
	findDeadline := func(a, b int) float64 {
		f.advance(30 * time.Second)
		return f.findShortestDeadline(cells[0][0], f.buildShortestRequest(cells[0][0], cells[a][0], cells[b][0])).Seconds()
	}
	before := findDeadline(1, 2)
	f.delayTowerPairs(100*time.Millisecond, cells, [2]int{1, 2})
	require.InDelta(t, before, findDeadline(1, 3), 0.2, "the deadline with one end of the path")
	if during, minDeadline := findDeadline(1, 2), before+0.1*estimateRounds; during < minDeadline {
		t.Errorf("the deadline across the slow path is %g s, expected at least %g s", during, minDeadline)
	}
	f.delayTowerPairs(0, cells)
	require.InDelta(t, before, findDeadline(1, 2), 0.2, "the deadline after the delay has ended")
}

// countGoWithoutRemoteRelay decides with two members of a tower whose relay is down, and whose path has become slower
// by delayBefore before that failure, and by delayAfter after it.
func countGoWithoutRemoteRelay(t *testing.T, delayBefore, delayAfter time.Duration) (goCount, admittedCount int) {
	t.Helper()
	f, cells := startUniformFleet(t, 1, 10, 2)
	f.delayBetweenTowers(delayBefore, cells, 1)
	f.advance(time.Minute)
	f.Kill(cells[1][0], time.Hour, scenario.DiskKeep)
	f.advance(30 * time.Second)
	f.delayBetweenTowers(delayAfter, cells, 1)
	f.advance(45 * time.Second)
	return f.countGo(20, cells[0][4], cells[1][4], cells[1][3])
}

func TestGuaranteedPlansCoverDelayToTowerWhoseRelayIsDown(t *testing.T) {
	t.Parallel()
	goCount, admittedCount := countGoWithoutRemoteRelay(t, 100*time.Millisecond, 100*time.Millisecond)
	require.Equal(t, admittedCount, goCount, "the number of GO decisions")
}

func TestGuaranteedPlansCoverPathThatSlowsWhileItsRelayIsDown(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{30 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond} {
		goCount, admittedCount := countGoWithoutRemoteRelay(t, 0, delay)
		require.Equal(t, admittedCount, goCount, fmt.Sprintf("the number of GO decisions with %v", delay))
	}
}

// From another tower this looks like a slow path, but each level crosses the secondary relay's link three times.
func TestGuaranteedPlansCoverSlowSecondaryRelayOfLostRelay(t *testing.T) {
	t.Parallel()
	f, cells := startUniformFleet(t, 1, 10, 2)
	f.Kill(cells[1][0], time.Hour, scenario.DiskKeep)
	f.advance(30 * time.Second)
	f.setLinkFault(linkFault{delay: 100 * time.Millisecond}, cells[1][1])
	f.advance(45 * time.Second)
	goCount, admittedCount := f.countGo(20, cells[0][4], cells[1][4], cells[1][3])
	require.Equal(t, admittedCount, goCount, "the number of GO decisions")
}

func TestGuaranteedPlansCoverDelayToDistantTowerAfterRelayRestart(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, wait := range []time.Duration{0, 10 * time.Second} {
		for _, tower := range []int{1, 4, 7} {
			t.Run(fmt.Sprintf("tower %d after %v", tower, wait), func(t *testing.T) {
				t.Parallel()
				f, cells := startUniformFleet(t, 1, 24, 8)
				f.delayBetweenTowers(100*time.Millisecond, cells, 1)
				f.advance(time.Minute)
				f.restartAndWait(cells[tower][0])
				f.advance(wait)
				goCount, admittedCount := f.countGo(10, cells[tower][2], cells[0][2], cells[0][1])
				require.Equal(t, admittedCount, goCount, "the number of GO decisions")
			})
		}
	}
}
