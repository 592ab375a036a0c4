package engine_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

func TestRetriesThatLeaveMembersOutSwitchOnLossyLinks(t *testing.T) {
	testutil.SkipIfShort(t)
	const trialCount = 10
	for _, memberCount := range []int{39, 10} {
		f, goCount := startScenario(t, "fleet: {stations: 80, towers: 2}\nnetwork: {loss: 0.2}", nil), 0
		f.advance(30 * time.Second)
		for range trialCount {
			request := f.buildRequest(listIndexes(40)...)
			request.Deadline, f.votes[39] = 0, protocol.VoteNo
			request.RetryOf = f.open(0, request)
			f.advanceToDeadline(request.RetryOf, time.Second)
			request.Members = f.world.GetStationNames(listIndexes(memberCount))
			if retry, err := f.tryOpen(0, request); err == nil {
				f.advance(100 * time.Millisecond)
				if f.advanceToDeadline(retry, 5*time.Second); f.getView(0, retry).Status == decision.StatusGo {
					goCount++
				}
			}
		}
		if t.Logf("%d of %d retries with %d of 40 members have GO", goCount, trialCount, memberCount); goCount < trialCount*7/10 {
			t.Error("expected at least 70%")
		}
	}
}

func TestSwitchedResolutionAfterARetryHasExecutedRaisesAnAlarm(t *testing.T) {
	f, members := startFleet(t, 3, nil), listIndexes(3)
	request := f.buildRequest(members...)
	request.RetryOf = f.failEverywhere("", members...)
	retry := f.open(0, request)
	f.advanceToDeadline(retry, time.Minute)
	f.callEngine(1, func(now clock.Now, e *engine.Engine) {
		require.NoError(t, e.ResolveAsCentre(now, request.RetryOf, &decision.Resolution{By: "operator", At: now.Wall, Switched: protocol.OnlyMember(2)}))
	})
	f.advance(time.Second)
	require.Equal(t, []int{1}, toIndexes(f.getView(1, retry).ConflictingResultBy), "ConflictingResultBy of the retry")
}
