package store

import (
	"errors"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/require"
)

// saveLostLog ends the range by the wall clock of the start, which no peer has confirmed.
func TestKnownIssueLostLogIsUnmarkedAfterAStartWithASlowClock(t *testing.T) {
	t.Parallel()
	options, lostID := loseLog(t, 20*time.Minute, 0)
	slowOptions := options
	slowOptions.Now = func() time.Time { return options.Now().Add(-time.Hour) }
	store, _ := openManualStore(t, slowOptions)
	require.NoError(t, store.Close())
	store, _ = openManualStore(t, options)
	var violation error
	if store.CheckSpan(Span{From: lostID, Before: getNextID(lostID)}) == nil {
		violation = errors.New("CheckSpan reports no loss for a decision that only the lost log held")
	}
	require.KnownIssue(t, violation)
}
