package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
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
