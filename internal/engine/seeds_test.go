package engine_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var (
	clockSeedCount = flag.Int("clock-seeds", 100, "number of seeds for each random test of clock faults")
	firstClockSeed = flag.Int("first-clock-seed", 0, "first seed of each random test of clock faults")
)

// runSeeds calls run for each seed of the flags and of regressionSeeds, with a fleet whose loss depends on it, and a threshold of 1.
func runSeeds(t *testing.T, fleetKeys []string, run func(f *testFleet, random *rand.Rand), regressionSeeds ...int) {
	seeds := slices.Clone(regressionSeeds)
	for index := range *clockSeedCount {
		seeds = append(seeds, *firstClockSeed+index)
	}
	slices.Sort(seeds)
	for _, seed := range slices.Compact(seeds) {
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
