package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// voteAfter has each controller of members vote yes delay after its proposal.
func (f *testFleet) voteAfter(delay time.Duration, members []int) {
	for _, member := range members {
		f.votes[member] = protocol.VoteNone
	}
	f.hooks.OnEvent = func(at time.Duration, station int, event *decision.Event) {
		if id := event.View.Spec.ID; event.Type == decision.EventProposed {
			f.Call(at+delay, station, func(now clock.Now, e sim.Engine) {
				_ = e.CastVote(now, id, decision.Ballot{Vote: protocol.VoteYes}).Err // A refused vote shows in the outcome.
			})
		}
	}
}

// The plans of this burst still count as lossy, and have no time for a queue of invitations.
func TestBurstAfterLossHasEndedLeavesAllOfVoteTime(t *testing.T) {
	testutil.SkipIfShort(t)
	const stationCount, requestCount = 12, 30
	for name, test := range map[string]struct {
		extraTime        time.Duration
		topology         string
		minAdmittedCount int
	}{
		"shortest star":  {0, "star", 3},
		"longer star":    {600 * time.Millisecond, "star", 14},
		"shortest route": {800 * time.Millisecond, "area", 8},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startFleetFrom(t, fmt.Sprintf("stations: %d, towers: 2, tower_rate: 1Gbit, links: [{class: a, share: 1, delay: 20ms, jitter: 1ms, rate: 1Mbit}]", stationCount), nil)
			f.waitUntilReady(listIndexes(stationCount)...)
			_, others := f.splitByRole()
			members := others[2:7]
			f.voteAfter(decision.DefaultVoteTime-time.Millisecond, members)
			f.setLinkFault(linkFault{loss: 0.106}, listIndexes(stationCount)...)
			f.scheduleTraffic(12*time.Second, 500*time.Millisecond, members...)
			f.advance(25 * time.Second)
			f.hooks.OnSend = nil
			f.advance(20 * time.Second)
			request := f.buildRequest(members...)
			request.Rounds = 20
			request.Deadline = f.findShortestDeadline(members[0], request) + test.extraTime
			require.Equal(t, test.topology, f.plan(members[0], request).Topology)
			var openings []*engine.Call
			for range requestCount {
				f.callEngine(members[0], func(now clock.Now, e *engine.Engine) { openings = append(openings, e.Open(now, request)) })
			}
			f.advance(time.Minute)
			noGoCount, admittedCount := f.countNoGo(openings)
			require.Zero(t, noGoCount, "NO-GO among %d admitted decisions", admittedCount)
			require.GreaterOrEqual(t, admittedCount, test.minAdmittedCount)
		})
	}
}
