package sweep

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/testbed/report"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// newScenario refuses every decision of seed 3, whose deadline is too short.
func newScenario(seed uint64) (*scenario.Scenario, error) {
	deadline := "10s"
	if seed == 3 {
		deadline = "100ms"
	}
	return scenario.Parse(fmt.Appendf(nil, "{seed: %d, duration: 3s, fleet: {stations: 8, towers: 1}, network: {loss: 0}, load: {rate: 3, rounds: 10, deadline: %s}}", seed, deadline))
}

func TestSummaryWeighsScenariosEqually(t *testing.T) {
	var seeds []uint64
	var submittedCount int
	planned := Sweep{FirstSeed: 1, SeedCount: 4, NewScenario: newScenario, Config: sim.Config{Workers: 3}, OnReport: func(_ *scenario.Scenario, r *report.Report) error {
		seeds, submittedCount = append(seeds, r.Seed), submittedCount+r.Submitted
		return nil
	}}
	summary, err := planned.Run(t.Context())
	require.NoError(t, err)
	require.Equal(t, []uint64{1, 2, 3, 4}, seeds, "order of reports")
	require.Equal(t, submittedCount, summary.Submitted, "submitted")
	require.Equal(t, []float64{0.75, 1, 1}, []float64{summary.MeanGoRate, summary.MeanGoRateAdmitted, summary.WorstGoRateAdmitted}, "GO rates")
	// A round has 1 s, and a hop between two radios takes 115 ms.
	require.InDelta(t, 1/0.115, summary.Stretch, 1e-6, "stretch")
}

func TestFirstErrorEndsTheSweep(t *testing.T) {
	failure := errors.New("injected failure")
	failAtSeed2 := func(seed uint64) (*scenario.Scenario, error) {
		if seed == 2 {
			return nil, failure
		}
		return newScenario(seed)
	}
	for name, planned := range map[string]Sweep{
		"NewScenario": {NewScenario: failAtSeed2},
		"OnReport":    {NewScenario: newScenario, OnReport: func(*scenario.Scenario, *report.Report) error { return failure }},
	} {
		planned.SeedCount, planned.Config.Workers = math.MaxInt, 2
		_, err := planned.Run(t.Context())
		require.ErrorIs(t, err, failure, "Run with a failure in "+name)
	}
}
