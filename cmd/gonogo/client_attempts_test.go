package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

func TestEachAttemptNamesThePreviousOne(t *testing.T) {
	testutil.SkipIfShort(t)
	station := startScriptedStation(t)
	runPropose := func(status decision.Status, expectedCode int, expectedText, attempts string) (requests []decision.Request) {
		station.Update(func(script *apitest.Script) { script.OpenedStatus, script.Requests = status, nil })
		requireCommand(t, expectedCode, expectedText, "propose", "a", "-m", "east", "--idempotency-key", "order-1", "--attempts", attempts)
		station.Update(func(script *apitest.Script) { requests = script.Requests })
		return requests
	}
	requests := runPropose(decision.StatusNoGo, exitCodeNoGo, "the split bounds of all attempts sum to", "3")
	require.Equal(t, []any{3, "order-1"}, []any{len(requests), requests[0].IdempotencyKey}, "request count and first key")
	for index, retry := range requests[1:] {
		previous, err := station.Get(t.Context(), retry.RetryOf)
		require.NoError(t, err)
		require.Equal(t, requests[index].RetryOf, previous.Spec.RetryOf, "retry_of of the previous attempt")
		require.Equal(t, "retry-of-"+retry.RetryOf.String(), retry.IdempotencyKey, "key")
	}
	require.Equal(t, 1, len(runPropose(decision.StatusGo, 0, "GO", "3")), "request count with GO")
	require.Zero(t, len(runPropose(decision.StatusGo, exitCodeUsage, "--attempts is 0", "0")), "request count with 0 attempts")
}

func TestOnlyARetryThatIsUnavailableIsSentAgain(t *testing.T) {
	testutil.SkipIfShort(t)
	station := startScriptedStation(t)
	for expectedCount, flags := range map[int][]string{1: nil, 2: {"--retry-of", decision.ID{1}.String()}} {
		station.Update(func(script *apitest.Script) {
			script.Err, script.Requests = decision.NewRetryError(decision.CodeUnavailable, "too few members"), nil
		})
		requireCommand(t, exitCodeUnavailable, "too few members", append([]string{"propose", "a", "-m", "east", "--attempts", "2"}, flags...)...)
		station.Update(func(script *apitest.Script) {
			require.Len(t, script.Requests, expectedCount)
			require.Equal(t, script.Requests[0].IdempotencyKey, script.Requests[expectedCount-1].IdempotencyKey)
		})
	}
}

func TestOnlyAProvenNoGoThatNobodyCancelledIsRetried(t *testing.T) {
	for _, test := range []struct {
		group    client.Group
		reason   client.Reason
		expected bool
	}{
		{client.GroupAllNoGo, client.ReasonBelowThreshold, true},
		{client.GroupAllNoGo, client.ReasonVetoed, true},
		{client.GroupAllNoGo, client.ReasonCancelled, false},
		{client.GroupAllNoGo, client.ReasonDuplicate, false},
		{client.GroupUncertain, client.ReasonBelowThreshold, false},
		{client.GroupSplit, client.ReasonBelowThreshold, false},
	} {
		decided := client.Decision{Outcome: client.OutcomeNoGo, Group: test.group, Reason: test.reason}
		require.Equal(t, test.expected, isRetryable(decided), "isRetryable for "+string(test.group)+" and "+string(test.reason))
	}
}
