package prediction

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

const runCount = 20_000

// drawLevelNoise returns a value with mean zero and level.Deviation: a normal one, or the sum of a Poisson number of stalls.
func drawLevelNoise(random *rand.Rand, level LevelTime) float64 {
	if level.Stall == 0 {
		return level.Deviation * random.NormFloat64()
	}
	stallRate := level.Deviation * level.Deviation / (2 * level.Stall * level.Stall)
	noise := -stallRate * level.Stall
	for arrival := random.ExpFloat64(); arrival < stallRate; arrival += random.ExpFloat64() {
		noise += level.Stall * random.ExpFloat64()
	}
	return noise
}

// simulateGo returns the mean share of the thresholds in 1..rounds that runs of level times reach within cutoffs.
func simulateGo(level LevelTime, rounds int, cutoffs Cutoffs) float64 {
	random, reachedCount := rand.New(rand.NewPCG(1, 1)), 0
	for range runCount {
		mean, elapsed := level.Mean+level.Error*random.NormFloat64(), 0.0
		for index := 1; index <= rounds; index++ {
			elapsed += mean + drawLevelNoise(random, level)
			if elapsed > min(cutoffs.Slack+float64(index)*cutoffs.Step, cutoffs.Last) {
				break
			}
			reachedCount++
		}
	}
	return float64(reachedCount) / float64(runCount*rounds)
}

func TestPredictGoAgreesWithMonteCarlo(t *testing.T) {
	const rounds = 100
	certain, uncertain := LevelTime{Mean: 0.3, Deviation: 0.1}, LevelTime{Mean: 0.3, Deviation: 0.1, Error: 0.02}
	for name, c := range map[string]struct {
		level   LevelTime
		cutoffs Cutoffs
	}{
		"only the last cutoff":   {uncertain, Cutoffs{Slack: math.Inf(1), Last: 29}},
		"a step of the mean":     {certain, Cutoffs{Slack: 1, Step: 0.3, Last: math.Inf(1)}},
		"only early crossings":   {certain, Cutoffs{Slack: 0.6, Step: 0.32, Last: math.Inf(1)}},
		"a step below the mean":  {certain, Cutoffs{Slack: 2, Step: 0.27, Last: math.Inf(1)}},
		"an uncertain mean":      {uncertain, Cutoffs{Slack: 1.5, Step: 0.31, Last: math.Inf(1)}},
		"a line and a last time": {uncertain, Cutoffs{Slack: 1.5, Step: 0.31, Last: 27}},
	} {
		// The model also counts crossings between two levels, so it may overestimate the misses by more than it underestimates them.
		predicted, simulated := 1-c.level.PredictGo(rounds, c.cutoffs), 1-simulateGo(c.level, rounds, c.cutoffs)
		if ratio := predicted / simulated; !(ratio > 0.95 && ratio < 1.35) {
			t.Errorf("%s: the probability of a miss is predicted as %g and simulated as %g", name, predicted, simulated)
		}
	}
}

func TestPredictGoCoversExponentialStalls(t *testing.T) {
	const rounds = 50
	level := LevelTime{Mean: 0.4, Deviation: 1.3, Stall: 5}
	for _, cutoffs := range []Cutoffs{{Slack: math.Inf(1), Last: 45}, {Slack: 15, Step: 1, Last: math.Inf(1)}, {Slack: 25, Step: 0.6, Last: 60}} {
		predicted, simulated := 1-level.PredictGo(rounds, cutoffs), 1-simulateGo(level, rounds, cutoffs)
		if ratio := predicted / simulated; !(ratio > 1 && ratio < 3) {
			t.Errorf("cutoffs %+v: the probability of a miss is predicted as %g and simulated as %g", cutoffs, predicted, simulated)
		}
	}
}

func TestBoundSlackIsTheLeastThatCoversEveryLevel(t *testing.T) {
	level := LevelTime{Mean: 0.3, Deviation: 0.1, Error: 0.005}
	for _, rounds := range []int{1, 10, 100} {
		for _, step := range []float64{0.25, level.BoundMean(), 0.33, 0.4, 0.6} {
			slack, expected := level.GetBoundSlack(rounds, step), math.Inf(-1)
			for count := 1.0; count <= float64(rounds); count++ {
				expected = max(expected, level.BoundSum(count)-count*step)
			}
			name := fmt.Sprintf("for %d rounds and a step of %g", rounds, step)
			require.InDelta(t, expected+0.001, slack, 0.001+1e-9, "the slack "+name)
			require.InDelta(t, 1, simulateGo(level, rounds, Cutoffs{Slack: slack, Step: step, Last: math.Inf(1)}), 1e-4, "the simulated GO rate "+name)
		}
	}
}
