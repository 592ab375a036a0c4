package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

func TestLostSwitchIsNotRetriedWhileEveryClockIsSlow(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{-15 * time.Second, -25 * time.Second, -time.Minute, -5 * time.Minute} {
		for lostIndex := range 2 {
			for _, delay := range []time.Duration{3 * time.Second, 10 * time.Second, 40 * time.Second, 6 * time.Minute} {
				t.Run(fmt.Sprintf("step=%v lost=%d delay=%v", step, lostIndex, delay), func(t *testing.T) {
					require.NoError(t, checkRetryOfLostSwitch(t, 10*time.Minute, step, delay, lostIndex))
				})
			}
		}
	}
}

// In a fleet that is new by the slow clocks, an empty disk looks like a first one.
func TestKnownIssueLostSwitchIsRetriedWhileSlowClocksMakeTheFleetLookNew(t *testing.T) {
	t.Parallel()
	testutil.RequireKnownIssue(t, checkRetryOfLostSwitch(t, 0, -15*time.Second, 10*time.Second, 0))
}

// checkRetryOfLostSwitch lets the member lostIndex of a pair switch alone, after fleetAge. It then loses its disk, while every clock has
// moved by step and dates the decision after its new start. The result is an error if a retry opens, at any of three times delay apart.
func checkRetryOfLostSwitch(t *testing.T, fleetAge, step, delay time.Duration, lostIndex int) error {
	f := startFleet(t, 4, fixThreshold(1))
	f.advance(fleetAge)
	_, others := f.splitByRole()
	members, isCut := others[:2], true
	request := f.buildRequest(members...)
	request.CancelTime = new(time.Second)
	request.RetryOf = f.open(members[0], request)
	f.advanceToCommit(request.RetryOf, 0)
	f.dropDatagrams(func(datagram sim.Datagram) bool { return isCut && datagram.To == members[1-lostIndex] })
	f.advanceToDeadline(request.RetryOf, time.Second)
	require.Len(t, f.executeTimes[request.RetryOf], 1, "the members that have switched")
	f.stepClocks(step, listIndexes(4)...)
	f.Kill(members[lostIndex], time.Second, scenario.DiskEmpty)
	f.advance(2 * time.Second)
	isCut = false
	for range 3 {
		f.advance(delay)
		for _, member := range members {
			if call := f.runCall(member, func(now clock.Now, e *engine.Engine) *engine.Call { return e.Open(now, request) }); call.Err == nil {
				return fmt.Errorf("station %d has opened retry %s of decision %s, which has switched", member, call.ID, request.RetryOf)
			}
		}
	}
	return nil
}
