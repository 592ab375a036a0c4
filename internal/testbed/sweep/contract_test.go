package sweep

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// Each fleet loses nothing and meets a tenfold surge after a quiet start. Each has a bottleneck that is easy to miscount.
func TestAdmittedDecisionsReachGoInASurge(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, c := range map[string]struct {
		fleet, load string
		rate        int
	}{
		"long frames on a slow link": {
			"stations: 2, towers: 2, links: [{class: a, share: 1, delay: 3ms, jitter: 5ms, rate: 120kbit}]",
			"group_size: {min: 2, max: 2}, rounds: 200, deadline: 16.7s", 100,
		},
		"long frames on a slow tower": {
			"stations: 3, towers: 3, tower_rate: 170kbit, queue: 500ms, links: [{class: a, share: 1, delay: 5ms, jitter: 1ms, rate: 2Mbit}]",
			"group_size: {min: 3, max: 3}, rounds: 200, deadline: 15s", 40,
		},
		"repeated offers on a slow tower": {
			"stations: 100, towers: 1, tower_rate: 500kbit, wired_relays: 2, queue: 380ms, links: [{class: a, share: 1, delay: 1ms, jitter: 0ms, rate: 7Mbit}]",
			"spread: 0, rounds: 20", 20,
		},
		"offers that a relay passes on": {
			"stations: 100, towers: 8, tower_rate: 160kbit, queue: 530ms, links: [{class: a, share: 1, delay: 1ms, jitter: 2ms, rate: 9Mbit}]",
			"group_size: {min: 40, max: 40}, rounds: 10", 25,
		},
		"invitations that leave the relay's queue together for a slow link": {
			"stations: 40, towers: 8, tower_rate: 330kbit, queue: 160ms, links: [{class: a, share: 0.5, delay: 1ms, jitter: 0ms, rate: 33kbit}, " +
				"{class: b, share: 0.5, delay: 250ms, jitter: 110ms, rate: 40Mbit}]",
			"spread: 1, zipf: 0, rounds: 20, deadline: 60s", 40,
		},
		"large groups on the slow towers of wired cells": {
			"stations: 64, towers: 4, tower_rate: 650kbit, wired_relays: 2, queue: 180ms, links: [{class: a, share: 1, delay: 1ms, jitter: 3ms, rate: 270kbit}]",
			"group_size: {min: 40, max: 40}, zipf: 0.7, rounds: 50", 40,
		},
		"slow members of a wired cell": {
			"stations: 17, towers: 7, tower_rate: 1836kbit, wired_relays: 2, queue: 900ms, links: [{class: a, share: 0.6, delay: 9ms, jitter: 2ms, rate: 31kbit}, " +
				"{class: b, share: 0.4, delay: 2ms, jitter: 0ms, rate: 70Mbit}]",
			"group_size: {min: 2, max: 5}, deadline: 24s", 30,
		},
		"the queue of a slow peer": {
			"stations: 12, towers: 8, tower_rate: 50Mbit, queue: 230ms, links: [{class: a, share: 0.65, delay: 1ms, jitter: 2ms, rate: 14kbit}, " +
				"{class: b, share: 0.35, delay: 3ms, jitter: 4ms, rate: 2Mbit}]",
			"group_size: {min: 2, max: 12}, rounds: 50", 36,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sweep := Sweep{FirstSeed: 1, SeedCount: 3, Config: sim.Config{Workers: 1}, NewScenario: func(seed uint64) (*scenario.Scenario, error) {
				return scenario.Parse(fmt.Appendf(nil, "{seed: %d, duration: 22s, network: {loss: 0}, fleet: {%s}, "+
					"load: {%s, rate: [{at: 0s, rate: 0.3}, {at: 10s, rate: %d}, {at: 13s, rate: %d}, {at: 17s, rate: %[4]d}]}}", seed, c.fleet, c.load, c.rate, 10*c.rate))
			}}
			s, err := sweep.Run(t.Context())
			require.NoError(t, err)
			require.Zero(t, s.Violations, "the number of violations")
			if s.MeanGoRate == 0 {
				t.Errorf("none of %d decisions is GO, expected some to be admitted", s.Submitted)
			}
		})
	}
}

// The burst needs the relay for about three times as long as it lasts, and the deadlines leave time for that.
func TestBurstIsQueuedWhenItsPlansHaveTime(t *testing.T) {
	testutil.SkipIfShort(t)
	for name, request := range map[string]string{"given deadline": "rounds: 20, deadline: 90s", "free deadline": "rounds: 50"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sweep := Sweep{FirstSeed: 1, SeedCount: 2, Config: sim.Config{Workers: 1}, NewScenario: func(seed uint64) (*scenario.Scenario, error) {
				return scenario.Parse(fmt.Appendf(nil, "{seed: %d, duration: 8s, network: {loss: 0}, fleet: {stations: 40, towers: 1, tower_rate: 1Mbit}, "+
					"load: {%s, group_size: {min: 30, max: 40}, rate: [{at: 0s, rate: 5}, {at: 4s, rate: 30}]}}", seed, request))
			}}
			s, err := sweep.Run(t.Context())
			require.NoError(t, err)
			require.Zero(t, s.Violations, "the number of violations")
			require.InDelta(t, 1, s.MeanGoRate, 0.05, "the GO rate")
		})
	}
}
