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

// modem holds the datagrams of one station for wakeupTime once it has had none for idleTimeout.
type modem struct {
	idleTimeout, wakeupTime time.Duration
	activeAt, awakeAt       time.Duration
}

// getPassTime returns when a datagram that reaches the modem at the given time leaves it.
func (m *modem) getPassTime(at time.Duration) time.Duration {
	if at-m.activeAt > m.idleTimeout {
		m.awakeAt = at + m.wakeupTime
	}
	m.activeAt = max(m.activeAt, at, m.awakeAt)
	return max(at, m.awakeAt)
}

// setModems returns a pointer to the number of datagrams that the stations then send.
func (f *testFleet) setModems(idleTimeout, wakeupTime time.Duration) (datagramCount *int) {
	modems, datagramCount := make([]modem, len(f.world.Stations)), new(0)
	for index := range modems {
		modems[index] = modem{idleTimeout: idleTimeout, wakeupTime: wakeupTime, activeAt: f.Now()}
	}
	f.hooks.OnSend = func(now time.Duration, datagram sim.Datagram) sim.Verdict {
		*datagramCount++
		return sim.Verdict{Delay: modems[datagram.To].getPassTime(modems[datagram.From].getPassTime(now)) - now}
	}
	return datagramCount
}

var modemCases = []struct{ idleTimeout, wakeupTime time.Duration }{
	{5 * time.Second, 1500 * time.Millisecond},
	{3 * time.Second, time.Second},
	{6 * time.Second, 2 * time.Second},
	{2500 * time.Millisecond, 400 * time.Millisecond},
}

// requireGo opens request at its first member, and waits for its deadline.
func (f *testFleet) requireGo(request decision.Request, members []int) {
	f.t.Helper()
	id, err := f.tryOpen(members[0], request)
	require.NoError(f.t, err)
	require.NoError(f.t, f.waitForAnswer(id))
	f.advance(f.getView(members[0], id).Spec.Deadline + time.Second)
	require.Len(f.t, f.executeTimes[id], len(members), "the executions of the decision %v", id)
}

// The first keepalive comes 8 s after the traffic of the start.
func TestFreeDeadlineCoversTheFirstWakeup(t *testing.T) {
	testutil.SkipIfShort(t)
	for index, test := range modemCases {
		t.Run(fmt.Sprintf("%v after %v", test.wakeupTime, test.idleTimeout), func(t *testing.T) {
			t.Parallel()
			for seed := 1; seed <= 9; seed++ {
				f, cells := startUniformFleet(t, seed, 8, 2)
				f.timing = []decision.Timing{decision.TimingFixed, decision.TimingEarliest}[(seed+index)%2]
				f.setModems(test.idleTimeout, test.wakeupTime)
				f.advance(3*time.Second + time.Duration(seed)*700*time.Millisecond)
				members := [][]int{cells[0], {cells[0][2], cells[0][3], cells[1][2]}, {cells[1][0], cells[0][1]}}[seed%3]
				f.requireGo(f.buildShortestRequest(members...), members)
			}
		})
	}
}

func TestKeepalivesKeepModemsAwake(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, test := range modemCases {
		t.Run(fmt.Sprintf("%v after %v", test.wakeupTime, test.idleTimeout), func(t *testing.T) {
			t.Parallel()
			requireAwakeModems(t, 1, test.idleTimeout, test.wakeupTime)
		})
	}
}

// A wake-up that lengthened the link's timeout would hide the next ones, if they are not much longer than a round trip.
func TestRepeatedShortWakeupsAreNoticed(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for seed := 2; seed <= 9; seed++ {
		requireAwakeModems(t, seed, 2500*time.Millisecond, 400*time.Millisecond)
	}
}

func requireAwakeModems(t *testing.T, seed int, idleTimeout, wakeupTime time.Duration) {
	f, cells := startUniformFleet(t, seed, 8, 2)
	members := []int{cells[0][2], cells[0][3], cells[1][2]}
	request := f.buildShortestRequest(members...)
	request.Deadline = f.findShortestDeadline(members[0], request) + 300*time.Millisecond
	datagramCount := f.setModems(idleTimeout, wakeupTime)
	f.advance(2 * time.Minute)
	*datagramCount = 0
	f.advance(time.Minute)
	// Each of the 7 links has a keepalive and its answer at most twice in each idleTimeout.
	require.LessOrEqual(t, *datagramCount, int(7*2*2*time.Minute/idleTimeout), "the idle datagrams of a minute")
	for idleTime := range 8 {
		f.advance(time.Duration(idleTime) * time.Second)
		f.requireGo(request, members)
	}
}

func TestKeepaliveRecoversAfterASingleLateAnswer(t *testing.T) {
	countIdleDatagrams := func(modemTime time.Duration) int {
		f, _ := startUniformFleet(t, 1, 8, 2)
		f.setModems(5*time.Second, time.Second)
		f.advance(modemTime)
		datagramCount := f.setModems(time.Hour, 0)
		f.advance(2 * time.Minute)
		*datagramCount = 0
		f.advance(80 * time.Second)
		return *datagramCount
	}
	require.Less(t, 3*countIdleDatagrams(10*time.Second), 2*countIdleDatagrams(time.Minute), "the idle datagrams after one late answer, against those after many")
}

// findNoGoBehindModems opens a decision with a short deadline in each second of half a minute, in a new fleet each time.
func findNoGoBehindModems(t *testing.T, firstOpenAt time.Duration) (refusedCount int, violation error) {
	for openAt := firstOpenAt; openAt < firstOpenAt+30*time.Second; openAt += time.Second {
		f, cells := startUniformFleet(t, 1, 8, 2)
		members := []int{cells[0][2], cells[0][3], cells[1][2]}
		request := f.buildShortestRequest(members...)
		request.Deadline = f.findShortestDeadline(members[0], request) + 500*time.Millisecond
		f.setModems(5*time.Second, 2500*time.Millisecond)
		f.advance(openAt)
		id, err := f.tryOpen(members[0], request)
		if err != nil || f.waitForAnswer(id) != nil {
			refusedCount++
		} else if f.advance(request.Deadline + time.Second); len(f.executeTimes[id]) == 0 {
			return refusedCount, fmt.Errorf("the decision that was admitted after %v is NO-GO without loss", openAt)
		}
	}
	return refusedCount, nil
}

func TestModemsStayAwake(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	refusedCount, violation := findNoGoBehindModems(t, 10*time.Minute)
	require.NoError(t, violation)
	require.Zero(t, refusedCount, "the refusals")
}

// A link learns of its modem only by letting it go idle.
func TestKnownIssueDecisionThatMeetsTheFirstWakeupIsNoGo(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	_, violation := findNoGoBehindModems(t, 0)
	testutil.RequireKnownIssue(t, violation)
}
