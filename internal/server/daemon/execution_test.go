package daemon

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

func TestMemberWhoseControllerLeftHoldsTheGroupBack(t *testing.T) {
	testutil.SkipIfShort(t)
	requireNoGoAfterControllerFault(t, (*client.Stream).Close)
}

func TestMemberWhoseControllerStoppedReadingHoldsTheGroupBack(t *testing.T) {
	testutil.SkipIfShort(t)
	requireNoGoAfterControllerFault(t, func(stream *client.Stream) { t.Cleanup(stream.Close) })
}

func requireNoGoAfterControllerFault(t *testing.T, injectFault func(*client.Stream)) {
	t.Parallel()
	stations := startReadyFleet(t, 2)
	stations[0].runController(t)
	stream := stations[1].NewStream(t.Context(), client.StreamOptions{Role: client.RoleController})
	require.NoError(t, stream.Connect())
	injectFault(stream)
	stations[1].waitForMetric(t, "gonogo_controllers 0")
	opened, err := stations[0].Open(t.Context(), stations[0].makeOpenRequest(t, "s1"))
	require.NoError(t, err)
	testutil.WaitUntil(t, "s1 has voted", func() bool {
		_, err := stations[1].Vote(t.Context(), opened.ID, client.VoteYes)
		return err == nil
	})
	for index, station := range stations {
		decided := apitest.WaitForSavedOutcome(t, station.Client, opened.ID)
		require.Equal(t, client.OutcomeNoGo, decided.Outcome, "outcome")
		require.Equal(t, index == 1, decided.Reason == client.ReasonNoController, "blames its own controller")
	}
}

func TestClockStepAfterGoDoesNotDropExecute(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	stations := startReadyFleet(t, 2)
	executed := stations[0].runController(t)
	stations[1].runController(t)
	opened, err := stations[0].Open(t.Context(), stations[0].makeOpenRequest(t, "s1"))
	require.NoError(t, err)
	_, err = stations[0].WaitForOutcome(t.Context(), opened.ID)
	require.NoError(t, err)
	stations[0].wallOffset.Store(int64(time.Hour))
	requireExecution(t, executed, opened)
	confirmed, err := stations[1].WaitForConfirmation(t.Context(), opened.ID)
	require.NoError(t, err)
	require.Equal(t, client.ConfirmationCompleted, confirmed.Confirmation, "confirmation")
}
