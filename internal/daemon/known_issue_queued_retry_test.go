package daemon

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/api/apitest"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueDenialMissesARetryInAnotherMembersQueue(t *testing.T) {
	t.Parallel()
	f := startFailingFleet(t)
	opener, partner := f.members[0], f.members[1]
	first := f.runAttempt("first", "", 2, false)
	f.isAccepted.Store(true)
	request := makeCentreRequest(8 * time.Second)
	request.Members, request.IdempotencyKey, request.RetryOf = []string{"s1"}, "second", first
	request = apitest.ExtendDeadline(t, opener.Client, request)

	opener.driver.queueMutex.Lock() // As a burst of other opening requests.
	releaseQueue := sync.OnceFunc(opener.driver.queueMutex.Unlock)
	defer releaseQueue()
	var opening sync.WaitGroup
	var retryID string
	opening.Go(func() {
		if opened, err := opener.Open(t.Context(), request); err == nil {
			retryID = opened.ID
		}
	})
	time.Sleep(500 * time.Millisecond) // The request reaches the queue.
	state, err := partner.GetActionState(t.Context(), first)
	releaseQueue()
	opening.Wait()

	var violation error
	if err == nil && !state.MaySwitch && retryID != "" {
		require.WaitUntil(t, "the retry has ended", func() bool {
			retry, err := partner.Get(t.Context(), retryID, 0)
			if err == nil && retry.Group == client.GroupAllGo {
				violation = errors.New("may_switch was false, and a retry that had been requested before has GO")
			}
			return violation != nil || err == nil && retry.Group == client.GroupAllNoGo
		})
	}
	require.KnownIssue(t, violation)
}
