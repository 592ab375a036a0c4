package reconcile

import (
	"errors"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/require"
)

// The store marks no recent decision as lost, since it relies on the catch-up, which gives up on a silent station.
func TestKnownIssueCatchUpMissesARecentDecisionWhileItsOtherMemberIsDown(t *testing.T) {
	t.Parallel()
	isRecovered := func(outage time.Duration) bool {
		c := newTestCluster(t, 2, 1)
		id := c.executeDecision(switched, switched)
		c.runFor(time.Minute)
		c.stations[1].isDark = true
		c.stations[0].startOnLostDisk()
		c.runFor(outage)
		c.stations[1].isDark = false
		c.runFor(2 * time.Hour)
		_, isStored := c.stations[0].disk.records[id]
		return isStored
	}
	require.Equal(t, "the recovery after an outage of a minute", isRecovered(time.Minute), true)
	var violation error
	if !isRecovered(catchUpTimeout + time.Minute) {
		violation = errors.New("the station lacks a decision that was a minute old at the loss")
	}
	require.KnownIssue(t, violation)
}
