package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestGetByKeyFindsTheReportedDecisionAndOpensNone(t *testing.T) {
	s := startScriptedFleet(t)
	record := s.newRecord(time.Now().Add(-time.Minute))
	record.Spec.ID = decision.NewID(record.Spec.ID.CreatedAt(), record.Spec.Members[0], decision.DeriveIDSuffix("order-7", [6]byte{}))
	record.Spec.KeyScope = decision.KeyScopeCentres
	s.saveRecord(&record)

	view, err := s.centre.GetByKey(t.Context(), "order-7")
	require.NoError(t, err)
	require.Equal(t, record.Spec.ID, view.Spec.ID, "decision of the used key")
	_, err = s.centre.GetByKey(t.Context(), "order-8")
	require.Equal(t, decision.CodeNotFound, decision.GetErrorCode(err), "error for an unused key")
	require.Zero(t, s.countOpened(), "decisions opened")
}
