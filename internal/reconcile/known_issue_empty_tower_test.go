package reconcile

import (
	"errors"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/protocol"
	"github.com/pelham-grid/gonogo/internal/require"
)

// isDecisionRestored reports whether station 0 recovers a decision with a distant member, with no request for it,
// after the first lostDiskCount stations have lost their disks.
func isDecisionRestored(t *testing.T, lostDiskCount int) bool {
	c := newTestCluster(t, 30, 1)
	members := []*testStation{c.stations[29], c.stations[0]}
	spec := c.newSpec(members...)
	c.runFor(testDeadline)
	for _, member := range members {
		member.release(closeRecord(newOpenRecord(spec, testThreshold+1)))
	}
	c.runFor(time.Minute)
	for _, station := range c.stations[:lostDiskCount] {
		station.startOnLostDisk()
	}
	c.runFor(time.Hour)
	return members[1].disk.records[spec.ID].Outcome == protocol.OutcomeGo
}

func TestKnownIssueTowerWithEmptyDisksRecoversOnlyOnRequest(t *testing.T) {
	require.Equal(t, "the decision is restored after the loss of one disk", isDecisionRestored(t, 1), true)
	var violation error
	if !isDecisionRestored(t, 1+maxNeighbors) {
		violation = errors.New("the new disk lacks a decision that a reachable member holds")
	}
	require.KnownIssue(t, violation)
}
