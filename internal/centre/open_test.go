package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func buildKeyedRequest(members ...fleet.StationID) decision.Request {
	request := decision.Request{Action: "a", IdempotencyKey: "k"}
	for _, member := range members {
		request.Members = append(request.Members, formatStationName(member))
	}
	return request
}

func TestAnotherMemberPlansAndOpensAndEverySilentOneIsNamed(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	s, request, silent := startScriptedFleet(t), buildKeyedRequest(7, 6, 5, 4, 3, 2, 1), []fleet.StationID{1, 2, 3, 4, 5, 7}
	s.setDownStations(silent...)
	plans, err := s.centre.Plan(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, silent, plans.Chosen.Unreachable, "unreachable members of the plan")
	view, _, err := s.centre.Open(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []any{fleet.StationID(6), silent}, []any{view.Spec.ID.Initiator(), view.Unreachable}, "initiator and unreachable members")
}

func TestRetryGoesToAMemberOfThePreviousAttempt(t *testing.T) {
	t.Parallel()
	s, retry := startScriptedFleet(t), buildKeyedRequest(1, 3)
	previous, _, err := s.centre.Open(t.Context(), buildKeyedRequest(2, 3))
	require.NoError(t, err)
	retry.RetryOf, retry.IdempotencyKey = previous.Spec.ID, ""
	view, _, err := s.centre.Open(t.Context(), retry)
	require.NoError(t, err)
	require.EqualValues(t, 3, view.Spec.ID.Initiator(), "initiator")
}

func TestRefusalByAnotherMemberDoesNotDenyAnUnansweredCall(t *testing.T) {
	t.Parallel()
	s, request := startScriptedFleet(t), buildKeyedRequest(1, 2)
	for _, refusal := range []*decision.Error{nil, decision.NewError(decision.CodeBusy, "", "the links are full")} {
		s.setAnswerCall(func(*feed.Call, *feed.Reply) *feed.Reply { return &feed.Reply{Refusal: refusal} })
		_, _, err := s.centre.Open(t.Context(), request)
		require.ErrorContains(t, err, "the decision may be open")
		s.setDownStations(1)
	}
}

func TestKeyOfADuplicateIsLookedUpAtAMember(t *testing.T) {
	t.Parallel()
	s, request := startScriptedFleet(t), buildKeyedRequest(1, 2)
	duplicate, _, err := s.centre.Open(t.Context(), request)
	require.NoError(t, err)
	s.saveRecord(&decision.Record{Spec: duplicate.Spec, Durable: protocol.Durable{Outcome: protocol.OutcomeNoGo}, Group: protocol.GroupAllNoGo, Reason: decision.ReasonDuplicate})
	first := decision.Record{Spec: duplicate.Spec, Durable: protocol.Durable{Outcome: protocol.OutcomeGo}, Group: protocol.GroupAllGo}
	first.Spec.ID = decision.NewID(time.Now().Add(-2*time.Hour), 1, [decision.IDRandomBytes]byte{})
	s.setAnswerCall(func(*feed.Call, *feed.Reply) *feed.Reply {
		return &feed.Reply{IsRepeat: true, Entry: feed.NewRecordEntry(&first, 1)}
	})
	view, isRepeat, err := s.centre.Open(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []any{first.Spec.ID, true}, []any{view.Spec.ID, isRepeat}, "ID and isRepeat")
}

func TestRetryWithoutTheMemberOfAConflictingResultIsRefused(t *testing.T) {
	t.Parallel()
	s := startScriptedFleet(t)
	record := s.newRecord(time.Now().Add(-time.Minute))
	members := record.Spec.Members
	record.Result, record.Confirmation, record.Failed = decision.ResultFailed, decision.ConfirmationFailed, protocol.AllMembers(len(members))
	s.saveRecord(&record)
	record.HasConflictingResult = true
	s.saveRecord(&record, members[1:]...)
	retry := buildKeyedRequest(members[1:]...)
	retry.RetryOf = record.Spec.ID
	_, _, err := s.centre.Open(t.Context(), retry)
	require.ErrorContains(t, err, "of this action has switched")
}
