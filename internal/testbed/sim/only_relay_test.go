package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

func TestDrainOfTheOnlyWiredRelayCostsNoDecision(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const wiredRelay = 24
	for seed := range 6 {
		world := expandScenario(t, wiredStormScenario, fmt.Sprint("seed=", seed), "duration=20s", "network.loss=0", "fleet.stations=24", "fleet.towers=4",
			"fleet.wired_relays=1", "load.group_size={min: 3, max: 8}", "load.rate=3", "load.no_vote=0")
		world.Faults = []scenario.Fault{{FaultSpec: scenario.FaultSpec{Kind: scenario.FaultDrain, At: 5 * time.Second, For: 5 * time.Second}, Stations: []int{wiredRelay}}}
		r := report.New(checkRun(t, Config{World: world}))
		require.Zero(t, r.Splits)
		require.Equal(t, 1.0, *r.GoRateAdmitted, "the GO rate of the admitted with seed %d", seed)
	}
}
