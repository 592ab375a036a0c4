package sim

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
)

const smallScenario = `duration: 12s
fleet: {stations: 40, towers: 4}
load: {rate: 5, group_size: {min: 3, max: 8}, no_vote: 0.1, missing_vote: 0.1, rounds: 10, deadline: 10s}`

const everyFault = `faults=[
  {kind: tower_outage, at: 1s, for: 2s}, {kind: station_outage, at: 2s, for: 3s}, {kind: link_cut, at: 0s},
  {kind: partition, at: 6s, for: 1s}, {kind: loss, at: 8s, for: 1s}, {kind: delay, at: 3s, for: 2s},
  {kind: tower_rate, at: 3s, for: 2s}, {kind: kill, at: 3s, for: 1s, every: 6s, count: 1},
  {kind: kill, at: 8s, for: 1s, count: 1, disk: stale}, {kind: kill, at: 14s, for: 1h, count: 1, disk: empty},
  {kind: pause, at: 4s, count: 1}, {kind: disk_stall, at: 6s, count: 1}, {kind: disk_full, at: 7s, count: 1},
  {kind: clock_skew, at: 5s, for: 5s, count: 1}, {kind: drain, at: 2s, count: 1}]`

// runProductionEngines returns the report and the history file of smallScenario.
func runProductionEngines(t *testing.T, workerCount int, overrides ...string) (*report.Report, []byte) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "history.jsonl")
	writer, err := history.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := Run(context.Background(), Config{World: expandScenario(t, smallScenario, overrides...), Sink: writer, Workers: workerCount}); err != nil {
		t.Fatal(err)
	}
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	var collector check.Collector
	collector.ReadFile(path)
	result, err := collector.Check(check.Options{})
	if err != nil {
		t.Fatal(err)
	}
	for _, violation := range result.Violations {
		t.Error(violation)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return report.New(result), content
}

func TestLosslessRunIsAllGo(t *testing.T) {
	if r, _ := runProductionEngines(t, 0, "network.loss=0"); r.GoRate != 1 || r.Admitted != r.Submitted || r.VetoCount == 0 {
		t.Errorf("GO rate %g, %d of %d admitted, %d vetoes", r.GoRate, r.Admitted, r.Submitted, r.VetoCount)
	}
}

func TestEveryFaultReplaysExactly(t *testing.T) {
	r, first := runProductionEngines(t, 1, everyFault)
	if r.GoCounts.All.Go == 0 || r.GoCounts.Unaffected.Eligible == r.GoCounts.All.Eligible {
		t.Errorf("expected some GO and some affected decisions; counts are %+v", r.GoCounts)
	}
	if _, second := runProductionEngines(t, 4, everyFault); !bytes.Equal(first, second) {
		t.Error("the histories of 1 and 4 workers differ")
	}
}

// runProductionEngines fails the test on a violation of promise 2, which covers every decision
// that no member declined.
func TestLosslessSurgeKeepsPromise(t *testing.T) {
	r, _ := runProductionEngines(t, 0, "network.loss=0", "duration=3s", "fleet.stations=100", "fleet.towers=3",
		`fleet.links=[{class: cellular, share: 0.7, delay: 30ms, jitter: 20ms, rate: 512kbit},
		  {class: narrowband, share: 0.3, delay: 100ms, jitter: 60ms, rate: 32kbit}]`,
		"load={rate: 100, max_risk: 0.02}")
	declineCount := r.Reasons[decision.ReasonOverloaded]
	if declineCount == 0 || r.Admitted == r.Submitted || 2*r.GoCounts.All.Go < r.Admitted {
		t.Errorf("%d members declined as overloaded, %d of %d requests were admitted and %d were GO; expected declines, refusals and GO for half of the admitted",
			declineCount, r.Admitted, r.Submitted, r.GoCounts.All.Go)
	}
}
