package sim

import (
	"testing"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
)

// Each floor is for the admitted decisions that meet no new fault. journal/decisions/prediction-feedback.md has the rates without each mechanism.
func TestAdmittedGoRateFloors(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, test := range map[string]struct {
		scenario  string
		minGoRate float64
	}{
		"loss rises in a surge": {`{duration: 30s, fleet: {stations: 80, towers: 2}, faults: [{kind: loss, at: 14s, for: 20s, loss: 0.6}],
			load: {rate: [{at: 0s, rate: 12}, {at: 10s, rate: 120}, {at: 22s, rate: 12}], rounds: 50, deadline: 20s}}`, 0.7},
		"fades of 5 s": {`{duration: 120s, fleet: {stations: 160, towers: 4}, network: {loss: 0.05, burst: 5s}, load: {rate: 3, rounds: 50}}`, 0.87},
		"fades of 5 s with two relays": {`{duration: 420s, fleet: {stations: 24, towers: 2}, network: {loss: 0.05, burst: 5s},
			load: {rate: 0.4, rounds: 50, group_size: {min: 2, max: 24}}}`, 0.92},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := report.New(checkRun(t, Config{World: expandScenario(t, test.scenario)}))
			if r.Prediction.Observed < test.minGoRate || len(r.ViolationList) > 0 {
				t.Errorf("the prediction is %+v with the violations %v, expected a GO rate of at least %g and none", r.Prediction, r.ViolationList, test.minGoRate)
			}
		})
	}
}

// With this seed a relay counts as replaced just after the fault, while its capacity estimate still slows its cell.
func TestReplacedRelayKeepsItsLostCapacity(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	r := report.New(checkRun(t, Config{World: expandScenario(t, `{duration: 100s, fleet: {stations: 120, towers: 3}, network: {loss: 0},
		load: {rate: 0.84, rounds: 50, deadline: 20s}, faults: [{kind: delay, at: 60s, for: 15s, count: 1, delay: 500ms}]}`)}))
	if len(r.ViolationList) > 0 {
		t.Errorf("the violations are %v, expected none", r.ViolationList)
	}
}
