package apitest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

// WaitForSavedOutcome is WaitForOutcome, but waits past an unsaved NO-GO. A member below its threshold has 100 ms to save NO-GO
// before the deadline, so on a busy host a real station rightly answers unsaved until that write has finished.
func WaitForSavedOutcome(t testing.TB, station *client.Client, id string) client.Decision {
	t.Helper()
	decided, err := station.WaitForOutcome(t.Context(), id)
	require.NoError(t, err)
	testutil.WaitUntil(t, "the outcome of "+id+" is on disk", func() bool {
		if decided.Outcome == client.OutcomeUnsaved {
			decided, err = station.WaitForOutcome(t.Context(), id)
			require.NoError(t, err)
			require.False(t, decided.Outcome == client.OutcomeGo, "GO after unsaved")
		}
		return decided.Outcome != client.OutcomeUnsaved
	})
	return decided
}
