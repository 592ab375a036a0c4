package apitest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

// ExtendDeadline returns request with at least twice the shortest deadline that a real station offers for it.
// Plans rest on measured sync times, so on a busy host a station rightly refuses any fixed deadline.
func ExtendDeadline(t testing.TB, station *client.Client, request client.OpenRequest) client.OpenRequest {
	t.Helper()
	plans, err := station.Plan(t.Context(), client.PlanRequest{Members: request.Members, Rounds: request.Rounds, VoteTime: request.VoteTime})
	require.NoError(t, err)
	request.Deadline = max(request.Deadline, 2*plans.Chosen.Deadline)
	return request
}
