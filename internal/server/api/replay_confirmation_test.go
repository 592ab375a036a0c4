package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

func TestReplayHasCompletedThatPrecedesConfirmTimeout(t *testing.T) {
	createdAt := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	view := decision.NewView(&decision.Record{
		Spec: decision.Spec{ID: decision.GetLowestID(createdAt)}, Durable: protocol.Durable{Outcome: protocol.OutcomeGo},
		Group: protocol.GroupAllGo, Confirmation: decision.ConfirmationCompleted,
	}, 1)
	events := regenerateEvents(&view, createdAt.Add(9*time.Minute))
	require.Equal(t, 1, len(events), "event count")
	require.Equal(t, decision.EventCompleted, events[0].Type, "event type")
}

func TestReplayHasTheFailedAlarmOfEachFurtherMember(t *testing.T) {
	createdAt := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	view := decision.View{Spec: decision.Spec{ID: decision.GetLowestID(createdAt)}, Confirmation: decision.ConfirmationFailed}
	listMembers := func(failedBy ...fleet.StationID) (members []fleet.StationID) {
		view.FailedBy = failedBy
		for _, event := range regenerateEvents(&view, createdAt.Add(time.Hour)) {
			if event.Type == decision.EventFailed {
				members = append(members, event.Member)
			}
		}
		return members
	}
	require.Equal(t, []fleet.StationID{0}, listMembers(2), "members after one failure")
	require.Equal(t, []fleet.StationID{0, 2, 3}, listMembers(2, 3), "members after two failures")
	view.Spec.Members, view.Resolution = []fleet.StationID{1, 2, 3}, &decision.Resolution{KnownFailed: protocol.OnlyMember(1)}
	require.Equal(t, []fleet.StationID{0, 3}, listMembers(2, 3), "members after a resolution that covers the first")
}
