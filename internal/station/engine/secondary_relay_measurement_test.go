package engine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

func (f *testFleet) requireAllGo(members ...int) {
	f.t.Helper()
	goCount, admittedCount := f.countGo(10, members...)
	require.Equal(f.t, admittedCount, goCount, fmt.Sprintf("the number of GO decisions of the stations %v", members))
}

func TestGuaranteedPlansCoverDelayThatStartsWhileTheOwnRelayIsDown(t *testing.T) {
	testutil.SkipIfShort(t)
	const delay = 100 * time.Millisecond
	for name, addDelay := range map[string]func(f *testFleet, cells [][]int){
		"an own path":                 func(f *testFleet, cells [][]int) { f.delayBetweenTowers(delay, cells, 1) },
		"a path between other towers": func(f *testFleet, cells [][]int) { f.delayTowerPairs(delay, cells, [2]int{1, 2}) },
		"an own member":               func(f *testFleet, cells [][]int) { f.setLinkFault(linkFault{delay: delay}, cells[0][3]) },
		"a member of another tower":   func(f *testFleet, cells [][]int) { f.setLinkFault(linkFault{delay: delay}, cells[1][3]) },
		"the secondary relay":         func(f *testFleet, cells [][]int) { f.setLinkFault(linkFault{delay: delay}, cells[0][1]) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, cells := startUniformFleet(t, 1, 15, 3)
			f.Kill(cells[0][0], time.Hour, scenario.DiskKeep)
			f.advance(15 * time.Second)
			addDelay(f, cells)
			f.advance(35 * time.Second)
			for _, initiator := range []int{cells[0][4], cells[0][1], cells[2][4]} {
				f.requireAllGo(initiator, cells[0][3], cells[1][3], cells[2][3])
			}
		})
	}
}

func TestGuaranteedPlansCoverSlowPathOfATowerThatStartsWithoutItsRelay(t *testing.T) {
	t.Parallel()
	f, cells := startUniformFleet(t, 1, 10, 2)
	f.Kill(cells[0][0], time.Hour, scenario.DiskKeep)
	f.delayBetweenTowers(300*time.Millisecond, cells, 1)
	f.restartAndWait(cells[0][1:]...)
	f.advance(45 * time.Second)
	f.requireAllGo(cells[0][4], cells[1][4], cells[1][3])
}

func TestRestartedRelayLearnsThePathBetweenTwoLostRelays(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for seed := 1; seed <= 5; seed++ {
		f, cells := startUniformFleet(t, seed, 12, 3)
		f.delayTowerPairs(100*time.Millisecond, cells, [2]int{1, 2})
		f.advance(30 * time.Second)
		f.Kill(cells[1][0], time.Hour, scenario.DiskKeep)
		f.Kill(cells[2][0], time.Hour, scenario.DiskKeep)
		f.advance(10 * time.Second)
		f.restartAndWait(cells[0][0])
		f.advance(30 * time.Second)
		goCount, admittedCount := f.countGo(20, cells[0][2], cells[1][2], cells[2][2])
		require.Equal(t, admittedCount, goCount, fmt.Sprintf("the number of GO decisions of seed %d", seed))
	}
}

func TestHealedPathOfALostRelayLeavesThePlans(t *testing.T) {
	for lostTower := range 2 {
		t.Run(fmt.Sprintf("without the relay of tower %d", lostTower), func(t *testing.T) {
			t.Parallel()
			findDeadline := func(pastDelay time.Duration) time.Duration {
				f, cells := startUniformFleet(t, 1, 12, 3)
				f.delayTowerPairs(pastDelay, cells, [2]int{1, 2})
				f.advance(30 * time.Second)
				f.Kill(cells[lostTower][0], time.Hour, scenario.DiskKeep)
				f.delayTowerPairs(0, cells)
				f.advance(time.Minute)
				return f.plan(cells[0][2], f.buildShortestRequest(cells[0][2], cells[1][2], cells[2][2])).Deadline
			}
			if deadline, expected := findDeadline(300*time.Millisecond), findDeadline(0); deadline > expected+expected/5 {
				t.Errorf("the shortest deadline is %v, and %v without the past delay", deadline, expected)
			}
		})
	}
}

func TestReturnedRelayReplacesTheAdvertOfItsSecondaryRelay(t *testing.T) {
	t.Parallel()
	f, cells := startUniformFleet(t, 1, 12, 3)
	request := f.buildShortestRequest(cells[0][2], cells[1][2], cells[2][2])
	expected := f.plan(cells[0][2], request).Deadline
	f.Kill(cells[0][0], time.Minute, scenario.DiskKeep)
	f.delayBetweenTowers(100*time.Millisecond, cells, 1)
	f.advance(58 * time.Second)
	f.requireAllGo(cells[0][2], cells[1][2], cells[2][2])
	f.delayBetweenTowers(0, cells, 0)
	f.advance(30 * time.Second)
	require.InDelta(t, expected.Seconds(), f.plan(cells[0][2], request).Deadline.Seconds(), 0.3, "the shortest deadline")
}

func TestFirstAdvertOfARestartedRelayHasItsAnomalies(t *testing.T) {
	t.Parallel()
	f, cells := startUniformFleet(t, 1, 12, 3)
	f.delayBetweenTowers(100*time.Millisecond, cells, 1)
	f.advance(time.Minute)
	request := f.buildShortestRequest(cells[0][2], cells[1][2], cells[2][2])
	expected := f.plan(cells[0][2], request).Deadline
	f.Kill(cells[0][0], 100*time.Millisecond, scenario.DiskKeep)
	for step := range 75 {
		f.advance(200 * time.Millisecond)
		if deadline := f.plan(cells[0][2], request).Deadline; deadline < expected-expected/10 {
			t.Fatalf("the shortest deadline at step %d is %v, and was %v before the restart", step, deadline, expected)
		}
	}
}

// The secondary relay's busy link has too few undisturbed samples to show the jitter.
func TestSecondaryRelayKeepsAJitteryPathUntilItHasMeasuredIt(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for seed := 1; seed <= 3; seed++ {
		f, cells := startUniformFleet(t, seed, 12, 3)
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		f.hooks.OnSend = func(_ time.Duration, datagram sim.Datagram) (verdict sim.Verdict) {
			if findCell(cells, datagram.From)+findCell(cells, datagram.To) == 1 {
				verdict.Delay = time.Duration(random.Int64N(int64(500 * time.Millisecond)))
			}
			return verdict
		}
		f.advance(time.Minute)
		members := []int{cells[0][3], cells[1][3], cells[2][3]}
		request := f.buildShortestRequest(members...)
		expected := f.plan(members[0], request).Deadline
		f.Kill(cells[0][0], time.Hour, scenario.DiskKeep)
		f.scheduleTraffic(time.Minute, 300*time.Millisecond, members...)
		for step := range 12 {
			f.advance(5 * time.Second)
			if deadline := f.plan(members[0], request).Deadline; deadline < expected-expected/5 {
				t.Fatalf("seed %d: the shortest deadline at step %d is %v, and was %v with the relay", seed, step, deadline, expected)
			}
		}
	}
}

// A relay of an earlier version sends a secondary relay no advert, and neither does one that is cut off from it.
func TestSecondaryRelayKeepsTheSlowMembersOfACellThatItDoesNotHear(t *testing.T) {
	t.Parallel()
	f, cells := startUniformFleet(t, 1, 8, 2)
	f.setLinkFault(linkFault{delay: 100 * time.Millisecond}, cells[1][3])
	drawVerdict := f.hooks.OnSend
	f.hooks.OnSend = func(now time.Duration, datagram sim.Datagram) sim.Verdict {
		verdict := drawVerdict(now, datagram)
		verdict.Drop = datagram.From == cells[1][0] && datagram.To == cells[0][1]
		return verdict
	}
	f.advance(30 * time.Second)
	request := f.buildShortestRequest(cells[0][3], cells[1][3], cells[1][2])
	expected := f.plan(cells[0][3], request).Deadline
	f.Kill(cells[0][0], time.Hour, scenario.DiskKeep)
	f.advance(time.Minute)
	if deadline := f.plan(cells[0][3], request).Deadline; deadline < expected-expected/10 {
		t.Errorf("the shortest deadline is %v, and was %v with the relay", deadline, expected)
	}
}
