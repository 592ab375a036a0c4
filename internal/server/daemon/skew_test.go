package daemon

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

// The opening request has voted YES, and the controller's own YES, which names no skew, must not approve it.
func TestInterlockThatNamesNoSkewApprovesNothing(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	stations := startReadyFleet(t, 2)
	interlocks := stations[0].NewInterlocks(nil, func(map[string]string) error { return nil })
	for _, station := range stations {
		station.runController(t)
	}
	request := stations[0].makeOpenRequest(t, "s1")
	request.Execution, request.MaxSkew = client.ExecutionEarliest, client.Duration(time.Second)
	opened, err := stations[0].Open(t.Context(), request)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, err := stations[1].Get(t.Context(), opened.ID, 0)
		return err == nil
	}, testTimeout, 5*time.Millisecond, "the proposal arrives")
	_, err = stations[1].Vote(t.Context(), opened.ID, client.VoteYes)
	require.Equal(t, client.CodeInvalid, client.GetErrorCode(err), "a yes without max_skew")
	_, err = stations[1].CastVote(t.Context(), opened.ID, client.VoteRequest{Vote: client.VoteYes, MaxSkew: opened.MaxSkew})
	require.NoError(t, err)
	require.Equal(t, client.ReasonNoController, apitest.WaitForSavedOutcome(t, stations[0].Client, opened.ID).Reason)

	request.IdempotencyKey = "order-2"
	opened, err = stations[0].Open(t.Context(), request)
	require.NoError(t, err)
	refusal, err := interlocks.Vote(t.Context(), opened, nil, nil)
	require.NoError(t, err)
	require.Equal(t, "max_skew is 1s, and the equipment allows 0s", refusal)
}
