package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
)

// Decisions that wait for a dark tower are forced on full relays, whose queues of invitations then drain more slowly.
func TestOutageInAnOverloadKeepsOtherGuarantees(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for seed := 179; seed < 184; seed++ {
		r := report.New(checkRun(t, Config{World: expandScenario(t, fmt.Sprintf(`{seed: %d, duration: 12s, network: {loss: 0},
			fleet: {stations: 8, towers: 8, tower_rate: 199kbit, queue: 124ms,
				links: [{class: a, share: 0.78, delay: 15ms, jitter: 29ms, rate: 44kbit}, {class: b, share: 0.22, delay: 36ms, jitter: 72ms, rate: 37Mbit}]},
			load: {rate: [{at: 0s, rate: 115}, {at: 2.6s, rate: 830}, {at: 6s, rate: 115}], group_size: {min: 2, max: 6}, spread: 1, zipf: 0.4, deadline: 83s},
			faults: [{kind: tower_outage, at: 2s, for: 13s, count: 1, select: busiest}, {kind: tower_outage, at: 0s, for: 31s, count: 1, select: adjacent}]}`, seed))}))
		require.Empty(t, r.ViolationsByRule, "the violations of seed %d", seed)
	}
}

// The offers of the surge exceed the tower's rate twice over, and a wired route has little slack.
func TestSurgeOfOffersKeepsRunningGuarantees(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, seed := range []int{1, 5, 6} {
		r := report.New(checkRun(t, Config{World: expandScenario(t, fmt.Sprintf(`{seed: %d, duration: 3s, network: {loss: 0},
			fleet: {stations: 21, towers: 1, tower_rate: 544kbit, wired_relays: 3, queue: 64ms,
				links: [{class: a, share: 0.17, delay: 57ms, jitter: 21ms, rate: 9543kbit}, {class: b, share: 0.83, delay: 3ms, jitter: 3ms, rate: 96838kbit}]},
			load: {rate: [{at: 0s, rate: 95.66}, {at: 1.44s, rate: 583.22}], group_size: {min: 2, max: 21}, spread: 0, no_vote: 0.02, vote_delay: 400ms, rounds: 164}}`, seed))}))
		require.Empty(t, r.ViolationsByRule, "the violations of seed %d", seed)
	}
}

// The decisions that an outage has held up share the members' links with those that are admitted after it.
func TestKnownIssueBacklogOfAnOutageBreaksLaterGuarantees(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	var violation error
	if r := report.New(checkRun(t, Config{World: expandScenario(t, `{duration: 10s, network: {loss: 0},
		fleet: {stations: 30, towers: 1, tower_rate: 1Mbit, wired_relays: 2, queue: 800ms, links: [{class: a, share: 1, delay: 1ms, jitter: 0s, rate: 19kbit}]},
		load: {rate: 24, group_size: {min: 2, max: 20}, spread: 0, deadline: 14s}, faults: [{kind: tower_outage, at: 3s, for: 3s, count: 1, select: busiest}]}`)})); r.Violations > 0 {
		require.Equal(t, r.Violations, r.ViolationsByRule[check.RuleNotGoWithoutLoss]+r.ViolationsByRule[check.RuleSlowBusy], "the expected rules among %v", r.ViolationsByRule)
		violation = fmt.Errorf("the violations are %v", r.ViolationsByRule)
	}
	testutil.RequireKnownIssue(t, violation)
}
