package sim

import (
	"testing"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
)

// Each floor is above the GO rate without the mechanism that names it. journal/decisions/late-decisions.md has both figures.
func TestGoRateFloors(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, test := range map[string]struct {
		scenario  string
		minGoRate float64
	}{
		"shorter intervals for late decisions": {`{duration: 15s, fleet: {stations: 160, towers: 4, tower_rate: 3Mbit},
			load: {rate: 24, rounds: 50, deadline: 15300ms}}`, 0.97},
		"star for a deadline of 2.5 hops": {`{duration: 20s, fleet: {stations: 60, towers: 4, links: [{class: cellular, share: 1, delay: 30ms, jitter: 10ms, rate: 1Mbit}]},
			load: {rate: 1, group_size: {min: 12, max: 16}, spread: 0, rounds: 50, deadline: 11500ms}}`, 0.9},
		"longer intervals after early votes": {`{duration: 15s, fleet: {stations: 400, towers: 10}, network: {loss: 0}, load: {rate: 80, rounds: 50, deadline: 16300ms}}`, 0.97},
		"room for a burst of requests": {`{duration: 2s, fleet: {stations: 50, towers: 2},
			load: {rate: [{at: 1s, rate: 1000}, {at: 1022ms, rate: 0}], group_size: {min: 5, max: 5}, spread: 0, rounds: 100}}`, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := report.New(checkRun(t, Config{World: expandScenario(t, test.scenario)}))
			if *r.GoRate < test.minGoRate || len(r.ViolationList) > 0 {
				t.Errorf("the GO rate is %g with the violations %v, expected at least %g and none", *r.GoRate, r.ViolationList, test.minGoRate)
			}
		})
	}
}

func TestDecisionsNameAMemberWhoseDiskIsFaulty(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, fault := range []string{"kind: disk_stall, select: random", "kind: disk_full, select: busiest"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			result := checkRun(t, Config{World: expandScenario(t, `{duration: 40s, fleet: {stations: 20, towers: 1}, faults: [{`+fault+`, count: 1, at: 1s, for: 60s}],
				load: {rate: 5, group_size: {min: 8, max: 12}, spread: 0, rounds: 20, deadline: 15s}}`)})
			// Only the decisions of the first seconds may fail without having named it.
			if count := result.Prediction; count.Decisions < 50 || count.Decisions-count.Go > 20 {
				t.Errorf("%d of the %d decisions that named no member reached GO, expected all but 20 of at least 50", count.Go, count.Decisions)
			}
		})
	}
}

func TestStationThatRestartsOnAStalledDiskIsReadyOnlyOnceItCanJoin(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	r := report.New(checkRun(t, Config{World: expandScenario(t, `{duration: 22s, fleet: {stations: 10, towers: 1}, network: {loss: 0},
		faults: [{kind: kill, count: 1, select: busiest, at: 2s, for: 2s}, {kind: disk_stall, count: 1, select: busiest, at: 3s, for: 14s}],
		load: {rate: 10, group_size: {min: 8, max: 10}, rounds: 20, deadline: 15s}}`)}))
	if len(r.ViolationList) > 0 {
		t.Errorf("the violations are %v, expected none", r.ViolationList)
	}
}

// The period is about one level, so levels often take two, and a surge of offers follows.
func TestPeriodsLeaveAGuaranteedPlanItsSlack(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	r := report.New(checkRun(t, Config{World: expandScenario(t, `{seed: 61301, duration: 12s, network: {loss: 0},
		fleet: {stations: 5, towers: 5, tower_rate: 5980kbit, queue: 936ms, links: [{class: first, share: 1, delay: 27ms, jitter: 7ms, rate: 350kbit}]},
		load: {group_size: {min: 5, max: 5}, zipf: 0.7, no_vote: 0.03, vote_delay: 66ms, rounds: 200, deadline: 38.7s,
		rate: [{at: 0s, rate: 19.2}, {at: 3s, rate: 363}, {at: 6.6s, rate: 19.2}]}}`)}))
	if len(r.ViolationList) > 0 {
		t.Errorf("the violations are %v, expected none", r.ViolationList)
	}
}
