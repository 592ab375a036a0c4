package sim

import (
	"fmt"
	"testing"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
)

// Offers, votes and the first level cross the area relays, so 50 levels do not fit after a yes at the end of vote_time.
func TestKnownIssueWiredRouteRefusesATightDeadline(t *testing.T) {
	t.Parallel()
	r := report.New(checkRun(t, Config{World: expandScenario(t,
		"{duration: 4s, fleet: {stations: 160, towers: 4, wired_relays: 2}, load: {rate: 24, rounds: 50, deadline: 10s}}")}))
	var violation error
	if *r.GoRate < 0.95 {
		violation = fmt.Errorf("the GO rate is %.3f, expected at least 0.95", *r.GoRate)
	}
	testutil.RequireKnownIssue(t, violation)
}
