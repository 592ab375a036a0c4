package check_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

func TestAdmissionBelowMinGoBreaksPromise5(t *testing.T) {
	assertRules(t, checkSteps(t, addAllGo, editOpen(func(o *history.Open) { o.MinGo = 0.99 })))
	assertRules(t, checkSteps(t, addAllGo, editOpen(func(o *history.Open) { o.MinGo = 0.991 })), check.RuleBelowMinGo)
}

func TestPredictionCountsDecisionsThatMetItsAssumptions(t *testing.T) {
	for name, test := range map[string]struct {
		expected int
		step     step
	}{
		"earlier fault":              {1, addLoss(0.6, -second, end)},
		"fault elsewhere":            {1, addFaultAt(outsider, history.FaultKill, second)},
		"new loss":                   {0, addLoss(0.6, second, end)},
		"new relay fault":            {0, addFaultAt(relay, history.FaultKill, second)},
		"unreachable member":         {0, func(f *fixture) { f.entries[1].View.UnreachableCount = 1 }},
		"draining member":            {0, func(f *fixture) { removeProposal(f); addFault(history.FaultDrain, -second, end)(f) }},
		"member down, and not named": {1, addFaultAt(target, history.FaultStationOutage, -9*second)},
		"NO vote":                    {0, setNoVote},
	} {
		require.Equal(t, test.expected, checkSteps(t, addAllNoGo, setRelay, test.step).Prediction.Decisions, name)
	}
}

func TestPredictionIsFarOffOnlyWithEvidence(t *testing.T) {
	for count, expected := range map[check.PredictionCount]bool{
		{}: false,
		{Decisions: 100, Go: 14, PredictedGo: 99}:             true,
		{Decisions: 3, Go: 1, PredictedGo: 2.97}:              false,
		{Decisions: 1000, Go: 850, PredictedGo: 970}:          true,
		{Decisions: 1000, Go: 940, PredictedGo: 970}:          false,
		{Decisions: 1000, Go: 1000, PredictedGo: 900}:         true,
		{Decisions: 1000, Go: 1000, PredictedGo: 1000}:        false,
		{Decisions: 100_000, Go: 99_700, PredictedGo: 99_900}: false,
	} {
		if count.IsFarOff() != expected {
			t.Errorf("IsFarOff of %+v is %t, expected %t", count, !expected, expected)
		}
	}
}
