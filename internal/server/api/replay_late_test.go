package api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

func TestReplayHasEventsThatEndAnAlarmLate(t *testing.T) {
	createdAt := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	for wasLate, expected := range map[bool][]decision.EventType{false: nil, true: {decision.EventReconciled, decision.EventCompleted}} {
		view := decision.NewView(&decision.Record{
			Spec: decision.Spec{ID: decision.GetLowestID(createdAt)}, Durable: protocol.Durable{Outcome: protocol.OutcomeGo},
			Group: protocol.GroupAllGo, Confirmation: decision.ConfirmationCompleted, WasUncertain: wasLate, WasUnconfirmed: wasLate,
		}, 1)
		var types []decision.EventType
		for _, event := range regenerateEvents(&view, createdAt.Add(time.Hour)) {
			types = append(types, event.Type)
		}
		require.Equal(t, expected, types, "replayed events")
	}
}
