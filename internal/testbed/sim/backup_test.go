package sim

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
)

const everyStationBackedUp = "fleet.backup_links=[{class: cellular, share: 0.7}, {class: radio, share: 0.3}]"

func TestDecisionsOutlastTheLossOfOneLink(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, overrides := range map[string][]string{
		"dark tower":         {"faults=[{kind: tower_outage, at: 4s, for: 1m}]"},
		"dark primary links": {"faults=[{kind: station_outage, at: 4s, for: 1m, count: 20, link: primary}]"},
		"wired relays":       {"faults=[{kind: tower_outage, at: 4s, for: 1m}]", "fleet.wired_relays=2", "fleet.backup_links=[{nat_timeout: 30s}]"},
		"backups behind NAT": {"faults=[{kind: tower_outage, at: 4s, for: 1m}]", "fleet.backup_links=[{nat_timeout: 30s}]"},
	} {
		t.Run(name, func(t *testing.T) {
			r, content := runProductionEngines(t, 1, append([]string{everyStationBackedUp, "network.loss=0"}, overrides...)...)
			require.Equal(t, r.GoCounts.All, r.GoCounts.Unaffected, "the loss of one link affects no decision")
			require.Equal(t, 1.0, *r.GoRate)
			require.Equal(t, 1.0, *r.GoRateCeiling)
			require.Greater(t, r.BackupByteShare, 0.05)
			_, parallelContent := runProductionEngines(t, 4, append([]string{everyStationBackedUp, "network.loss=0"}, overrides...)...)
			require.True(t, string(content) == string(parallelContent), "the number of workers changes the history")
		})
	}
}

func TestLossOfBothLinksAffectsAMember(t *testing.T) {
	testutil.SkipIfShort(t)
	r, _ := runProductionEngines(t, 1, everyStationBackedUp, "faults=[{kind: tower_outage, at: 0s, for: 1m, count: 2, select: adjacent}]")
	require.Less(t, r.GoCounts.Unaffected.Eligible, r.GoCounts.All.Eligible)
	require.Positive(t, r.GoCounts.Unaffected.Eligible)
	require.Less(t, *r.GoRateCeiling, 1.0)
}

// The planner chooses the deadline here, so it shows what the plans expect of the fades.
func TestPlansFollowTheNumberOfWorkingLinks(t *testing.T) {
	testutil.SkipIfShort(t)
	getDeadline := func(overrides ...string) float64 {
		r, _ := runProductionEngines(t, 1, append([]string{
			"network={loss: 0.2, burst: 400ms}", "duration=70s",
			"load={rate: [{at: 0s, rate: 0.5}, {at: 10s, rate: 2}], group_size: {min: 8, max: 12}, rounds: 20}",
		}, overrides...)...)
		require.Greater(t, *r.GoRate, 0.93)
		return r.DeadlineP50S
	}
	const backups = "fleet.backup_links=[{class: cellular}]"
	withOneLink, withTwoLinks := getDeadline(), getDeadline(backups)
	require.Less(t, withTwoLinks, 0.7*withOneLink)
	for _, fault := range []string{
		"{kind: station_outage, at: 0s, for: 1h, count: 40, link: primary}",
		"{kind: station_outage, at: 0s, for: 1h, count: 12, link: primary}",
	} {
		require.Greater(t, getDeadline(backups, "faults=["+fault+"]"), 1.2*withTwoLinks, fault)
	}
}

func TestKnownIssueGoRateIsLowSoonAfterPrimaryLinksFailInFades(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	var violation error
	for _, count := range []int{40, 12} {
		r, _ := runProductionEngines(t, 1, "network={loss: 0.2, burst: 400ms}", "duration=30s",
			"load={rate: [{at: 0s, rate: 0.5}, {at: 10s, rate: 2}], group_size: {min: 8, max: 12}, rounds: 20}",
			"fleet.backup_links=[{class: cellular}]", fmt.Sprintf("faults=[{kind: station_outage, at: 0s, for: 1h, count: %d, link: primary}]", count))
		if *r.GoRate <= 0.93 {
			violation = fmt.Errorf("the GO rate is %.3f with %d primary links down, expected over 0.93", *r.GoRate, count)
		}
	}
	testutil.RequireKnownIssue(t, violation)
}

// One seed has only about 45 decisions, and those of the first 2 s are planned before any station can know of the fault.
func TestGoRateIsHighSoonAfterPrimaryLinksFailInFades(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for _, count := range []int{40, 12} {
		const seedCount = 4
		var meanGoRate float64
		for seed := 1; seed <= seedCount; seed++ {
			r, _ := runProductionEngines(t, 1, fmt.Sprint("seed=", seed), "network={loss: 0.2, burst: 400ms}", "duration=30s",
				"load={rate: [{at: 0s, rate: 0.5}, {at: 10s, rate: 2}], group_size: {min: 8, max: 12}, rounds: 20}",
				"fleet.backup_links=[{class: cellular}]", fmt.Sprintf("faults=[{kind: station_outage, at: 0s, for: 1h, count: %d, link: primary}]", count))
			meanGoRate += *r.GoRate / seedCount
		}
		require.Greater(t, meanGoRate, 0.93, "with %d primary links down", count)
	}
}

const slowBackups = "fleet.backup_links=[{delay: 300ms, jitter: 100ms, rate: 32kbit}]"

// getGoRateInOutage runs decisions that could all wait for a tower's return.
func getGoRateInOutage(t *testing.T, overrides ...string) float64 {
	r, _ := runProductionEngines(t, 1, append([]string{
		"network.loss=0.2", "load={rate: 6, group_size: {min: 8, max: 15}, rounds: 50, deadline: 30s}", "faults=[{kind: tower_outage, at: 0s, for: 14s}]",
	}, overrides...)...)
	return *r.GoRate
}

func TestSlowBackupLinksLoseNoDecisionThatOutlastsAnOutage(t *testing.T) {
	testutil.SkipIfShort(t)
	require.Equal(t, 1.0, getGoRateInOutage(t, slowBackups, "fleet.wired_relays=1"))
}

// An opening call waits 0.9 s for the route's answer, which takes longer over these links.
func TestSlowAnswersOverBackupLinksRefuseFewGuaranteedPlans(t *testing.T) {
	testutil.SkipIfShort(t)
	require.Greater(t, getGoRateInOutage(t, "network.loss=0", "fleet.backup_links=[{delay: 300ms, jitter: 100ms, rate: 1Mbit}]"), 0.9)
}

// The relay answers, so its cell's decisions do not wait for the tower's return.
func TestKnownIssueFieldRelayOnANarrowBackupLinkLowersTheGoRate(t *testing.T) {
	testutil.SkipIfShort(t)
	var violation error
	const largeCells = "fleet={stations: 60, towers: 2}"
	if without, with := getGoRateInOutage(t, largeCells), getGoRateInOutage(t, largeCells, slowBackups); with < without {
		violation = fmt.Errorf("the GO rate is %.3f with backup links, and %.3f without", with, without)
	}
	testutil.RequireKnownIssue(t, violation)
}

func TestMovedTrafficBreaksNoGuaranteeOfAnotherTower(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const surge = `duration: 3s
fleet: {stations: 43, towers: 3, tower_rate: 1790kbit, queue: 60ms, backup_links: [{delay: 150ms, jitter: 300ms, rate: 4Mbit}],
  links: [{class: a, share: 0.37, delay: 68ms, jitter: 36ms, rate: 10Mbit}, {class: b, share: 0.63, delay: 3ms, jitter: 1ms, rate: 8Mbit}]}
network: {loss: 0}
load: {rate: [{at: 0s, rate: 50}, {at: 1s, rate: 800}, {at: 2s, rate: 0}], group_size: {min: 2, max: 23}, spread: 3, vote_delay: 280ms, vote_time: 1s, rounds: 21}
faults: [{kind: tower_outage, at: 1.7s, for: 9s}]`
	const narrowTowers = `duration: 12s
fleet: {stations: 6, towers: 2, tower_rate: 316kbit, wired_relays: 1, queue: 224ms, links: [{class: a, delay: 24ms, jitter: 52ms, rate: 25652kbit}],
  backup_links: [{class: b, share: 0.18, delay: 94ms, jitter: 112ms, rate: 330kbit}, {class: c, share: 0.82, delay: 17ms, jitter: 20ms, rate: 5099kbit}]}
network: {loss: 0}
load: {rate: [{at: 0s, rate: 82}, {at: 2s, rate: 223}, {at: 5s, rate: 82}], group_size: {min: 2, max: 6}, spread: 1, vote_delay: 291ms, rounds: 106}
faults: [{kind: tower_outage, at: 7s, for: 40s}]`
	for seed := 1; seed <= 20; seed++ {
		text := surge
		if seed <= 2 {
			text = narrowTowers
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.Empty(t, checkRun(t, Config{World: expandScenario(t, text, fmt.Sprint("seed=", seed))}).Violations)
		})
	}
}

// The decisions that the outage has held up have no reservation on either tower.
func TestKnownIssueBacklogOfAnOutageReachesTheTowerOfItsBackupLinks(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const surgeInOutage = `duration: 8s
fleet: {stations: 24, towers: 2, tower_rate: 435kbit, queue: 957ms, backup_links: [{share: 0.4, delay: 20ms, jitter: 6ms, rate: 70Mbit}],
  links: [{class: a, share: 0.26, delay: 6ms, jitter: 3ms, rate: 20Mbit}, {class: b, share: 0.74, delay: 229ms, jitter: 46ms, rate: 387kbit}]}
network: {loss: 0}
load: {rate: [{at: 0s, rate: 15}, {at: 4.5s, rate: 220}, {at: 7s, rate: 15}], group_size: {min: 4, max: 4}, rounds: 10, deadline: 16.6s}
faults: [{kind: tower_outage, at: 1s, for: 12s}]`
	var violation error
	for seed := 1; seed <= 30 && violation == nil; seed++ {
		for _, found := range checkRun(t, Config{World: expandScenario(t, surgeInOutage, fmt.Sprint("seed=", seed))}).Violations {
			require.Equal(t, check.RuleNotGoWithoutLoss, found.Rule)
			violation = fmt.Errorf("seed %d: %v", seed, found)
		}
	}
	testutil.RequireKnownIssue(t, violation)
}
