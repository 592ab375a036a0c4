package store

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// Moving log/ away is the remedy for damage early in the log.
func TestKnownIssueSpanOfALostLogStaysIncompleteAfterItsDecisionsReturn(t *testing.T) {
	options, lostID := loseLog(t, 20*time.Minute, 0)
	store, _ := openManualStore(t, options)
	defer store.Close()
	record := makeRecord(0, true)
	record.Spec.ID = lostID
	require.NoError(t, store.Write(&decision.Batch{Records: []decision.Record{record}, LostBefore: options.Now(), HistoryGap: &decision.HistoryGap{IsClosed: true}}))
	violation := store.CheckSpan(Span{})
	require.True(t, violation == nil || errors.Is(violation, errLogLost), "the error %v", violation)
	testutil.RequireKnownIssue(t, violation)
}
