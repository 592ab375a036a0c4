package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// One member switches alone and then loses its disk, while the fleet's clocks date the decision after its new start.
func TestLostSwitchIsNotRetriedWhileEveryClockIsSlow(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{-15 * time.Second, -25 * time.Second, -time.Minute, -5 * time.Minute} {
		for lostIndex := range 2 {
			for _, delay := range []time.Duration{3 * time.Second, 10 * time.Second, 40 * time.Second, 6 * time.Minute} {
				t.Run(fmt.Sprintf("step=%v lost=%d delay=%v", step, lostIndex, delay), func(t *testing.T) {
					f := startFleet(t, 4, fixThreshold(1))
					f.advance(10 * time.Minute) // In a fleet that is new by the slow clocks, an empty disk looks like a first one.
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
							require.Error(t, f.runCall(member, func(now clock.Now, e *engine.Engine) *engine.Call { return e.Open(now, request) }).Err, "the retry")
						}
					}
				})
			}
		}
	}
}
