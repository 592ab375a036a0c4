package api

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestReplayHasCompletedThatPrecedesConfirmTimeout(t *testing.T) {
	createdAt := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	view := decision.NewView(&decision.Record{
		Spec: decision.Spec{ID: decision.GetLowestID(createdAt)}, Durable: protocol.Durable{Outcome: protocol.OutcomeGo},
		Group: protocol.GroupAllGo, Confirmation: decision.ConfirmationCompleted,
	}, 1)
	events := regenerateEvents(&view, createdAt.Add(9*time.Minute))
	require.Equal(t, "event count", len(events), 1)
	require.Equal(t, "event type", events[0].Type, decision.EventCompleted)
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
	require.Equal(t, "members after one failure", listMembers(2), []fleet.StationID{0})
	require.Equal(t, "members after two failures", listMembers(2, 3), []fleet.StationID{0, 2, 3})
	view.Spec.Members, view.Resolution = []fleet.StationID{1, 2, 3}, &decision.Resolution{KnownFailed: protocol.OnlyMember(1)}
	require.Equal(t, "members after a resolution that covers the first", listMembers(2, 3), []fleet.StationID{0, 3})
}
