package recovery

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// Without proof of a loss, an export waits for the first page of each node, but not for the later ones.
func TestKnownIssueExportSucceedsBeforeTheHolderHasListedItsArchive(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 120, 1)
	station, holder := c.stations[0], c.stations[119]
	c.storeVetoes(2*maxHistoryScanRecords, holder, c.stations[118])
	c.storeVetoes(1, holder, station)
	c.runFor(2 * catchUpWindow)
	for _, other := range c.stations[1:119] {
		other.isDark = true
	}
	station.startWithHistoryGap(decision.HistoryGap{})
	c.runFor(time.Second / 2)
	var violation error
	if station.checkExport() == nil {
		violation = errors.New("the export lacks a decision of a running station, and succeeds")
	}
	c.runFor(2 * time.Hour)
	require.ErrorIs(t, station.checkExport(), errHistoryIncomplete, "the export after the holder's last page")
	testutil.RequireKnownIssue(t, violation)
}
