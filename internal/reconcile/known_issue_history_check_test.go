package reconcile

import (
	"errors"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

// Only the holder's next page clears HistoryGap.MissingID, and an export does not wait while that is set.
func TestKnownIssueFirstExportAfterGetNamesTheFetchedDecision(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2, 1)
	station, id := c.stations[0], c.executeDecision(switched, switched)
	c.runFor(2 * catchUpWindow)
	station.startWithHistoryGap(decision.HistoryGap{})
	c.runFor(time.Hour)
	require.ErrorContains(t, station.checkWholeHistory(), id.String())
	_, _ = station.getView(id)
	c.runFor(2 * time.Second)
	require.Equal(t, "the ID of the fetched record", station.disk.records[id].Spec.ID, id)
	violation := station.checkExport()
	c.runFor(time.Second)
	require.NoError(t, station.checkExport())
	require.KnownIssue(t, violation)
}

// Without proof of a loss, an export waits for historyRefreshPeriod, which is too short to ask every station.
func TestKnownIssueExportSucceedsBeforeTheHolderIsAsked(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 120, 1)
	station, holder := c.stations[0], c.stations[119]
	c.storeVetoes(1, holder, station)
	c.runFor(2 * catchUpWindow)
	station.startWithHistoryGap(decision.HistoryGap{})
	c.runFor(time.Second / 2)
	var violation error
	if station.checkExport() == nil {
		violation = errors.New("the export lacks a decision of a running station, and succeeds")
	}
	c.runFor(10 * time.Minute)
	require.ErrorIs(t, "the export after the holder's answer", station.checkExport(), errHistoryIncomplete)
	require.KnownIssue(t, violation)
}
