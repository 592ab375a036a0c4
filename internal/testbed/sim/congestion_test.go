package sim

import (
	"fmt"
	"testing"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
)

// Without the mechanisms in journal/decisions/degraded-links.md the past delay breaks promise 2, the surge has a GO rate of
// 0.66 and the long fades 0.59.
func TestGoRateOnDegradedLinks(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, test := range map[string]struct {
		scenario  string
		minGoRate float64
	}{
		"past delay": {`{seed: 11001, duration: 300s, fleet: {stations: 120, towers: 3}, network: {loss: 0}, load: {rate: 0.84, rounds: 50, deadline: 20s},
		  faults: [{kind: delay, at: 60s, for: 15s, count: 1, delay: 500ms}]}`, 0.9},
		"a queue that does not overflow": {`{duration: 40s, fleet: {stations: 24, towers: 2, tower_rate: 2Mbit, queue: 1500ms}, network: {loss: 0},
		  load: {rate: 10, group_size: {min: 3, max: 8}, rounds: 50, deadline: 20s}, faults: [{kind: tower_rate, at: 5s, for: 35s, rate: 150kbit}]}`, 0.4},
		"surge":      {`{duration: 10s, fleet: {stations: 80, towers: 2}, load: {rate: 150, rounds: 20, deadline: 15s}}`, 0.69},
		"long fades": {`{duration: 100s, fleet: {stations: 120, towers: 4}, network: {loss: 0.05, burst: 5s}, load: {rate: 2, rounds: 20}}`, 0.65},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenarios := []string{test.scenario}
			for seed := 2; name == "a queue that does not overflow" && seed <= 24; seed++ {
				// Its GO rate is 0.1 to 0.7, depending on the seed.
				scenarios = append(scenarios, fmt.Sprintf("{seed: %d, %s", seed, test.scenario[1:]))
			}
			goRate, violationCount := 0.0, 0
			for _, text := range scenarios {
				r := report.New(checkRun(t, Config{World: expandScenario(t, text), Workers: 1}))
				goRate, violationCount = goRate+*r.GoRate/float64(len(scenarios)), violationCount+r.Violations
			}
			if goRate < test.minGoRate || violationCount > 0 {
				t.Errorf("the GO rate is %.3f with %d violations, expected at least %g with none", goRate, violationCount, test.minGoRate)
			}
		})
	}
}

func TestFullRelayOfTheRouteShedsNoUrgentRequest(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	r := report.New(checkRun(t, Config{World: expandScenario(t, `{duration: 6s, fleet: {stations: 80, towers: 2},
	  load: [{rate: 200, rounds: 10, deadline: 10s}, {rate: 10, rounds: 10, deadline: 10s, priority: urgent}]}`)}))
	if r.Busy == 0 || *r.GoRateUrgent < 0.95 {
		t.Errorf("%d requests were busy and the urgent GO rate is %.3f, expected some and at least 0.95", r.Busy, *r.GoRateUrgent)
	}
}
