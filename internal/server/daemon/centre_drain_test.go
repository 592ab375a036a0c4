package daemon

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

func TestDrainDeliversQueuedReports(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	// This exceeds the burst of partial reports, after which a station holds its entries for 10 s.
	const decisionCount = 12
	members, centres := startFleetWithCentres(t, false)
	for index := range decisionCount {
		_, err := members[1].WaitForOutcome(t.Context(), members[0].openVetoed(t, fmt.Sprint(index), "s1").ID)
		require.NoError(t, err)
	}
	members[1].signals <- syscall.SIGTERM
	require.NoError(t, members[1].waitForExit(t))
	testutil.WaitUntil(t, "the centre has each outcome of the drained member", func() bool {
		page, err := centres[0].List(t.Context(), client.ListRequest{})
		require.NoError(t, err)
		reportedCount := 0
		for _, d := range page.Decisions {
			if len(d.MemberStates) == 2 && d.MemberStates[1].Outcome == client.OutcomeNoGo {
				reportedCount++
			}
		}
		return reportedCount == decisionCount
	})
}
