package adversary_test

import (
	"cmp"
	"math"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/adversary"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/twophase"
)

const experimentRounds = 10

var timings = []decision.Timing{decision.TimingFixed, decision.TimingEarliest}

func runExperiment(t *testing.T, name string, timing decision.Timing, trials, workers int, newEngine engineFactory) *adversary.Result {
	t.Helper()
	found, err := adversary.Find(name)
	if err != nil {
		t.Fatal(err)
	}
	experiment := adversary.Experiment{Adversary: found, Rounds: experimentRounds, Timing: timing, Trials: trials, Seed: 1, Workers: workers, NewEngine: newEngine}
	result, err := experiment.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	t.Logf("%d of %d split; violations: %v", result.Splits, result.Trials, result.Violations)
	return result
}

func TestEngineStaysWithinBound(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, timing := range timings {
		for _, a := range adversary.List() {
			t.Run(a.Name+"/"+string(timing), func(t *testing.T) {
				t.Parallel()
				result := runExperiment(t, a.Name, timing, 60, 1, nil)
				if result.ExceedsBound || result.FirstViolation != "" {
					t.Errorf("split rate %.3f against a bound of 0.1; violation: %s", result.SplitRate, result.FirstViolation)
				}
			})
		}
	}
}

// An adversary that never splits anything would pass the test above.
func TestBestAdversariesApproachBound(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	// At a true rate of 8%, half of the bound is about four standard deviations away.
	const trialCount = 1200
	for timing, names := range map[decision.Timing][]string{
		decision.TimingFixed: {"cut-after-vote", "scheduled-cut"}, decision.TimingEarliest: {"watch-executions", "scheduled-cut"},
	} {
		for _, name := range names {
			t.Run(name+"/"+string(timing), func(t *testing.T) {
				t.Parallel()
				result := runExperiment(t, name, timing, trialCount, 2, nil)
				if result.SplitRate < 0.5/experimentRounds || result.ExceedsBound || result.Refused > 0 || result.FirstViolation != "" {
					t.Errorf("result is %+v, expected a split rate of about 0.1, and no refusal or violation", *result)
				}
			})
		}
	}
}

func TestAdversariesBreakOtherEngines(t *testing.T) {
	testutil.SkipIfShort(t)
	tests := []struct {
		name, adversary string
		newEngine       engineFactory
		timing          decision.Timing
		// expectedRule is empty where the split rate is expected to exceed the bound.
		expectedRule check.Rule
	}{
		{name: "fixed threshold", adversary: "cut-after-vote", newEngine: newFixedThresholdEngine},
		{name: "stop at the threshold", adversary: "watch-silence", newEngine: newStoppingEngine},
		{name: "advertise before the sync", adversary: "disk-failure", newEngine: newEarlySyncEngine, expectedRule: check.RuleOutcomeNotSaved},
		{name: "show the time of execution at the threshold", adversary: "hold-at-cutoff", newEngine: newEarlyTimeEngine, timing: decision.TimingEarliest},
		{name: "two-phase commit, cut", adversary: "cut-after-vote", newEngine: twophase.NewEngine},
		{name: "two-phase commit, traffic", adversary: "watch-sizes", newEngine: twophase.NewEngine},
		{name: "two-phase commit, crash", adversary: "crash-after-vote", newEngine: twophase.NewEngine},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			result := runExperiment(t, test.adversary, cmp.Or(test.timing, decision.TimingFixed), 80, 1, test.newEngine)
			if test.expectedRule == "" && !result.ExceedsBound {
				t.Errorf("split rate %.3f was not found to exceed the bound", result.SplitRate)
			}
			if test.expectedRule != "" && result.Violations[test.expectedRule] == 0 {
				t.Errorf("violations = %v, expected %s", result.Violations, test.expectedRule)
			}
		})
	}
}

func TestResultIsIndependentOfWorkers(t *testing.T) {
	t.Parallel()
	serial := runExperiment(t, "watch-silence", decision.TimingEarliest, 20, 1, nil)
	if parallel := runExperiment(t, "watch-silence", decision.TimingEarliest, 20, 4, nil); !reflect.DeepEqual(serial, parallel) {
		t.Errorf("1 worker gave %+v, and 4 gave %+v", serial, parallel)
	}
}

// The ends of a Clopper-Pearson interval are the rates at which the observed count has a tail of 2.5%.
func TestIntervalMatchesBinomialTails(t *testing.T) {
	t.Parallel()
	result := runExperiment(t, "tower", decision.TimingFixed, 1, 1, twophase.NewEngine)
	sumBinomial := func(rate float64, from, to int) (sum float64) {
		n := float64(result.Trials)
		for k := float64(from); k <= float64(to); k++ {
			all, _ := math.Lgamma(n + 1)
			successes, _ := math.Lgamma(k + 1)
			failures, _ := math.Lgamma(n - k + 1)
			sum += math.Exp(all - successes - failures + k*math.Log(rate) + (n-k)*math.Log(1-rate))
		}
		return sum
	}
	for _, tail := range []float64{sumBinomial(result.Lower, result.Splits, result.Trials), sumBinomial(result.Upper, 0, result.Splits)} {
		if !(math.Abs(tail-0.025) < 1e-6) {
			t.Errorf("interval %v to %v for %d of %d has a tail of %v, expected 0.025", result.Lower, result.Upper, result.Splits, result.Trials, tail)
		}
	}
}

// The victim's wait grows with the deadline, and at this one it outlasts the final queries of a short run.
func TestDiskFailureWaitsForIsolatedVictim(t *testing.T) {
	t.Parallel()
	found, err := adversary.Find("disk-failure")
	require.NoError(t, err)
	experiment := adversary.Experiment{Adversary: found, Rounds: 50, Timing: decision.TimingEarliest, Trials: 10, Seed: 1}
	result, err := experiment.Run(t.Context())
	require.NoError(t, err)
	require.Equal(t, []any{false, ""}, []any{result.ExceedsBound, result.FirstViolation}, "ExceedsBound and FirstViolation")
}
