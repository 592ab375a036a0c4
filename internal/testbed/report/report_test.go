package report_test

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/history/historytest"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
)

func computeReport(t *testing.T, header *history.Header, entries ...history.Entry) *report.Report {
	t.Helper()
	var collector check.Collector
	historytest.AppendPart(collector.NewPart("test"), header, entries, time.Minute)
	result, err := collector.Check(check.Options{Tolerance: check.DefaultTolerance})
	if err != nil {
		t.Fatal(err)
	}
	return report.New(result)
}

func renderAll(t *testing.T, r *report.Report) (keys map[string]any, summary, page string) {
	t.Helper()
	var encoded, text, html bytes.Buffer
	for _, err := range []error{r.WriteJSON(&encoded), json.Unmarshal(encoded.Bytes(), &keys), r.WriteSummary(&text), r.WriteHTML(&html)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	return keys, text.String(), html.String()
}

func TestKeysHaveTheirMeanings(t *testing.T) {
	requestCount := 0
	newDecision := func(members ...int) historytest.Decision {
		requestCount++
		return historytest.Decision{Request: requestCount, At: time.Duration(requestCount) * time.Second, Members: members}
	}
	var largeGroup []int
	for station := range report.LargeGroupSize {
		largeGroup = append(largeGroup, station)
	}
	skewed, _ := newDecision(0, 1).NewRunInParts(2)
	skewed[len(skewed)-1].Time += 30 * time.Millisecond
	vetoed := newDecision(0, 1).NewRun(0)
	for i := range vetoed {
		if entry := &vetoed[i]; entry.Vote != "" {
			entry.Vote = protocol.VoteNo
		} else if entry.Event == decision.EventDecided {
			entry.Time = vetoed[0].Time + 610*time.Millisecond
		}
	}
	refusedDissent := newDecision(0, 1).NewRefused(decision.CodeBusy, 0)
	refusedDissent[0].Open.Dissent = true
	header := historytest.NewHeader(80)
	header.Mode = history.ModeReal

	// Stations 40 and up are on tower t01, which is dark.
	r := computeReport(t, header, slices.Concat(skewed, vetoed, refusedDissent,
		newDecision(largeGroup...).NewRun(len(largeGroup)),
		newDecision(largeGroup...).NewRun(0),
		newDecision(0, 1).NewRun(1),
		newDecision(40, 1).NewRun(1),
		newDecision(40, 1).NewRun(2),
		newDecision(0, 1).NewRun(2),
		newDecision(0, 1).NewRun(2),
		newDecision(0, 1).NewRefused(decision.CodeBusy, 4*time.Millisecond),
		newDecision(40, 1).NewRefused(decision.CodeInfeasible, 0),
		newDecision(40, 1).NewRefused(history.CodeTransport, 0),
		[]history.Entry{
			{Kind: history.KindFault, Fault: &history.Fault{Kind: history.FaultTowerOutage, End: time.Minute, Towers: []string{"t01"}}},
			{Kind: history.KindTraffic, Time: time.Second, Traffic: &history.Traffic{Datagrams: 100, Bytes: 4000, Drops: map[string]uint64{"loss": 10}}},
			{Kind: history.KindTraffic, Time: 2 * time.Second, Traffic: &history.Traffic{Datagrams: 100, Bytes: 5000, Drops: map[string]uint64{"loss": 20, "queue": 20}}},
		})...)

	keys, _, _ := renderAll(t, r)
	for key, expected := range map[string]float64{
		"submitted": 13, "admitted": 9, "busy": 2, "infeasible": 1, "failed": 1, "violations": 0,
		"go_rate": 5.0 / 11, "go_rate_admitted": 5.0 / 8, "go_rate_unaffected": 4.0 / 7, "go_rate_large_groups": 0.5, "go_rate_worst_tower": 0.25,
		"splits": 2, "split_budget": 0.18, "splits_affected": 1, "split_budget_affected": 0.04, "splits_undetermined": 0,
		"execution_splits": 2, "execute_skew_p99_ms": 30, "max_split_bound": 0.02, "median_split_bound": 0.02,
		"deadline_p50_s": 20, "deadline_p99_s": 20, "busy_p99_ms": 4, "wire_bytes_per_decision": 1000, "observed_loss": 0.25,
		"mean_predicted_go": 0.99, "veto_p99_ms": 500, "early_go": 5, "early_go_p50_s": 10,
		"silent_execution_splits": 0, "false_alarms": 0, "completed": 4, "completed_p99_s": 1, "mean_exposure_s": 52.0 / 7,
		"wait_mean_s": 20.006, "wait_p99_s": 20.03, "queue_loss": 0.1,
	} {
		if actual, ok := keys[key].(float64); !ok || math.Abs(actual-expected) > 1e-9 {
			t.Errorf("%s is %v, expected %v", key, keys[key], expected)
		}
	}
	if second := r.Series[1]; second.Submitted != 1 || second.Go != 1 || second.Loss != 0.4 {
		t.Errorf("second 1 is %+v, expected one GO and a loss of 0.4", second)
	}
	if len(r.Calibration) != 1 || r.Calibration[0].From != 0.99 || r.Calibration[0].Observed != 5.0/8 {
		t.Errorf("calibration is %+v, expected one row from 0.99 with 5/8 observed", r.Calibration)
	}
}

func TestGoRatesByPhaseAndPriority(t *testing.T) {
	entries := []history.Entry{{Kind: history.KindFault, Time: 10 * time.Second, Fault: &history.Fault{Kind: history.FaultLoss, End: 20 * time.Second, Loss: 0.6}}}
	newDecision := func(second int) historytest.Decision {
		return historytest.Decision{Request: second, At: time.Duration(second) * time.Second, Members: []int{0, 1}}
	}
	for second, goCount := range map[int]int{14: 0, 15: 2, 19: 0, 20: 0, 34: 0, 35: 2} {
		run := newDecision(second).NewRun(goCount)
		if goCount > 0 {
			run[0].Open.Priority = decision.PriorityUrgent
		}
		entries = append(entries, run...)
	}
	for _, second := range []int{16, 36, 37} {
		entries = append(entries, newDecision(second).NewRefused(decision.CodeBusy, 0)...)
	}
	r := computeReport(t, historytest.NewHeader(2), entries...)
	require.Equal(t, []float64{0.5, 1.0 / 3, 1}, []float64{*r.GoRateDegraded, *r.GoRateRecovered, *r.GoRateUrgent}, "degraded, recovered and urgent GO rate")
}

func TestWrongPredictionIsNoPass(t *testing.T) {
	var entries []history.Entry
	for request := range 10 {
		entries = append(entries, historytest.Decision{Request: 1 + request, Members: []int{0, 1}}.NewRun(0)...)
	}
	_, summary, _ := renderAll(t, computeReport(t, historytest.NewHeader(2), entries...))
	if !strings.Contains(summary, "WARNING: predicted_go is far off") || strings.Contains(summary, "PASS") {
		t.Errorf("expected a warning about predicted_go, and no PASS:\n%s", summary)
	}
}

func TestWarnings(t *testing.T) {
	run, _ := historytest.Decision{Request: 1, Members: []int{0, 1}}.NewRunInParts(2)
	newHealth := func(health history.Health) []history.Entry {
		return append(slices.Clone(run), history.Entry{Kind: history.KindHealth, Health: &health},
			history.Entry{Kind: history.KindTraffic, Traffic: &history.Traffic{Datagrams: 10_000}})
	}
	kill := history.Entry{Kind: history.KindFault, Time: time.Second, Fault: &history.Fault{Kind: history.FaultKill, End: time.Hour, Stations: []int{1}}}
	for expected, entries := range map[string][]history.Entry{
		"":                            newHealth(history.Health{LateDatagrams: 10}),
		"dropped 3 datagrams":         newHealth(history.Health{KernelDrops: 3}),
		"delayed 11":                  newHealth(history.Health{LateDatagrams: 11}),
		"neither as GO nor as splits": append(slices.Clone(run[:len(run)-2]), kill),
		"No decision was admitted":    nil,
	} {
		header := historytest.NewHeader(2)
		header.Mode = history.ModeReal
		_, summary, _ := renderAll(t, computeReport(t, header, entries...))
		if !strings.Contains(summary, expected) || strings.Contains(summary, "WARNING") != (expected != "") {
			t.Errorf("the summary does not match the warning %q:\n%s", expected, summary)
		}
	}
}

func TestNamesStayText(t *testing.T) {
	const markup = "\"><script>\x1b[2J"
	header := historytest.NewHeader(2)
	header.Name, header.Stations[1].Name, header.Stations[1].Tower = markup, markup, markup
	run, _ := historytest.Decision{Request: 1, Members: []int{0, 1}}.NewRunInParts(2)
	run[len(run)-1].View.SplitBound = 1
	_, summary, page := renderAll(t, computeReport(t, header, run...))
	if strings.Contains(page, "<script") || strings.Contains(summary, "\x1b") {
		t.Error("a name was not escaped")
	}
	for _, output := range []string{summary, page} {
		if !strings.Contains(output, "FAIL: 1 violation") || !strings.Contains(output, "promise 3") {
			t.Errorf("the output does not show the violation:\n%s", output)
		}
	}
	for _, defect := range []string{"NaN", "Inf", "ZgotmplZ", "http:", "https:"} {
		if strings.Contains(page, defect) {
			t.Errorf("the page contains %q", defect)
		}
	}
}

func TestUsageIsSeparateForMembersAndRelays(t *testing.T) {
	// Station 3 is a wired relay, and station 4 has no record.
	header := historytest.NewHeader(5)
	header.Stations[3].Tower = ""
	newUsage := func(station int, usage history.Usage) history.Entry {
		return history.Entry{Kind: history.KindUsage, Station: station, Usage: &usage}
	}
	r := computeReport(t, header, newUsage(0, history.Usage{BytesSent: 600, Syncs: 60, CPUTime: 3 * time.Second, RunQueueTime: 6 * time.Second, SyncTime: 12 * time.Second}), newUsage(1, history.Usage{BytesReceived: 240, Syncs: 120}),
		newUsage(2, history.Usage{Syncs: 360, IsRelay: true}), newUsage(2, history.Usage{BytesSent: 6000}), newUsage(3, history.Usage{BytesSent: 6000, IsRelay: true}))
	require.Equal(t, report.Usage{Stations: 2, BytesSentPerSecond: 5, BytesReceivedPerSecond: 2, SyncsPerSecond: 1.5, CPUShare: 0.025, RunQueueShare: 0.05, SyncShare: 0.1}, *r.MemberUsage, "member usage")
	require.Equal(t, report.Usage{Stations: 2, BytesSentPerSecond: 100, SyncsPerSecond: 3}, *r.RelayUsage, "relay usage")
	require.EqualValues(t, 3, r.SyncsPerStationSecond, "syncs per station and second")
}

func TestMilestonesArePercentilesOverMembersAndDecisions(t *testing.T) {
	members := []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}
	var entries []history.Entry
	for request := 1; request <= 3; request++ {
		for _, entry := range (historytest.Decision{Request: request, Members: members}).NewRun(len(members)) {
			if entry.Event == decision.EventDecided {
				entry.Time += time.Duration(request*entry.Station) * 100 * time.Millisecond
			}
			if entry.Event != decision.EventCompleted || request > 1 || entry.Station > 0 {
				entries = append(entries, entry)
			}
		}
	}
	r := computeReport(t, historytest.NewHeader(len(members)), entries...)
	require.Equal(t, report.Milestone{
		Name: check.MilestoneDecided, Decisions: 3,
		Half: report.Percentiles{P50S: 10.8, P99S: 11.2}, P90: report.Percentiles{P50S: 11.6, P99S: 12.4}, All: report.Percentiles{P50S: 11.8, P99S: 12.7},
	}, r.Milestones[2])
	require.Equal(t, 3, r.Milestones[1].Decisions, "decisions in which every member voted")
	require.Equal(t, 2, r.Milestones[4].Decisions, "decisions that every member saw completed")
}

func TestDecisionsOfAFailedHostCountAgainstTheGoRate(t *testing.T) {
	header := historytest.NewHeader(2)
	header.RequestCount, header.AllYesCount = 5, 4
	r := computeReport(t, header, historytest.Decision{Request: 1, Members: []int{0, 1}}.NewRun(2)...)
	require.Equal(t, []int{5, 4, 4}, []int{r.Submitted, r.Failed, r.NeverSubmitted}, "submitted, failed and never submitted")
	require.Equal(t, []float64{0.25, 1}, []float64{*r.GoRate, *r.GoRateUnaffected}, "overall and unaffected GO rate")
}

func TestGoRateOfNoDecisionIsNull(t *testing.T) {
	header := historytest.NewHeader(2)
	header.RequestCount, header.AllYesCount = 1, 1
	decoded, _, _ := renderAll(t, computeReport(t, header))
	for key, expected := range map[string]any{
		"go_rate": 0.0, "go_rate_admitted": nil, "go_rate_unaffected": nil, "go_rate_large_groups": nil, "go_rate_worst_tower": nil,
	} {
		actual, found := decoded[key]
		require.Equal(t, []any{expected, true}, []any{actual, found}, key+" and its presence")
	}
}

func TestFaultsCountTheDecisionsThatTheyTouch(t *testing.T) {
	newFault := func(start time.Duration, fault history.Fault) history.Entry {
		fault.End = start + time.Second
		return history.Entry{Kind: history.KindFault, Time: start, Fault: &fault}
	}
	r := computeReport(t, historytest.NewHeader(80), slices.Concat(
		historytest.Decision{Request: 1, Members: []int{0, 1}}.NewRun(2),
		historytest.Decision{Request: 2, Members: []int{0, 40, 41}}.NewRun(1),
		[]history.Entry{
			newFault(1, history.Fault{Kind: history.FaultTowerOutage, Towers: []string{"t01"}}),
			newFault(2, history.Fault{Kind: history.FaultPartition, Stations: []int{0, 1}}),
			newFault(3, history.Fault{Kind: history.FaultLinkCut, Stations: []int{0, 1}}),
			newFault(4, history.Fault{Kind: history.FaultLoss}),
			newFault(30*time.Second, history.Fault{Kind: history.FaultLoss}),
		})...)
	var actual [][3]int
	for _, fault := range r.Faults {
		actual = append(actual, [3]int{fault.Eligible, fault.Go, fault.ExecutionSplits})
	}
	require.Equal(t, [][3]int{{1, 0, 1}, {1, 0, 1}, {1, 1, 0}, {2, 1, 1}, {}}, actual, "eligible, GO and execution splits")
}

func TestProtocolWithoutABoundShowsNone(t *testing.T) {
	header := historytest.NewHeader(2)
	header.Protocol = history.ProtocolTwoPhase
	r := computeReport(t, header, historytest.Decision{Request: 1, Members: []int{0, 1}}.NewRun(1)...)
	require.Equal(t, []float64{1, 0, 0}, []float64{float64(r.Splits), r.SplitBudget, r.MaxSplitBound}, "splits, budget and bound")
	if _, summary, _ := renderAll(t, r); strings.Contains(summary, "1/50") || strings.Contains(summary, "promises") {
		t.Errorf("the summary claims a bound:\n%s", summary)
	}
}
