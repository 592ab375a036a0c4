package centre_test

import (
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestGetByKeyFindsTheReportedDecisionAndOpensNone(t *testing.T) {
	s := startScriptedFleet(t)
	record := s.newRecord(time.Now().Add(-time.Minute))
	record.Spec.ID = decision.NewID(record.Spec.ID.CreatedAt(), record.Spec.Members[0], decision.DeriveIDSuffix("order-7", [6]byte{}))
	record.Spec.KeyScope = decision.KeyScopeCentres
	s.saveRecord(&record)

	view, err := s.centre.GetByKey(t.Context(), "order-7")
	require.NoError(t, err)
	require.Equal(t, "decision of the used key", view.Spec.ID, record.Spec.ID)
	_, err = s.centre.GetByKey(t.Context(), "order-8")
	require.Equal(t, "error for an unused key", decision.GetErrorCode(err), decision.CodeNotFound)
	require.Equal(t, "decisions opened", s.countOpened(), 0)
}
