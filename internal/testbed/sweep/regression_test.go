package sweep

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// limits are about a sixth beyond the simulated bytes and free deadlines, which do not depend on the machine.
type limits struct {
	minGoRate, maxPredictionError, maxBytesPerDecision, maxStretch float64
}

// Each case stands for one regime in which the network layers have their own mechanism. A change that
// makes levels slower, frames longer or predictions wrong breaks no promise, so no other test sees it.
func TestGoRateCostAndPredictionStayWithinLimits(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, c := range map[string]struct {
		keys string
		limits
		// maxEarliestBytes replaces maxBytesPerDecision with earliest execution.
		maxEarliestBytes float64
	}{
		"storm":         {"duration: 8s, load: {rate: 36, rounds: 50, deadline: 16s}", limits{0.99, 0.02, 84_000, 2.8}, 86_000},
		"free deadline": {"duration: 8s, load: {rate: 12, rounds: 30}", limits{0.985, 0.015, 148_000, 3.4}, 137_000},
		"fades":         {"duration: 8s, network: {loss: 0.2, burst: 300ms}, load: {rate: 12, rounds: 15}", limits{0.985, 0.015, 66_000, 13.5}, 75_000},
		"calm":          {"duration: 20s, network: {loss: 0.01}, load: {rate: 3, rounds: 50, deadline: 30s}", limits{1, 0.005, 96_000, 5.3}, 84_000},
		"short fades":   {"duration: 8s, network: {loss: 0.1, burst: 100ms}, load: {rate: 6, rounds: 30, deadline: 20s}", limits{0.985, 0.015, 115_000, 5.8}, 143_000},
		"overload":      {"duration: 5s, load: {rate: 180, rounds: 15, deadline: 10s}", limits{0.7, 0.01, 17_500, 5.8}, 21_000},
		"calm start":    {"duration: 8s, network: {loss: 0.02}, load: {rate: 1, group_size: {min: 25, max: 40}, deadline: 60s}", limits{1, 0.005, 740_000, 3}, 838_000},
		"lossless":      {"duration: 8s, network: {loss: 0}, load: {rate: 8, rounds: 30}", limits{1, 0, 41_000, 3.5}, 44_650},
	} {
		for timing, maxBytes := range map[string]float64{"fixed": c.maxBytesPerDecision, "earliest": c.maxEarliestBytes} {
			t.Run(name+"/"+timing, func(t *testing.T) {
				t.Parallel()
				c := c
				c.maxBytesPerDecision = maxBytes
				if name == "fades" && timing == "earliest" {
					c.maxStretch = 15 // The deadline has the cutoffs' margin, and time for a faded invitation.
				}
				seedCount := 2
				if name == "lossless" && timing == "earliest" {
					seedCount = 8 // Any change of the first datagrams moves the bytes of one seed by about 3%.
				}
				sweep := Sweep{FirstSeed: 1, SeedCount: seedCount, Config: sim.Config{Workers: 1}, NewScenario: func(seed uint64) (*scenario.Scenario, error) {
					return scenario.Parse(fmt.Appendf(nil, "{seed: %d, fleet: {stations: 120, towers: 3}, %s}", seed, c.keys), "load.execution="+timing)
				}}
				s, err := sweep.Run(t.Context())
				require.NoError(t, err)
				require.Zero(t, s.Violations, "the number of violations")
				actual := limits{s.MeanGoRate, s.PredictionError, s.BytesPerDecision, s.Stretch}
				if actual.minGoRate < c.minGoRate || actual.maxPredictionError > c.maxPredictionError || actual.maxBytesPerDecision > c.maxBytesPerDecision || actual.maxStretch > c.maxStretch {
					t.Errorf("the GO rate, prediction error, bytes per decision and stretch of %d decisions are %v, expected within %+v", s.Submitted, actual, c.limits)
				}
			})
		}
	}
}
