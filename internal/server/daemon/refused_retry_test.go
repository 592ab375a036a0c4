package daemon

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

func TestRefusalOfARetryNamesAnAttemptThatFailedEverywhere(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	f := startFailingFleet(t)
	failed := f.runAttempt("first", "", 2, true)
	request := makeCentreRequest(time.Millisecond)
	request.Members, request.IdempotencyKey, request.RetryOf = []string{"s0", "s1"}, "second", failed
	for _, node := range []*testStation{f.members[0], f.centres[0]} {
		_, err := node.Open(t.Context(), request)
		require.ErrorContains(t, err, "attempt "+failed+" of its action may switch or have switched equipment")
	}
}
