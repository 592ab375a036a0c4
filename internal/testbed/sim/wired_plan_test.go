package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
)

// Each case has the density of a full scenario. journal/decisions/wired-plans.md has the figures without each mechanism.
func TestWiredCellsMeetTheirLimits(t *testing.T) {
	testutil.SkipIfShort(t)
	const stormFleet = "fleet: {stations: 120, towers: 3, wired_relays: 2}"
	for name, test := range map[string]struct {
		scenario                         string
		minGoRate, maxWait, maxKilobytes float64
	}{
		"storm with a skew": {"{duration: 12s, " + stormFleet + ", load: {rate: 18, rounds: 50, deadline: 16s, max_skew: 2s}}", 1, 5.2, 72},
		"tight deadline":    {"{duration: 4s, fleet: {stations: 160, towers: 4, wired_relays: 2}, load: {rate: 24, rounds: 50, deadline: 10s}}", 0.99, 7.2, 135},
		"long routes":       {fmt.Sprintf(longRoutesScenario, 2), 0.99, 4.2, 110},
		"overload":          {"{duration: 4s, " + stormFleet + ", load: {rate: 180, rounds: 20, deadline: 15s}}", 0.99, 5.5, 18},
		"slow towers": {"{duration: 15s, " + stormFleet + `, load: {rate: 18, rounds: 50, deadline: 20s},
			faults: [{kind: tower_rate, at: 3s, for: 60s, count: 3, rate: 1Mbit}]}`, 0.95, 9, 70},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := report.New(checkRun(t, Config{World: expandScenario(t, test.scenario)}))
			require.Empty(t, r.ViolationList, "the violations")
			require.GreaterOrEqual(t, *r.GoRate, test.minGoRate, "the GO rate")
			require.LessOrEqual(t, r.WaitMeanS, test.maxWait, "the mean wait in seconds")
			require.LessOrEqual(t, r.WireBytesPerDecision/1000, test.maxKilobytes, "the kilobytes for each decision")
		})
	}
}

// In fades no single link is suspected for seconds.
func TestDecisionsNameTheMembersOfATowerThatHasJustGoneDark(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	result := checkRun(t, Config{World: expandScenario(t, `{duration: 10s, fleet: {stations: 90, towers: 3, wired_relays: 2}, network: {loss: 0.1, burst: 300ms},
		load: {rate: 40, group_size: {min: 5, max: 10}, rounds: 20, deadline: 15s}, faults: [{kind: tower_outage, at: 6s, for: 60s, count: 1, select: busiest}]}`)})
	require.LessOrEqual(t, result.Prediction.Decisions-result.Prediction.Go, 8, "the NO-GO decisions that opened after the outage and named no member")
}

// Each station is alone on its tower, and so its own field relay.
func TestWiredRelaysCostLoneStationsNoDecision(t *testing.T) {
	t.Parallel()
	for link, request := range map[string]string{"delay: 1ms, rate: 12kbit": "rounds: 169, deadline: 60s", "delay: 4ms, rate: 1Mbit": "rounds: 100, deadline: 4500ms"} {
		getGoRate := func(wiredRelayCount int) float64 {
			return *report.New(checkRun(t, Config{World: expandScenario(t, fmt.Sprintf(`{duration: 12s, network: {loss: 0},
				fleet: {stations: 2, towers: 2, tower_rate: 10Mbit, wired_relays: %d, links: [{class: a, share: 1, jitter: 0s, %s}]},
				load: {rate: 1, group_size: {min: 2, max: 2}, %s}}`, wiredRelayCount, link, request))})).GoRate
		}
		require.Equal(t, 1.0, getGoRate(0), "the GO rate without wired relays, with "+link)
		require.Equal(t, 1.0, getGoRate(2), "the GO rate with wired relays, with "+link)
	}
}
