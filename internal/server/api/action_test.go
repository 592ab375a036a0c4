package api_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

func TestCancellationIsNamedInItsResponseAndInTheActionState(t *testing.T) {
	station, view := apitest.Start(t), apitest.NewView(time.Now(), 1, decision.StatusPending)
	station.Store(view)
	id := view.Spec.ID.String()
	cancelled, err := station.Client.Cancel(t.Context(), id, "crew")
	require.NoError(t, err)
	require.Equal(t, []any{apitest.CancellationID.String(), new(true), []string{"north", "east", "west"}}, []any{cancelled.CancellationID, cancelled.Complete, cancelled.ConfirmedBy})
	station.Update(func(script *apitest.Script) { script.IsCutOff = true })
	_, err = station.Client.Cancel(t.Context(), id, "crew")
	var incomplete *client.Error
	require.ErrorAs(t, err, &incomplete)
	require.Equal(t, []any{client.CodeTimeout, cancelled.CancellationID, []string{"north"}}, []any{incomplete.Code, incomplete.Cancellations[0].ID, incomplete.ConfirmedBy})
	shown, err := station.Client.Get(t.Context(), id, 0)
	require.NoError(t, err)
	require.Nil(t, shown.Complete, "complete outside the response to a cancellation")
	state, err := station.Client.GetActionState(t.Context(), id)
	require.NoError(t, err)
	require.Equal(t, client.ActionState{Cancellations: []client.Cancellation{{ID: apitest.CancellationID.String(), CancelledBy: shown.CancelledBy, Note: "crew"}}}, state)
}

func TestAfterCancellationsIsValidatedAndReachesTheBackend(t *testing.T) {
	station, previous, id := apitest.Start(t), decision.ID{1}.String(), apitest.CancellationID.String()
	for expected, request := range map[string]client.OpenRequest{
		"only a request with retry_of": {AfterCancellations: []string{id}},
		"base-32 characters":           {RetryOf: previous, AfterCancellations: []string{id, previous}},
		"array length <= 16":           {RetryOf: previous, AfterCancellations: strings.Fields(strings.Repeat(id+" ", 17))},
	} {
		request.Members, request.Action = []string{"east"}, "a"
		_, err := station.Client.Open(t.Context(), request)
		require.ErrorContains(t, err, "invalid: after_cancellations: ")
		require.ErrorContains(t, err, expected)
	}
	conflict := &decision.Error{Code: decision.CodeConflict, Attempt: decision.ID{1}, Cancellations: []decision.ActionCancellation{{Caller: "crew", Note: "on the line"}}}
	station.Update(func(script *apitest.Script) { script.Err = conflict })
	_, err := station.Client.Open(t.Context(), client.OpenRequest{Members: []string{"east"}, Action: "a", RetryOf: previous, AfterCancellations: []string{strings.ToUpper(id)}})
	refusal, _ := errors.AsType[*client.Error](err)
	require.Equal(t, &client.Error{Code: client.CodeConflict, Attempt: previous, Cancellations: []client.Cancellation{{ID: "c00000000", CancelledBy: "crew", Note: "on the line"}}}, refusal)
	station.Update(func(script *apitest.Script) {
		require.Len(t, script.Requests, 1)
		require.Equal(t, []decision.CancellationID{apitest.CancellationID}, script.Requests[0].AfterCancellations)
	})
}
