package engine_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

var clockSeedCount = flag.Int("clock-seeds", 100, "number of seeds for each random test of clock faults")

// runSeeds calls run for each seed, with a fleet whose loss depends on it, and a threshold of 1.
func runSeeds(t *testing.T, fleetKeys []string, run func(f *testFleet, random *rand.Rand)) {
	for seed := range *clockSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			text := fmt.Sprintf("seed: %d\nfleet: {%s}\nnetwork: {loss: %v}", seed+1, drawChoice(random, fleetKeys...), drawChoice(random, 0, 0.1))
			run(startScenario(t, text, fixThreshold(1)), random)
		})
	}
}

func drawChoice[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}
