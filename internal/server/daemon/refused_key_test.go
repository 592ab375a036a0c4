package daemon

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

func TestClientOverridesOnlyARefusalFromBeforeItsRequest(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	f := startFailingFleet(t)
	delayed := apitest.ExtendDeadline(t, f.members[0].Client, makeCentreRequest(8*time.Second))
	delayed.IssuedAt = time.Now()
	_, err := f.members[0].Open(t.Context(), makeCentreRequest(time.Millisecond))
	require.Equal(t, client.CodeInfeasible, client.GetErrorCode(err), "the code of %v", err)
	for _, node := range []*testStation{f.members[0], f.members[1], f.centres[0]} {
		_, err = node.Open(t.Context(), delayed)
		require.ErrorContains(t, err, "conflict: after_refusal")
	}
	delayed.IssuedAt = time.Time{}
	_, err = f.members[0].Open(t.Context(), delayed)
	require.NoError(t, err, "a request that follows the refusal")
}
