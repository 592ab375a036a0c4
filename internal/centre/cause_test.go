package centre_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

func TestReasonOfASplitBelongsToItsOutcome(t *testing.T) {
	t.Parallel()
	s := startScriptedFleet(t)
	record := s.newIncident("")
	s.saveRecord(record, 3)
	record.Outcome, record.Reason, record.HeldUpBy = protocol.OutcomeNoGo, decision.ReasonBelowThreshold, 0b001
	s.saveRecord(record, 1, 2)
	d, err := s.client.Get(t.Context(), record.Spec.ID.String(), 0)
	require.NoError(t, err)
	require.Equal(t, []any{client.OutcomeGo, client.GroupSplit, client.Reason(decision.ReasonThresholdReached), client.Reason(decision.ReasonBelowThreshold)},
		[]any{d.Outcome, d.Group, d.Reason, d.MemberStates[2].Reason})
}
