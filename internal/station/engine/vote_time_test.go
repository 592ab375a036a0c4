package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestPredictionFollowsTheTimeThatControllersTake(t *testing.T) {
	t.Parallel()
	f := startScenario(t, "fleet: {stations: 8, towers: 1}\nnetwork: {loss: 0.2}", nil)
	members := listIndexes(8)
	f.waitUntilReady(members...)
	request := f.buildRequest(members...)
	request.Timing, request.Deadline = decision.TimingEarliest, time.Minute
	// The wait is that of the first member, in decisions that the second has opened.
	predictWait := func(voteDelay time.Duration) time.Duration {
		f.voteAfter(voteDelay, members)
		f.scheduleTraffic(3*time.Minute, 3*time.Second, members[1], members[0], members[2])
		f.advance(3 * time.Minute)
		return f.plan(members[0], request).ExpectedWait
	}
	promptWait := predictWait(time.Millisecond)
	slowWait := predictWait(decision.DefaultVoteTime)
	require.InDelta(t, 0.8, (slowWait - promptWait).Seconds(), 0.3, "the seconds by which slow controllers lengthen expected_wait")
}
