package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

func TestReplacedDiskFindsDecisionWithDistantMemberUnasked(t *testing.T) {
	c := newTestCluster(t, 100, 1)
	members := []*testStation{c.stations[99], c.stations[0]}
	spec := c.newSpec(members...)
	c.runFor(testDeadline)
	for _, member := range members {
		member.release(closeRecord(newOpenRecord(spec, testThreshold+1)))
	}
	for _, station := range c.stations[20:40] {
		station.isDark = true
	}
	members[1].startOnLostDisk()
	c.runFor(time.Minute)
	require.Equal(t, protocol.OutcomeGo, members[1].disk.records[spec.ID].Outcome, "outcome on the new disk")
}

func TestTowerWithEmptyDisksFindsDecisionWithDistantMemberUnasked(t *testing.T) {
	// In a new fleet only the other member can tell the tower from a new one.
	for _, isFleetNew := range []bool{false, true} {
		c := newTestCluster(t, 30, 1)
		if isFleetNew {
			for _, station := range c.stations {
				station.startOnLostDisk()
			}
			c.runFor(5 * time.Second)
		}
		members := []*testStation{c.stations[29], c.stations[0]}
		spec := c.newSpec(members...)
		c.runFor(testDeadline)
		for _, member := range members {
			member.release(closeRecord(newOpenRecord(spec, testThreshold+1)))
		}
		for _, station := range c.stations[:1+maxNeighbors] {
			station.startOnLostDisk()
		}
		c.runFor(time.Hour)
		require.Equal(t, protocol.OutcomeGo, members[1].disk.records[spec.ID].Outcome, "outcome on the new disk")
	}
}
