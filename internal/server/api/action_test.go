package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

// newFailedView returns a GO at which every member has reported failed.
func newFailedView(t *testing.T, serial uint16, edit func(*decision.Record)) decision.View {
	record := decision.Record{
		Spec: apitest.NewView(time.Now(), serial, decision.StatusGo).Spec, Durable: protocol.Durable{Outcome: protocol.OutcomeGo},
		Group: protocol.GroupAllGo, Confirmation: decision.ConfirmationFailed,
	}
	record.Failed = protocol.AllMembers(len(record.Spec.Members))
	edit(&record)
	view := decision.NewView(&record, 1)
	require.False(t, view.MaySwitch(), "the attempt forbids a retry")
	return view
}

func TestAttemptThatFailedEverywhereMayHaveMovedEquipment(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(*decision.Record)
		expected bool
	}{
		"took execute":   {func(*decision.Record) {}, true},
		"missed execute": {func(record *decision.Record) { record.Missed = record.Failed }, false},
		"resolved":       {func(record *decision.Record) { record.Resolution = &decision.Resolution{Failed: record.Failed} }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			station, failed, retry := apitest.Start(t), newFailedView(t, 1, test.edit), apitest.NewView(time.Now(), 2, decision.StatusNoGo)
			retry.Spec.RetryOf = failed.Spec.ID
			station.Store(failed)
			station.Store(retry)
			expected := client.ActionState{MaySwitch: test.expected}
			if test.expected {
				expected.Attempt = failed.Spec.ID.String()
			}
			for _, id := range []decision.ID{failed.Spec.ID, retry.Spec.ID} {
				state, err := station.Client.GetActionState(t.Context(), id.String())
				require.NoError(t, err)
				require.Equal(t, expected, state, "action state")
			}
		})
	}
}
