package daemon

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

func TestNoGoFollowsUnsavedOnceALateSyncEnds(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	stations := startReadyFleet(t, 2)
	stations[1].runController(t)
	initiator := stations[0]
	// Without a controller the initiator claims no level, so it saves NO-GO only when it closes.
	opened, err := initiator.Open(t.Context(), initiator.makeOpenRequest(t, "s1"))
	require.NoError(t, err)
	initiator.isStalled.Store(true)
	atDeadline, err := initiator.WaitForOutcome(t.Context(), opened.ID)
	require.NoError(t, err)
	require.Equal(t, client.OutcomeUnsaved, atDeadline.Outcome, "outcome during the stall")
	time.AfterFunc(200*time.Millisecond, func() { initiator.isStalled.Store(false) })
	require.Equal(t, client.OutcomeNoGo, apitest.WaitForSavedOutcome(t, initiator.Client, opened.ID).Outcome, "outcome")
}
