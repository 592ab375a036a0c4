package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
)

// With two towers, one cell's estimate of the fades is half of every plan's.
func TestRepeatedOutagesOfAWiredTowerAreNoFades(t *testing.T) {
	testutil.SkipIfShort(t)
	faults := "faults=["
	for _, outage := range [][2]int{{20, 12}, {40, 12}, {60, 3}, {66, 3}, {72, 3}, {80, 60}} {
		faults += fmt.Sprintf("{kind: tower_outage, at: %ds, for: %ds, select: busiest}, ", outage[0], outage[1])
	}
	r, _ := runProductionEngines(t, 1, "duration=200s", "network.loss=0", faults+"]",
		"fleet={stations: 8, towers: 2, wired_relays: 2, links: [{class: cellular, delay: 10ms}], backup_links: []}",
		"load={rate: 2.5, rounds: 10, deadline: 10s, group_size: {min: 4, max: 4}}")
	require.Zero(t, r.Infeasible)
}

// runOutages returns the report of plans with only a risk, while towers fail for 2 s and single stations for 10 s.
func runOutages(t *testing.T, seed int, fleet string) *report.Report {
	faults := ""
	for index := range 5 {
		faults += fmt.Sprintf("{kind: station_outage, at: %ds, for: 10s, count: 1}, {kind: tower_outage, at: %ds, for: 2s, select: random}, ", 5+15*index, 17+15*index)
	}
	return report.New(checkRun(t, Config{World: expandScenario(t, fmt.Sprintf(
		"{seed: %d, duration: 120s, fleet: %s, network: {loss: 0.05}, load: {rate: 0.7, group_size: {min: 2, max: 8}, max_risk: 0.02}, faults: [%s]}", seed, fleet, faults))}))
}

func TestShortOutagesOfAWiredTowerAreNoFades(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for seed := 1; seed <= 3; seed++ {
		require.Less(t, runOutages(t, seed, "{stations: 12, towers: 2, wired_relays: 2}").WaitP99S, 30.0, "the p99 wait of seed %d", seed)
	}
}

// A field relay cannot tell a short outage of its tower from a fade of its own link.
func TestKnownIssueRepeatedOutagesLengthenPlansForMinutes(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	var violation error
	for seed := 1; seed <= 5 && violation == nil; seed++ {
		if wait := runOutages(t, seed, "{stations: 8, towers: 1}").WaitP99S; wait > 60 {
			violation = fmt.Errorf("the p99 wait of seed %d is %.0f s, expected at most 60 s", seed, wait)
		}
	}
	testutil.RequireKnownIssue(t, violation)
}

func TestLevelsThatAnOutageStallsLengthenNoPlan(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for seed := 1; seed <= 3; seed++ {
		r := report.New(checkRun(t, Config{World: expandScenario(t, fmt.Sprintf(`{seed: %d, duration: 100s, fleet: {stations: 12, towers: 2}, network: {loss: 0.1},
			load: {rate: 1, group_size: {min: 2, max: 8}, max_risk: 0.02}, faults: [{kind: station_outage, at: 5s, for: 2s, every: 4s, count: 1}]}`, seed))}))
		require.Less(t, r.MeanExposureS, 5.5, "the mean exposure of seed %d, which is up to 11 s if stalled levels count", seed)
	}
}
