package peer_test

import (
	"testing"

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
fleet: {stations: 30, towers: 2}
load: {rate: 10, group_size: {min: 3, max: 8}, no_vote: 0.1, missing_vote: 0.1, rounds: 10, deadline: 10s}
`
	const crashes = `faults:
  - {kind: kill, at: 2s, for: 1s, every: 2s, count: 1, select: random}
  - {kind: disk_full, at: 3s, for: 12s, count: 1, select: random}
  - {kind: kill, at: 6s, for: 1s, count: 1, select: random, disk: stale}`
	tests := []struct {
		name, scenario string
		protocol       history.Protocol
		minGoRate      float64
	}{
		{"two-phase with no loss", "network: {loss: 0}", history.ProtocolTwoPhase, 1},
		{"two-phase at 20% loss", "", history.ProtocolTwoPhase, 1},
		{"two-phase around cut pairs", "network: {loss: 0}\nfaults: [{kind: link_cut, at: 0s, for: 30s, share: 0.03}]", history.ProtocolTwoPhase, 0.95},
		{"two-phase with crashes", crashes, history.ProtocolTwoPhase, 0.5},
		{"textbook with no loss", "network: {loss: 0}", history.ProtocolTextbook, 1},
		{"textbook with crashes", crashes, history.ProtocolTextbook, 0.1},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			parsed, err := scenario.Parse([]byte(base + test.scenario))
			if err != nil {
				t.Fatal(err)
			}
			var collector check.Collector
			config := sim.Config{World: parsed.Expand(), Sink: collector.NewPart("run"), Workers: 1, Protocol: test.protocol, NewEngine: twophase.NewEngine}
			if test.protocol == history.ProtocolTextbook {
				config.NewEngine = textbook.NewEngine
			}
			if _, err := sim.Run(t.Context(), config); err != nil {
				t.Fatal(err)
			}
			result, err := collector.Check(check.Options{})
			if err != nil {
				t.Fatal(err)
			}
			for _, violation := range result.Violations {
				t.Error(violation)
			}
			if figures := report.New(result); *figures.GoRate < test.minGoRate {
				t.Errorf("GO rate = %.3f, expected at least %.3f", *figures.GoRate, test.minGoRate)
			}
		})
	}
}
