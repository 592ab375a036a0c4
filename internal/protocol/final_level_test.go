package protocol_test

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestReturnKeepsCloseTimeAndReportsNothingUntilSaved(t *testing.T) {
	member := protocol.NewMember(1, protocol.Schedule{First: time.Second, Span: 3 * time.Second, Last: time.Minute, Rounds: 3, Settle: time.Second})
	member.CastVote(protocol.VoteYes)
	member.ConfirmSaved(member.GetLatest())
	member.ClaimSavedLevel(0)
	member.LearnLevel(0, 1)
	member.ConfirmSaved(member.GetLatest())
	closeTime := member.GetCloseTime()
	member.LearnFinalLevel(0, 0)
	member.LearnLevel(0, 1)
	require.Equal(t, "close time after the return", member.GetCloseTime(), closeTime)
	member.CloseIfDue(closeTime)
	for _, expected := range []protocol.Outcome{protocol.OutcomeNone, protocol.OutcomeNoGo} {
		outcome, _ := member.GetResult()
		require.Equal(t, "outcome", outcome, expected)
		member.ConfirmSaved(member.GetLatest())
	}
}
