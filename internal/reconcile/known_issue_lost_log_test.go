package reconcile

import (
	"errors"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueLostDiskDoesNotListOlderSettledDecisions(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 2, 1)
	id := c.executeDecision(switched, switched)
	c.runFor(2 * catchUpWindow)
	c.stations[0].startOnLostDisk()
	c.runFor(time.Hour)
	var violation error
	if _, isStored := c.stations[0].disk.records[id]; !isStored {
		violation = errors.New("the station lacks a decision that the other member holds")
	}
	require.KnownIssue(t, violation)
}
