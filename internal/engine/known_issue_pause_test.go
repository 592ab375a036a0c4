package engine_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueTowerPauseAfterUnverifiedExecutionIsMissed(t *testing.T) {
	f, random := startFleetFrom(t, multiTowerFleets[0], fixThreshold(1)), rand.New(rand.NewPCG(1, 0))
	trial := f.openAcrossTowers(random, false)
	var violation error
	if count := f.pauseDuringLongCheck(random, trial, trial.tower...); count > 0 {
		violation = fmt.Errorf("timely executions gave %d missed events, expected time_unverified", count)
	}
	require.KnownIssue(t, violation)
}
