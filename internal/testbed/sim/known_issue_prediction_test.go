package sim

import (
	"fmt"
	"testing"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
)

// A few silent members cannot yet be told from dead ones.
func TestKnownIssuePredictionIsTooHighEarlyInLongFades(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	var violation error
	for seed := 1; seed <= 5 && violation == nil; seed++ {
		r := report.New(checkRun(t, Config{World: expandScenario(t, fmt.Sprintf(
			"{seed: %d, duration: 15s, fleet: {stations: 80, towers: 2}, network: {loss: 0.05, burst: 5s}, load: {rate: 5, rounds: 50}}", seed))}))
		if r.Prediction.IsFarOff {
			violation = fmt.Errorf("the prediction of seed %d is %+v", seed, r.Prediction)
		}
	}
	testutil.RequireKnownIssue(t, violation)
}
