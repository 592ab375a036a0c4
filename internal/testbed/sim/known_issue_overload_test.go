package sim

import (
	"fmt"
	"testing"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
)

// Decisions that wait for a dark tower cause traffic that no reservation covers, and other invitations then leave too late.
func TestKnownIssueOutageInAnOverloadBreaksOtherGuarantees(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := 179; seed < 184 && violation == nil; seed++ {
		r := report.New(checkRun(t, Config{World: expandScenario(t, fmt.Sprintf(`{seed: %d, duration: 12s, network: {loss: 0},
			fleet: {stations: 8, towers: 8, tower_rate: 199kbit, queue: 124ms,
				links: [{class: a, share: 0.78, delay: 15ms, jitter: 29ms, rate: 44kbit}, {class: b, share: 0.22, delay: 36ms, jitter: 72ms, rate: 37Mbit}]},
			load: {rate: [{at: 0s, rate: 115}, {at: 2.6s, rate: 830}, {at: 6s, rate: 115}], group_size: {min: 2, max: 6}, spread: 1, zipf: 0.4, deadline: 83s},
			faults: [{kind: tower_outage, at: 2s, for: 13s, count: 1, select: busiest}, {kind: tower_outage, at: 0s, for: 31s, count: 1, select: adjacent}]}`, seed))}))
		if r.Violations > 0 {
			violation = fmt.Errorf("seed %d has the violations %v", seed, r.ViolationsByRule)
		}
	}
	testutil.RequireKnownIssue(t, violation)
}
