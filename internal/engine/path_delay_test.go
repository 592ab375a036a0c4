package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/require"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// delayBetweenTowers delays each datagram between two cells, if at least one of them is among the first slowCount.
func (f *testFleet) delayBetweenTowers(delay time.Duration, cells [][]int, slowCount int) {
	findCell := func(station int) int {
		return slices.IndexFunc(cells, func(cell []int) bool { return slices.Contains(cell, station) })
	}
	f.hooks.OnSend = func(_ time.Duration, datagram sim.Datagram) (verdict sim.Verdict) {
		if from, to := findCell(datagram.From), findCell(datagram.To); from != to && min(from, to) < slowCount {
			verdict.Delay = delay
		}
		return verdict
	}
}

func TestGuaranteedPlansCoverDelayBetweenTowers(t *testing.T) {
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
				require.Equal(t, "the number of GO decisions", goCount, admittedCount)
			}
		})
	}
}

func TestDelayBetweenTowersLengthensOnlyPlansThatCrossIt(t *testing.T) {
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
	require.Near(t, "the deadline within a tower", during[0], before[0], 0.2)
	require.Near(t, "the deadline between two other towers", during[1], before[1], 0.2)
	require.Near(t, "the deadline after the delay has ended", after[2], before[2], 0.2)
	if minDeadline := before[2] + 0.1*estimateRounds; during[2] < minDeadline {
		t.Errorf("the deadline across the slow path is %g s, expected at least %g s", during[2], minDeadline)
	}
}

// Each relay knows only the paths from its own tower.
func TestKnownIssueSlowPathBetweenOtherTowersIsNotPlanned(t *testing.T) {
	f, cells := startUniformFleet(t, 1, 12, 3)
	f.hooks.OnSend = func(_ time.Duration, datagram sim.Datagram) (verdict sim.Verdict) {
		if slices.Contains(cells[1], datagram.From) && slices.Contains(cells[2], datagram.To) || slices.Contains(cells[2], datagram.From) && slices.Contains(cells[1], datagram.To) {
			verdict.Delay = 100 * time.Millisecond
		}
		return verdict
	}
	f.advance(30 * time.Second)
	var violation error
	if goCount, admittedCount := f.countGo(20, cells[0][2], cells[1][2], cells[2][2]); goCount < admittedCount {
		violation = fmt.Errorf("%d of %d admitted decisions are GO", goCount, admittedCount)
	}
	require.KnownIssue(t, violation)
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
	require.Equal(t, "the number of GO decisions", goCount, admittedCount)
}

// A slow deputy does not replace its relay, so the first decision spends its time on a failover to another tower.
func TestKnownIssueFirstDecisionFailsIfPathSlowsWhileItsRelayIsDown(t *testing.T) {
	t.Parallel()
	goCount, admittedCount := countGoWithoutRemoteRelay(t, 0, 100*time.Millisecond)
	if goCount < admittedCount-1 {
		t.Fatalf("%d of %d admitted decisions are GO, expected all but the first", goCount, admittedCount)
	}
	var violation error
	if goCount < admittedCount {
		violation = fmt.Errorf("%d of %d admitted decisions are GO", goCount, admittedCount)
	}
	require.KnownIssue(t, violation)
}

func TestGuaranteedPlansCoverDelayToDistantTowerAfterRelayRestart(t *testing.T) {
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
				require.Equal(t, "the number of GO decisions", goCount, admittedCount)
			})
		}
	}
}
