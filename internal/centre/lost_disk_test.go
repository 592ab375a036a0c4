package centre_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

func TestCentreKeepsAVetoBesideAMemberThatWasDrained(t *testing.T) {
	t.Parallel()
	for _, stations := range [][]fleet.StationID{{1, 2}, {2, 1}} {
		s := startScriptedFleet(t)
		drained := decision.Record{Spec: s.newIncident("").Spec, Durable: protocol.Durable{Outcome: protocol.OutcomeNoGo}, Group: protocol.GroupAllNoGo, Reason: decision.ReasonDraining}
		vetoed := drained
		vetoed.Vote, vetoed.Reason, vetoed.Note, vetoed.HeldUpBy = protocol.VoteNo, decision.ReasonVetoed, cancellationNote, 0b10
		for _, station := range stations {
			s.saveReports(s.newReport(station, feed.NewRecordEntry([]*decision.Record{&drained, &vetoed}[station-1], station)))
		}
		view, err := s.centre.Get(t.Context(), drained.Spec.ID)
		require.NoError(t, err)
		require.Equal(t, []any{decision.ReasonVetoed, cancellationNote}, []any{view.Reason, view.Note}, "reason and note")
	}
}
