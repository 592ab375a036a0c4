package action_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/action"
)

func TestRoundDoesNotGrowWithTheHistoryOfItsAction(t *testing.T) {
	const refusedCount, maxMessageBytes = 5000, 350
	var state action.State
	var listed []decision.CancellationID
	for index := range decision.MaxActionCancellations - 1 {
		listed = append(listed, decision.CancellationID{byte(index)})
		state.Cancellations = append(state.Cancellations, decision.ActionCancellation{ID: listed[index], Note: strings.Repeat("n", decision.MaxNoteBytes), At: searchEpoch})
	}
	for index := range refusedCount + decision.MaxAttempts - 1 {
		attempt := makeAttempt(index, 1, action.StatusNoGo, action.EndedAsRefused)
		if index >= refusedCount {
			attempt.Number, attempt.Endings, attempt.Listed = index-refusedCount+1, action.EndedOtherwise, listed
		}
		state.Attempts = append(state.Attempts, attempt)
	}
	state.Merge(makeState())
	retry := makeAttempt(2*refusedCount, decision.MaxAttempts, action.StatusOpen, 0)
	retry.Listed = listed
	require.Zero(t, state.FindOpeningObstacle(decision.KeyDigest{}, &decision.Lineage{Number: retry.Number, Listed: listed}))

	request := state.BuildRequest(makeState(retry))
	state.Merge(request)
	require.Less(t, len(request.Encode()), maxMessageBytes, "the request")
	require.Equal(t, request, state.Summarize(&request), "the reply of a member with the same state")
	stored, err := action.DecodeState(action.NewSavedAction(decision.ActionID{}, state).State)
	require.NoError(t, err)
	require.Len(t, stored.Attempts, decision.MaxAttempts+action.MaxStoredRefusedAttempts)

	// A node that has missed the history gets what stops its attempt.
	stale := makeState(makeAttempt(3*refusedCount, 2, action.StatusOpen, 0))
	reply := state.Summarize(&stale)
	require.Equal(t, state.Cancellations, reply.FindObstacle(stale.Attempts[0]).Cancellations)
}

func TestRefusalsOfManyKeysStopEachOfThem(t *testing.T) {
	var state action.State
	ids := map[string]decision.RefusalID{}
	for _, key := range strings.Fields("a b c d e f g h i j k l a") {
		refusal := state.NewRefusal(decision.NewKeyDigest(key), 1)
		state.Merge(action.State{Refusals: []action.Refusal{refusal}})
		ids[key] = refusal.ID
	}
	for key, id := range ids {
		digest := decision.NewKeyDigest(key)
		obstacle := state.FindOpeningObstacle(digest, &decision.Lineage{Number: 1, Listed: decision.ListRefusal(nil, id-1)})
		require.Equal(t, action.CauseRefused, obstacle.Cause, key)
		require.Zero(t, state.FindOpeningObstacle(digest, &decision.Lineage{Number: 1, Listed: decision.ListRefusal(nil, obstacle.Refusal)}), key)
	}
	require.Zero(t, state.FindOpeningObstacle(decision.KeyDigest{}, &decision.Lineage{Number: 1}), "a request without a key")
}

func TestRefusalNeedsAMemberThatHasSavedIt(t *testing.T) {
	refused := action.State{Refusals: []action.Refusal{{Key: decision.NewKeyDigest("key"), ID: 1}}}
	round := action.NewRound(refused, []fleet.StationID{1}, nil)
	round.AddReply(1, action.Reply{})
	_, err := round.JudgeRefusal(action.RoundTimeout)
	require.Equal(t, decision.CodeTimeout, decision.GetErrorCode(err))
	round.AddReply(1, action.Reply{State: refused})
	_, err = round.JudgeRefusal(action.RoundTimeout)
	require.NoError(t, err)
}
