package adversary_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/adversary"
)

func runWiredExperiment(t *testing.T, a adversary.Adversary, newEngine engineFactory) *adversary.Result {
	t.Helper()
	experiment := adversary.Experiment{
		Adversary: a, Rounds: experimentRounds, Timing: decision.TimingEarliest, MaxSkew: maxSkew, Trials: 40, Seed: 1, NewEngine: newEngine,
		Topology: adversary.Topology{WiredRelayCount: 2, HasBackupLinks: true},
	}
	result, err := experiment.Run(t.Context())
	require.NoError(t, err)
	return result
}

func TestEngineStaysWithinBoundWithWiredRelays(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, a := range adversary.List() {
		t.Run(a.Name, func(t *testing.T) {
			t.Parallel()
			result := runWiredExperiment(t, a, nil)
			require.Equal(t, []any{false, ""}, []any{result.ExceedsBound, result.FirstViolation}, "ExceedsBound and FirstViolation")
		})
	}
}

func TestAdversariesBreakOtherEnginesWithWiredRelays(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, newEngine := range map[string]engineFactory{"cut-after-vote": newFixedThresholdEngine, "hold-at-cutoff": newEarlyGoEngine} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, err := adversary.Find(name)
			require.NoError(t, err)
			require.True(t, runWiredExperiment(t, a, newEngine).ExceedsBound)
		})
	}
}
