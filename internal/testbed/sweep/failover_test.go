package sweep

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

func simulateText(t *testing.T, text string) *report.Report {
	t.Helper()
	parsed, err := scenario.Parse([]byte(text))
	require.NoError(t, err)
	r, err := Simulate(t.Context(), parsed, sim.Config{Workers: 1})
	require.NoError(t, err)
	require.Zero(t, r.Violations, "the number of violations")
	// The checker allows the whole execution window, but simulated timers are exact.
	require.InDelta(t, 0, r.ExecuteSkewP99Ms, 1, "execute_skew_p99_ms")
	return r
}

// The stations of a dark tower hold decisions to reconcile with most of the fleet. Whatever they are sending
// when the tower returns competes with the decisions that can still reach GO.
func TestDarkTowerStartsFewHandshakes(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const maxDarkDatagrams = 20_000
	r := simulateText(t, `{seed: 1, duration: 14s, fleet: {stations: 120, towers: 3}, load: {rate: 12, rounds: 10, deadline: 8s},
		faults: [{kind: tower_outage, at: 6s, for: 16s}]}`)
	if count := r.Drops["tower_outage"]; count == 0 || count > maxDarkDatagrams {
		t.Errorf("%d datagrams were sent to or from the dark tower, expected 1 to %d", count, maxDarkDatagrams)
	}
}

// Decisions that are opened during an outage have 7 to 17 of their 18 s left when it ends. Their levels need about 6 s after vote_by.
func TestDecisionsOpenedInAnOutageRunAfterIt(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const minGoRate = 0.9
	for _, timing := range []string{"fixed", "earliest"} {
		r := simulateText(t, `{seed: 1, duration: 10s, fleet: {stations: 120, towers: 3}, load: {rate: 12, rounds: 20, deadline: 18s, execution: `+timing+`},
		faults: [{kind: tower_outage, at: 0s, for: 11s}]}`)
		if *r.GoRate < minGoRate {
			t.Errorf("the GO rate with %s execution is %.3f, expected at least %g", timing, *r.GoRate, minGoRate)
		}
	}
}
