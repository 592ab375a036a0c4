package peer_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
	"github.com/pelham-grid/gonogo/internal/testbed/textbook"
	"github.com/pelham-grid/gonogo/internal/testbed/twophase"
)

// A comparison is only worth having if the peers keep the promises that they can keep.
func TestPeersKeepPromises(t *testing.T) {
	const base = `
duration: 10s
load: {rate: 10, group_size: {min: 3, max: 8}, no_vote: 0.1, missing_vote: 0.1, rounds: 10, deadline: 10s}
`
	const crashes = `faults:
  - {kind: kill, at: 2s, for: 1s, every: 2s, count: 1, select: random}
  - {kind: disk_full, at: 3s, for: 12s, count: 1, select: random}
  - {kind: kill, at: 6s, for: 1s, count: 1, select: random, disk: stale}`
	const (
		plainFleet = "fleet: {stations: 30, towers: 2}\n"
		// Behind these NATs only a wired relay reaches a station.
		natFleet = `fleet:
  {stations: 30, towers: 2, wired_relays: 2, links: [{class: cellular, nat_timeout: 30s}], backup_links: [{class: cellular, nat_timeout: 30s}]}
network: {loss: 0.02}
`
	)
	tests := []struct {
		name, scenario string
		protocol       history.Protocol
		minGoRate      float64
	}{
		{"two-phase with no loss", plainFleet + "network: {loss: 0}", history.ProtocolTwoPhase, 1},
		{"two-phase at 20% loss", plainFleet, history.ProtocolTwoPhase, 1},
		{"two-phase around cut pairs", plainFleet + "network: {loss: 0}\nfaults: [{kind: link_cut, at: 0s, for: 30s, share: 0.03}]", history.ProtocolTwoPhase, 0.95},
		{"two-phase with crashes", plainFleet + crashes, history.ProtocolTwoPhase, 0.5},
		{"two-phase with a dark tower and backup links", natFleet + "faults: [{kind: tower_outage, at: 0s, for: 30s}]", history.ProtocolTwoPhase, 1},
		{"two-phase with a dead wired relay", natFleet + "faults: [{kind: kill, at: 1s, for: 30s, count: 1, select: wired_relays}]", history.ProtocolTwoPhase, 1},
		{"two-phase with a paused wired relay", natFleet + "faults: [{kind: pause, at: 1s, for: 7s, count: 1, select: wired_relays}]", history.ProtocolTwoPhase, 1},
		{"textbook with no loss", plainFleet + "network: {loss: 0}", history.ProtocolTextbook, 1},
		{"textbook with crashes", plainFleet + crashes, history.ProtocolTextbook, 0.1},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			if figures := runPeers(t, test.protocol, base+test.scenario); *figures.GoRate < test.minGoRate {
				t.Errorf("GO rate = %.3f, expected at least %.3f", *figures.GoRate, test.minGoRate)
			}
		})
	}
}

func TestTwoPhaseExecutesAtTheRequestedTime(t *testing.T) {
	const text = "{duration: 5s, fleet: {stations: 30, towers: 2}, network: {loss: 0}, load: {rate: 5, group_size: {min: 3, max: 8}, deadline: 10s, execution: %s}}"
	for execution, expectedWait := range map[string]float64{"fixed": 10, "earliest": 3.2} {
		figures := runPeers(t, history.ProtocolTwoPhase, fmt.Sprintf(text, execution))
		require.Equal(t, 1.0, *figures.GoRate, execution)
		require.InDelta(t, expectedWait, figures.WaitMeanS, 0.2, execution)
		require.Zero(t, figures.ExecuteSkewP99Ms, execution)
	}
}

// runPeers simulates the scenario text, and requires no violation and a GO rate within its ceiling.
func runPeers(t *testing.T, protocol history.Protocol, text string) *report.Report {
	t.Helper()
	parsed, err := scenario.Parse([]byte(text))
	require.NoError(t, err)
	var collector check.Collector
	config := sim.Config{World: parsed.Expand(), Sink: collector.NewPart("run"), Workers: 1, Protocol: protocol, NewEngine: twophase.NewEngine}
	if protocol == history.ProtocolTextbook {
		config.NewEngine = textbook.NewEngine
	}
	_, err = sim.Run(t.Context(), config)
	require.NoError(t, err)
	result, err := collector.Check(check.Options{})
	require.NoError(t, err)
	require.Empty(t, result.Violations)
	figures := report.New(result)
	require.LessOrEqual(t, *figures.GoRate, *figures.GoRateCeiling)
	return figures
}
