package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// Each station is stopped for 47% of the time. The decisions that count open at least 5 s after that has begun.
func TestKnownIssueHostsThatStallInSlicesGiveNoGoWithoutLoss(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const stallTime, stallPeriod = 500 * time.Millisecond, 1064 * time.Millisecond
	result := runWiredStorm(t, func(s wiredStorm) {
		stationCount := s.world.Scenario.Fleet.Stations
		for station := range stationCount {
			pause := scenario.Fault{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultPause, For: stallTime}, Stations: []int{station}}
			for delay := stallPeriod * time.Duration(station) / time.Duration(stationCount); delay < time.Minute; delay += stallPeriod {
				s.Schedule(s.Now()+delay, func() { s.ApplyFault(pause) })
			}
		}
	}, "network.loss=0", "duration=20s", "load.rate=2", "load.deadline=null")
	require.Empty(t, result.Violations)
	var admittedCount, noGoCount int
	for _, d := range result.Decisions {
		if d.Admitted && d.Eligible && d.SubmittedAt >= wiredFaultAt+5*time.Second {
			if admittedCount++; !d.Go {
				noGoCount++
			}
		}
	}
	var violation error
	if noGoCount > 0 {
		violation = fmt.Errorf("%d of %d admitted decisions are NO-GO", noGoCount, admittedCount)
	}
	testutil.RequireKnownIssue(t, violation)
}
