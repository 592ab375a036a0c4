package engine_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

var (
	clockSeedCount = flag.Int("clock-seeds", 100, "number of seeds for each random test of clock faults")
	firstClockSeed = flag.Int("first-clock-seed", 0, "first seed of each random test of clock faults")
)

// runSeeds calls run for each seed of the flags and of regressionSeeds, with a fleet whose loss depends on it, a threshold of 1 and a
// fixed time. Two in five of the flags' seeds run again, and take turns at each threshold of 10 rounds with each kind of execution.
// With -short it runs only the first seed.
func runSeeds(t *testing.T, fleetKeys []string, run func(f *testFleet, random *rand.Rand), regressionSeeds ...int) {
	runSeedRange(t, *clockSeedCount, fleetKeys, run, regressionSeeds)
}

// runFewSeeds is runSeeds with a tenth of the flags' seeds.
func runFewSeeds(t *testing.T, fleetKeys []string, run func(f *testFleet, random *rand.Rand), regressionSeeds ...int) {
	t.Parallel()
	runSeedRange(t, *clockSeedCount/10, fleetKeys, run, regressionSeeds)
}

func runSeedRange(t *testing.T, seedCount int, fleetKeys []string, run func(f *testFleet, random *rand.Rand), regressionSeeds []int) {
	runSeed := func(name string, seed, threshold int, timing decision.Timing) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			text := fmt.Sprintf("seed: %d\nfleet: {%s}\nnetwork: {loss: %v}", seed+1, drawChoice(random, fleetKeys...), drawChoice(random, 0, 0.1))
			f := startScenario(t, text, fixThreshold(protocol.Level(threshold)))
			f.timing = timing
			run(f, random)
		})
	}
	if testing.Short() {
		runSeed(fmt.Sprint("seed=", *firstClockSeed), *firstClockSeed, 1, decision.TimingFixed)
		return
	}
	seeds := slices.Clone(regressionSeeds)
	for index := range seedCount {
		seed := *firstClockSeed + index
		if seeds = append(seeds, seed); seed%100 < 40 {
			threshold, timing := 1+seed%10, []decision.Timing{decision.TimingFixed, decision.TimingEarliest}[seed/10%2]
			runSeed(fmt.Sprintf("seed=%d,threshold=%d,execution=%v", seed, threshold, timing), seed, threshold, timing)
		}
	}
	slices.Sort(seeds)
	for _, seed := range slices.Compact(seeds) {
		runSeed(fmt.Sprint("seed=", seed), seed, 1, decision.TimingFixed)
	}
}

// waitForLead returns how long before its deadline a decision of runSeeds executes, once that is known.
func (f *testFleet) waitForLead(id decision.ID) time.Duration {
	f.t.Helper()
	for timeoutAt := f.Now() + time.Minute; f.timing == decision.TimingEarliest; f.advance(10 * time.Millisecond) {
		if record, _ := f.ReadRecord(scenario.ToIndex(id.Initiator()), id); record.FirstCutoff != 0 {
			return record.GetLead()
		}
		require.False(f.t, f.Now() > timeoutAt, "the wait for the first cutoff has timed out")
	}
	return 0
}

func drawChoice[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return low + time.Duration(random.Int64N(int64(high-low)))
}
