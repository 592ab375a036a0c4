package recovery

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/lifecycle"
)

type trafficCase struct {
	name string
	// lastLevel is the level of the last member. All the others are at level.
	level, lastLevel protocol.Level
	// The members in darkRange, given as shares of the group, are cut off for the first 30 s.
	darkRange [2]float64
	// maxMemberBytes is the limit for the bytes sent per member, headers included.
	maxMemberBytes int
}

// measureTraffic returns the bytes per member, and the time until every member knows the group's outcome.
func measureTraffic(t *testing.T, test trafficCase, memberCount int, seed uint64) (memberBytes int, elapsed time.Duration) {
	c := newTestCluster(t, memberCount, seed)
	c.loss = 0.2
	for index, s := range c.stations {
		share := float64(index) / float64(memberCount)
		s.isDark = share >= test.darkRange[0] && share < test.darkRange[1]
		c.schedule(testDeadline+30*time.Second, func() { s.isDark = false })
	}
	id := c.decide(append(slices.Repeat([]protocol.Level{test.level}, memberCount-1), test.lastLevel)...)
	for slices.ContainsFunc(c.stations, func(s *testStation) bool { return !lifecycle.IsGroupKnown(s.disk.records[id].Group) }) {
		if elapsed += 100 * time.Millisecond; elapsed > 10*time.Minute {
			t.Fatalf("seed %d: the group is uncertain after %v", seed, elapsed)
		}
		c.runFor(100 * time.Millisecond)
	}
	c.assertIdle()
	for _, s := range c.stations {
		memberBytes += c.countBytesSent(s.id, 0, c.mono)
	}
	return memberBytes / memberCount, elapsed
}

// TestTrafficIsLinearInTheGroup applies one limit per member to every size of group.
func TestTrafficIsLinearInTheGroup(t *testing.T) {
	testutil.SkipIfShort(t)
	const seedCount = 10
	for _, test := range []trafficCase{
		{name: "all at K-1", level: k - 1, lastLevel: k - 1, maxMemberBytes: 1000},
		{name: "one has proof", level: k, lastLevel: k + 1, maxMemberBytes: 1000},
		{name: "split", level: k, lastLevel: k - 1, maxMemberBytes: 1000},
		{name: "initiator is dark", level: k, lastLevel: k, darkRange: [2]float64{0, 0.01}, maxMemberBytes: 6000},
		{name: "half is dark", level: k, lastLevel: k, darkRange: [2]float64{0.5, 1}, maxMemberBytes: 6000},
	} {
		for _, memberCount := range []int{10, 40} {
			t.Run(fmt.Sprint(test.name, "/", memberCount), func(t *testing.T) {
				var totalBytes int
				var totalTime time.Duration
				for seed := range uint64(seedCount) {
					memberBytes, elapsed := measureTraffic(t, test, memberCount, seed)
					totalBytes, totalTime = totalBytes+memberBytes, totalTime+elapsed
				}
				t.Logf("%d bytes per member, resolved in %v", totalBytes/seedCount, totalTime/seedCount)
				if totalBytes/seedCount > test.maxMemberBytes {
					t.Errorf("%d bytes per member, limit %d", totalBytes/seedCount, test.maxMemberBytes)
				}
			})
		}
	}
}
