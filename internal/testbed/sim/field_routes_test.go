package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
)

// longRoutesScenario takes the number of wired relays. Its groups come from the whole fleet.
const longRoutesScenario = `{duration: 10s, fleet: {stations: 200, towers: 20, wired_relays: %d, links: [{class: cellular, share: 1, delay: 20ms, jitter: 10ms, rate: 400kbit}]},
	load: {rate: 45, group_size: {min: 15, max: 25}, spread: 0, rounds: 20, deadline: 12s}}`

// The first needs a root, and the second a star for its last levels.
func TestFieldRelaysCarryLongRoutesAndLargeTightGroups(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, test := range map[string]struct {
		scenario  string
		minGoRate float64
	}{
		"long routes": {fmt.Sprintf(longRoutesScenario, 0), 0.99},
		"large groups": {`{duration: 20s, fleet: {stations: 120, towers: 3, links: [{class: cellular, share: 1, delay: 30ms, jitter: 10ms, rate: 1Mbit}]},
			load: {rate: 10, group_size: {min: 25, max: 30}, rounds: 50, deadline: 13500ms}}`, 0.25},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := report.New(checkRun(t, Config{World: expandScenario(t, test.scenario)}))
			require.GreaterOrEqual(t, *r.GoRate, test.minGoRate)
		})
	}
}
