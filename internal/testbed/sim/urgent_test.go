package sim

import (
	"testing"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
)

func TestUrgentRequestsAreRefusedLastWithoutLoss(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const terms = "group_size: {min: 4, max: 4}, spread: 0, rounds: 50, deadline: 30s, execution: fixed"
	r := report.New(checkRun(t, Config{World: expandScenario(t, `{duration: 23s, network: {loss: 0},
		fleet: {stations: 10, towers: 2, links: [{class: a, share: 1, delay: 20ms, jitter: 1ms, rate: 256kbit}]},
		load: [{rate: 124, `+terms+`}, {rate: 6, priority: urgent, `+terms+`}]}`)}))
	if *r.GoRateUrgent < 0.9 || *r.GoRate < 0.3 || len(r.ViolationList) > 0 {
		t.Errorf("the GO rate is %g of urgent requests and %g of all, with the violations %v; expected at least 0.9, at least 0.3 and none",
			*r.GoRateUrgent, *r.GoRate, r.ViolationList)
	}
}
