package daemon

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestFaultCountsAreSavedAtOnceAndOutlastARestart(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	station := startReadyFleet(t, 2)[0]
	requireSavedCounts := func(expected faultCounts) {
		testutil.WaitUntil(t, "the counts are saved before any stop or scrape", func() bool {
			var saved faultCounters
			return saved.loadCounts(station.config.getFaultCountFile()) == nil && saved.getCounts() == expected
		})
	}
	// No correct peer sends an impossible level, so the driver's copy of the engine's count is lowered instead.
	refuseLevel := func() {
		require.NoError(t, station.driver.callEngine(func(clock.Now) error {
			station.driver.refusedLevelCount--
			return nil
		}))
	}
	refuseLevel()
	requireSavedCounts(faultCounts{RefusedLevels: 1})
	expiredID := decision.NewID(time.Now().AddDate(-5, 0, 0), 1, [decision.IDRandomBytes]byte{})
	_, err := station.ReportResult(t.Context(), expiredID.String(), client.ResultSwitched)
	require.Equal(t, client.CodeConflict, client.GetErrorCode(err), "error code without a record")
	requireSavedCounts(faultCounts{RefusedLevels: 1, UnrecordedConflicts: 1})

	station.stop(t)
	station = startStation(t, station.config)
	station.waitForMetric(t, "gonogo_levels_refused_total 1")
	station.waitForMetric(t, "gonogo_unrecorded_conflicting_results_total 1")
	refuseLevel()
	station.waitForMetric(t, "gonogo_levels_refused_total 2")
}
