package sim

import (
	"bytes"
	"cmp"
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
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
  {kind: clock_skew, at: 5s, for: 5s, count: 1}, {kind: drain, at: 2s, count: 1},
  {kind: controller_outage, at: 9s, count: 1}, {kind: controller_outage, at: 9s, count: 1, mode: hang}, {kind: switch_failure, at: 9s, count: 1}]`

// runProductionEngines is simulateScenario for a run that must have no violation.
func runProductionEngines(t *testing.T, workerCount int, overrides ...string) (*report.Report, []byte) {
	t.Helper()
	r, content := simulateScenario(t, workerCount, overrides...)
	for _, violation := range r.ViolationList {
		t.Error(violation)
	}
	return r, content
}

// simulateScenario returns the report and the history file of smallScenario.
func simulateScenario(t *testing.T, workerCount int, overrides ...string) (*report.Report, []byte) {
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
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return report.New(result), content
}

func checkRun(t *testing.T, config Config) *check.Result {
	t.Helper()
	var collector check.Collector
	config.Sink = collector.NewPart(t.Name())
	_, err := Run(t.Context(), config)
	require.NoError(t, err)
	result, err := collector.Check(check.Options{})
	require.NoError(t, err)
	return result
}

func TestLosslessRunIsAllGo(t *testing.T) {
	if r, _ := runProductionEngines(t, 0, "network.loss=0"); *r.GoRate != 1 || r.Admitted != r.Submitted || r.VetoCount == 0 {
		t.Errorf("GO rate %g, %d of %d admitted, %d vetoes", *r.GoRate, r.Admitted, r.Submitted, r.VetoCount)
	}
}

func TestEveryFaultReplaysExactly(t *testing.T) {
	r, first := runProductionEngines(t, 1, everyFault)
	if r.GoCounts.All.Go == 0 || r.GoCounts.Unaffected.Eligible == r.GoCounts.All.Eligible {
		t.Errorf("expected some GO and some affected decisions; counts are %+v", r.GoCounts)
	}
	if *r.GoRate > *r.GoRateCeiling || *r.GoRateCeiling == 1 {
		t.Errorf("the GO rate is %g and its ceiling %g, expected both in order and below 1", *r.GoRate, *r.GoRateCeiling)
	}
	if _, second := runProductionEngines(t, 4, everyFault); !bytes.Equal(first, second) {
		t.Error("the histories of 1 and 4 workers differ")
	}
}

// Without loss, the checker excuses no admitted all-YES decision that is not GO.
func TestLosslessSurgeRefusesSomeAndCompletesTheRest(t *testing.T) {
	testutil.SkipIfShort(t)
	r, _ := runProductionEngines(t, 0, "network.loss=0", "duration=3s", "fleet.stations=100", "fleet.towers=3",
		`fleet.links=[{class: cellular, share: 0.7, delay: 30ms, jitter: 20ms, rate: 512kbit},
		  {class: narrowband, share: 0.3, delay: 100ms, jitter: 60ms, rate: 32kbit}]`,
		"load={rate: 100, max_risk: 0.02}")
	if r.Admitted == 0 || r.Admitted == r.Submitted {
		t.Errorf("%d of %d requests were admitted, expected some and not all", r.Admitted, r.Submitted)
	}
	require.Zero(t, r.Admitted-r.GoCounts.Admitted.Go, "admitted decisions without GO")
}

func TestUsageCoversOnlyTheLoad(t *testing.T) {
	testutil.SkipIfShort(t)
	// The levels of these decisions start long after the load has ended.
	short, _ := runProductionEngines(t, 0, "duration=3s", "load.deadline=2m", "load.execution=fixed", "load.rounds=10")
	long, _ := runProductionEngines(t, 0, "duration=3s", "load.deadline=2m", "load.execution=fixed", "load.rounds=100")
	if short.SyncsPerStationSecond == 0 {
		t.Error("no sync was counted")
	}
	require.InDelta(t, short.SyncsPerStationSecond, long.SyncsPerStationSecond, short.SyncsPerStationSecond/5, "syncs with ten times the rounds")
}

func TestSyncTimeSlowsTheDisk(t *testing.T) {
	testutil.SkipIfShort(t)
	measureOpenTime := func(syncTime string) (latency time.Duration) {
		world := expandScenario(t, smallScenario, "duration=0s", "fleet.links=[{sync_time: "+syncTime+"}]")
		world.AddDecision(0, 0, []int{0, 1}, scenario.Terms{Rounds: 10})
		_, err := Run(t.Context(), Config{World: world, Hooks: Hooks{OnEntry: func(_ time.Duration, entry *history.Entry) {
			if entry.Kind == history.KindOpened && entry.Error == "" {
				latency = entry.Time
			}
		}}})
		require.NoError(t, err)
		return latency
	}
	if fast, slow := measureOpenTime("1ms"), measureOpenTime("3s"); fast <= 0 || fast > time.Second || slow < 1800*time.Millisecond {
		t.Errorf("the opening call took %v with a sync of 1ms, and %v with a sync of 3s", fast, slow)
	}
}

func TestCancellationStopsEarliestExecutionOnlyWithinCancelTime(t *testing.T) {
	testutil.SkipIfShort(t)
	r, _ := runProductionEngines(t, 0, "network.loss=0", "load={rate: 5, group_size: {max: 8}, cancel: 1, execution: earliest, cancel_time: 6s, rounds: 20, deadline: 12s}")
	if tooLate := r.GoCounts.All; r.Admitted != r.Submitted || tooLate.Eligible == 0 || tooLate.Eligible == r.Submitted || tooLate.Go != tooLate.Eligible {
		t.Errorf("of %d decisions, %d were admitted, and %+v were cancelled too late; expected some and not all, each of them GO", r.Submitted, r.Admitted, tooLate)
	}
}

func TestControllerFaults(t *testing.T) {
	const deadline = 10 * time.Second
	type counts struct{ executionSplits, switchFailures, completed, goCount int }
	for name, test := range map[string]struct {
		fault    scenario.FaultSpec
		expected counts
	}{
		"hang across the window":       {scenario.FaultSpec{Mode: history.OutageHang, At: deadline - 1, For: 5 * time.Second}, counts{executionSplits: 1}},
		"hang into the window":         {scenario.FaultSpec{Mode: history.OutageHang, At: deadline - 1, For: time.Second}, counts{completed: 1, goCount: 1}},
		"hang after the vote":          {scenario.FaultSpec{Mode: history.OutageHang, At: 400 * time.Millisecond, For: time.Hour}, counts{}},
		"lasting hang, detected late":  {scenario.FaultSpec{Mode: history.OutageHang, At: deadline - 3*time.Second, For: time.Hour}, counts{executionSplits: 1}},
		"disconnect after the vote":    {scenario.FaultSpec{Mode: history.OutageDisconnect, At: 400 * time.Millisecond, For: time.Hour}, counts{}},
		"disconnect across the window": {scenario.FaultSpec{Mode: history.OutageDisconnect, At: deadline - 1, For: time.Hour}, counts{executionSplits: 1}},
		"disconnect into the window":   {scenario.FaultSpec{Mode: history.OutageDisconnect, At: deadline - 1, For: time.Second}, counts{completed: 1, goCount: 1}},
		"switch failure":               {scenario.FaultSpec{Kind: scenario.FaultSwitchFailure, For: time.Hour}, counts{switchFailures: 1, goCount: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			world := expandScenario(t, "{duration: 0s, fleet: {stations: 4, towers: 1, links: [{delay: 10ms}]}, network: {loss: 0}}")
			world.AddDecision(0, 0, []int{0, 1, 2}, scenario.Terms{Rounds: 20, Deadline: deadline, CancelTime: new(4 * time.Second)})
			test.fault.Kind = cmp.Or(test.fault.Kind, scenario.FaultControllerOutage)
			world.Faults = []scenario.Fault{{FaultSpec: test.fault, Stations: []int{2}}}
			result := checkRun(t, Config{World: world})
			require.Nil(t, result.Violations, "violations")
			r := report.New(result)
			require.Equal(t, test.expected, counts{r.ExecutionSplits, r.SwitchFailures, r.Completed, r.GoCounts.All.Go}, "counts")
		})
	}
}

func TestCancellationStopsOnlyDecisionsBeforeTheirLevels(t *testing.T) {
	testutil.SkipIfShort(t)
	r, _ := runProductionEngines(t, 0, "network.loss=0", "load={rate: 5, group_size: {max: 8}, cancel: 1, execution: fixed, rounds: 20, deadline: 12s}")
	if tooLate := r.GoCounts.All; tooLate.Eligible == 0 || tooLate.Eligible == r.Submitted || tooLate.Go != tooLate.Eligible {
		t.Errorf("of %d decisions, %d were cancelled too late and %d were GO; expected some and not all, each of them GO", r.Submitted, tooLate.Eligible, tooLate.Go)
	}
}
