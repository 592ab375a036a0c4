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
	r, _ := runProductionEngines(t, 1, everyStationBackedUp, "faults=[{kind: tower_outage, at: 0s, for: 1m, count: 2, select: adjacent}]")
	require.Less(t, r.GoCounts.Unaffected.Eligible, r.GoCounts.All.Eligible)
	require.Positive(t, r.GoCounts.Unaffected.Eligible)
	require.Less(t, *r.GoRateCeiling, 1.0)
}

// The planner chooses the deadline here, so it shows what the plans expect of the fades.
func TestPlansFollowTheNumberOfWorkingLinks(t *testing.T) {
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

// countLostOnSlowBackups returns the decisions without GO among those of the seconds from firstSecond up to endSecond. Without
// backup links every decision would wait for the tower's return.
func countLostOnSlowBackups(t *testing.T, firstSecond, endSecond int) (lostCount int) {
	r, _ := runProductionEngines(t, 1,
		"fleet={stations: 40, towers: 4, wired_relays: 1, backup_links: [{delay: 300ms, jitter: 100ms, rate: 32kbit}]}", "network.loss=0.2",
		"load={rate: 6, group_size: {min: 8, max: 15}, rounds: 50, deadline: 30s}", "faults=[{kind: tower_outage, at: 0s, for: 14s}]")
	for _, second := range r.Series[firstSecond:endSecond] {
		lostCount += second.Submitted - second.Go
	}
	return lostCount
}

func TestSlowBackupLinksLoseNoDecisionThatOutlastsAnOutage(t *testing.T) {
	require.Zero(t, countLostOnSlowBackups(t, 3, 12))
}

// The votes arrive before the initiator has heard of the outage, so its cutoffs are those for the primary links.
func TestKnownIssueSlowBackupLinksLoseTheFirstDecisionsOfAnOutage(t *testing.T) {
	var violation error
	if lostCount := countLostOnSlowBackups(t, 0, 3); lostCount > 0 {
		violation = fmt.Errorf("%d decisions had no GO", lostCount)
	}
	testutil.RequireKnownIssue(t, violation)
}

// The other tower's queue overflows before any relay has noticed the outage.
func TestKnownIssueMovedTrafficOverflowsAFullTower(t *testing.T) {
	t.Parallel()
	const fullTowers = `duration: 3s
fleet: {stations: 43, towers: 3, tower_rate: 1790kbit, queue: 60ms, backup_links: [{delay: 150ms, jitter: 300ms, rate: 4Mbit}],
  links: [{class: a, share: 0.37, delay: 68ms, jitter: 36ms, rate: 10Mbit}, {class: b, share: 0.63, delay: 3ms, jitter: 1ms, rate: 8Mbit}]}
network: {loss: 0}
load: {rate: [{at: 0s, rate: 50}, {at: 1s, rate: 800}, {at: 2s, rate: 0}], group_size: {min: 2, max: 23}, spread: 3, vote_delay: 280ms, vote_time: 1s, rounds: 21}
faults: [{kind: tower_outage, at: 1.7s, for: 9s}]`
	var violation error
	for seed := 3; seed <= 20 && violation == nil; seed++ {
		for _, found := range checkRun(t, Config{World: expandScenario(t, fullTowers, fmt.Sprint("seed=", seed))}).Violations {
			require.Equal(t, check.RuleNotGoWithoutLoss, found.Rule)
			violation = fmt.Errorf("seed %d: %v", seed, found)
		}
	}
	testutil.RequireKnownIssue(t, violation)
}
