package daemon

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

func TestDenialCoversARetryInAnotherMembersQueue(t *testing.T) {
	t.Parallel()
	f := startFailingFleet(t)
	opener, partner := f.members[0], f.members[1]
	first := f.runAttempt("first", "", 2, false)
	firstID, err := decision.ParseID(first)
	require.NoError(t, err)
	f.isAccepted.Store(true)
	request := decision.Request{Members: []string{"s1"}, Action: "close tie", Rounds: 10, Deadline: time.Minute, MinGo: new(0.0), RetryOf: firstID, ArrivedAt: time.Now()}

	opener.driver.queueMutex.Lock() // As a burst of other opening requests.
	releaseQueue := sync.OnceFunc(opener.driver.queueMutex.Unlock)
	defer releaseQueue()
	var opening sync.WaitGroup
	var retry decision.View
	var retryErr error
	opening.Go(func() { retry, _, retryErr = opener.driver.Open(t.Context(), request) })
	time.Sleep(10 * time.Millisecond) // The times of requests are compared in whole milliseconds.
	testutil.WaitUntil(t, "the partner denies the action", func() bool {
		state, err := partner.GetActionState(t.Context(), first)
		return err == nil && state == client.ActionState{}
	})
	releaseQueue()
	opening.Wait()

	switch decision.GetErrorCode(retryErr) {
	case decision.CodeBusy, decision.CodeUnavailable, decision.CodeTimeout:
		t.Logf("a stall has refused the retry before the rule applied: %v", retryErr)
	case decision.CodeConflict:
		require.ErrorContains(t, retryErr, "may have answered that no attempt of its action can switch")
	default:
		require.NoError(t, retryErr)
		// The opener has stalled for so long that it counted as silent, so the partner withdraws from the retry.
		testutil.WaitUntil(t, "the retry has ended", func() bool {
			retry, err = opener.driver.Get(t.Context(), retry.Spec.ID)
			return err == nil && (retry.Group == protocol.GroupAllGo || retry.Group == protocol.GroupAllNoGo)
		})
		require.Equal(t, protocol.GroupAllNoGo, retry.Group, "group of the retry")
	}
}
