package report_test

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/audit"
	"github.com/pelham-grid/gonogo/internal/testbed/browsertest"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/history/historytest"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
)

// newFullReport returns the report of a storm with a tower outage, with every optional section added.
func newFullReport(t *testing.T) *report.Report {
	t.Helper()
	var collector check.Collector
	historytest.AppendStorm(collector.NewPart("test"), 2000, 3000)
	result, err := collector.Check(check.Options{Tolerance: check.DefaultTolerance})
	require.NoError(t, err)
	r := report.New(result)
	r.Splits, r.ExecutionSplits, r.SilentExecutionSplits = 3, 1234, 5
	r.NeverSubmitted, r.Completed, r.CompletedP99S, r.ShortVoteWindows, r.VetoCount, r.VetoP99Ms = 7, 8, 0.94, 10, 11, 123.4
	r.GoRateCeiling, r.SyncsPerStationSecond = new(0.9987), 4.56
	r.MemberUsage = &report.Usage{Stations: 1950, BytesSentPerSecond: 1500, BytesReceivedPerSecond: 2500, SyncsPerSecond: 3.5}
	r.RelayUsage = &report.Usage{Stations: 50, BytesSentPerSecond: 71_500, BytesReceivedPerSecond: 82_500, SyncsPerSecond: 9.5}
	r.Machine = &report.Machine{KernelDrops: 12, LateDatagrams: 13, MaxCPU: 0.78, MaxNodeRSSBytes: 32e6, MaxNodePSSBytes: 9e6}
	r.Centres = []audit.Result{{Centre: "c00", IsRead: true, DecisionCount: 2990, RecordCount: 60_000, MissingCount: 17, AlarmCount: 6, RaisedCount: 5, MaxAlarmDelayS: 1.5}, {Centre: "c01"}}
	// One tower for each colour, at both ends of its range.
	for index, goCount := range []int{990, 989, 950, 949, 800, 799, 780, 500, 499} {
		tally := report.Tally{Go: goCount, Eligible: 1000}
		r.Towers[10+index].Tally, r.Towers[10+index].GoRate = tally, tally.Rate()
	}
	r.WorstTower, r.GoRateWorstTower = r.Towers[18].Name, &r.Towers[18].GoRate
	r.Faults = append(r.Faults, report.Fault{Kind: history.FaultLinkCut, StartS: 60, EndS: 120, Tally: r.GoCounts.All, Splits: 3})
	for index := range 14 {
		r.Faults = append(r.Faults, report.Fault{
			Kind: history.FaultKill, StartS: float64(90 + 3*index), EndS: float64(91 + 3*index), Disk: history.DiskEmpty,
			StationNames: strings.Split(strings.Repeat("Mill Lane S/S,", index)+strings.Repeat("W", 128), ","),
			Tally:        report.Tally{Go: 20, Eligible: 20 + index}, ExecutionSplits: index % 2,
		})
	}
	return r
}

// openReport loads r's page with all its lists expanded, and also returns the decoded JSON report.
func openReport(t *testing.T, r *report.Report, viewport browsertest.Viewport) (*browsertest.Page, map[string]any) {
	t.Helper()
	keys, _, html := renderAll(t, r)
	path := filepath.Join(t.TempDir(), "report.html")
	require.NoError(t, os.WriteFile(path, []byte(html), 0o600))
	page := browsertest.Open(t, "file://"+path, viewport)
	page.SaveScreenshot()
	browsertest.Evaluate[bool](page, `[...document.querySelectorAll("details")].every(e => e.open = true)`)
	return page, keys
}

func getText(page *browsertest.Page, selector string) string {
	return browsertest.Evaluate[string](page, fmt.Sprintf("document.querySelector(%q).innerText", selector))
}

func findJSONValue(node any, dottedPath string) any {
	for key := range strings.SplitSeq(dottedPath, ".") {
		if index, err := strconv.Atoi(key); err == nil {
			node = node.([]any)[index]
		} else {
			node = node.(map[string]any)[key]
		}
	}
	return node
}

var figurePattern = regexp.MustCompile(`^(1/)?([\d,.]+) ?(%|s|ms|kB|MB|)$`)

// requireFigure requires text to show value, to its precision and in a unit that suits key.
func requireFigure(t *testing.T, key, text string, value float64) {
	t.Helper()
	parts := figurePattern.FindStringSubmatch(text)
	if parts == nil {
		t.Fatalf("%s is shown as %q, which is not a number", key, text)
	}
	shown, err := strconv.ParseFloat(strings.ReplaceAll(parts[2], ",", ""), 64)
	require.NoError(t, err)
	unit := map[string]struct {
		scale, tolerance float64
		keyPattern       string
	}{
		"": {1, 0.05, ""}, "%": {0.01, 0.01, ""}, "s": {1, 0.05, "_s$"}, "ms": {1, 0.05, "_ms$"}, "kB": {1e3, 0.05, "bytes"}, "MB": {1e6, 0.05, "bytes"},
	}[parts[3]]
	if parts[1] != "" {
		shown, unit.tolerance = 1/shown, 1e-6
	}
	if math.Abs(shown-value/unit.scale) > unit.tolerance+1e-9 || !regexp.MustCompile(unit.keyPattern).MatchString(key) {
		t.Errorf("%s is shown as %q, but is %v in the JSON report", key, text, value)
	}
}

func TestPageFiguresEqualJSON(t *testing.T) {
	testutil.SkipIfShort(t)
	r := newFullReport(t)
	page, keys := openReport(t, r, browsertest.Desktop)
	figures := browsertest.Evaluate[[][2]string](page, `[...document.querySelectorAll("data")].map(e => [e.dataset.key, e.innerText])`)
	if minCount := 3*len(r.Towers) + 5*len(r.Faults); len(figures) < minCount {
		t.Fatalf("the page has %d figures, expected at least %d", len(figures), minCount)
	}
	for _, figure := range figures {
		requireFigure(t, figure[0], figure[1], findJSONValue(keys, figure[0]).(float64))
	}
	for selector, key := range map[string]string{
		"#go-rate strong": "go_rate", "#saved-splits strong": "splits", "#execution-splits strong": "execution_splits",
		"#execution-splits p data": "silent_execution_splits", "#bound strong": "median_split_bound",
		"#wait strong": "wait_mean_s", "#wait p data:last-child": "mean_exposure_s",
		"#towers p data": "go_rate_worst_tower", "#towers td:last-child": "go_rate_worst_tower",
	} {
		requireFigure(t, key, getText(page, selector), keys[key].(float64))
	}
	for _, selector := range []string{"#towers p b", "#towers .worst", "#towers td"} {
		require.Equal(t, r.WorstTower, getText(page, selector), selector)
	}
	require.Equal(t, "link_cut", getText(page, "#faults > details > .fault:last-child b"), "the last fault")
	outage := r.Faults[0]
	for _, expected := range []string{
		fmt.Sprintf("tower_outage from 50.0 s to 80.0 s\nTowers: t01\n%d of %d all-YES decisions not GO", outage.Eligible-outage.Go, outage.Eligible),
		"kill from 93.0 s to 94.0 s (disk: empty)\nStations: Mill Lane S/S · WWW",
	} {
		if text := getText(page, "#faults"); outage.Go == outage.Eligible || !strings.Contains(text, expected) {
			t.Errorf("the faults lack %q:\n%s", expected, text)
		}
	}
}

func TestPageExplainsFaultsPromisesAndReasons(t *testing.T) {
	testutil.SkipIfShort(t)
	// The initiator's equipment fails, and the members still claim completion, which breaks promise 4.
	entries, confirmations := historytest.Decision{Request: 1, Members: []int{0, 1}}.NewRunInParts(2)
	confirmations[0].Result = decision.ResultFailed
	for _, fault := range []history.Fault{
		{Kind: history.FaultSwitchFailure, Stations: []int{0}}, {Kind: history.FaultLoss}, {Kind: history.FaultLinkCut, Share: 0.07, OneWay: true},
		{Kind: history.FaultDelay, Delay: 300 * time.Millisecond, Towers: []string{"t00"}}, {Kind: history.FaultTowerRate, Rate: 500_000, Towers: []string{"t00"}},
	} {
		fault.End = time.Minute
		entries = append(entries, history.Entry{Kind: history.KindFault, Fault: &fault})
	}
	r := computeReport(t, historytest.NewHeader(2), append(entries, confirmations...)...)
	r.Centres = []audit.Result{{Centre: "c00", IsRead: true, MissingCount: 17}}
	field, _ := reflect.TypeFor[client.Decision]().FieldByName("Reason")
	for reason := range strings.SplitSeq(field.Tag.Get("enum"), ",") {
		r.Reasons[decision.Reason(reason)]++
	}
	page, _ := openReport(t, r, browsertest.Desktop)
	text := getText(page, "body")
	for _, expected := range []string{
		"(loss: 0%)", "(share: 7%, one way)", "(delay: +300 ms)", "(rate: 500kbit/s)", "Switch failures: 1.",
		"no member executes.\n0 violations", "get an alarm.\n2 violations", "Records missing\n17", "decides GO.\nnot tested",
	} {
		if !strings.Contains(text, expected) {
			t.Errorf("the page lacks %q:\n%s", expected, text)
		}
	}
	require.Zero(t, browsertest.Evaluate[string](page,
		`[...document.querySelectorAll("#outcomes dd.note:empty")].map(e => e.parentNode.innerText).join()`), "the outcomes and reasons with no explanation")
}

func TestMapColoursAgreeWithLegendAndJSON(t *testing.T) {
	testutil.SkipIfShort(t)
	r := newFullReport(t)
	page, _ := openReport(t, r, browsertest.Desktop)
	labels := browsertest.Evaluate[map[string]string](page, `Object.fromEntries([...document.querySelectorAll("[data-tower]")].map(area => [
		area.dataset.tower,
		[...document.querySelectorAll("#towers .legend i")].find(e => getComputedStyle(e).backgroundColor === getComputedStyle(area).fill).parentNode.innerText]))`)
	rangePattern := regexp.MustCompile(`^(?:(\d+)% to )?(under )?(\d+)%$`)
	for _, tower := range r.Towers {
		parts := rangePattern.FindStringSubmatch(labels[tower.Name])
		if parts == nil {
			t.Fatalf("tower %s has the legend entry %q, which is not a range", tower.Name, labels[tower.Name])
		}
		low, _ := strconv.Atoi(parts[1]) // It is 0 if absent.
		high, _ := strconv.Atoi(parts[3])
		if 100*tower.Go < low*tower.Eligible || parts[2] != "" && 100*tower.Go >= high*tower.Eligible {
			t.Errorf("tower %s has a GO rate of %v and the legend entry %q", tower.Name, tower.GoRate, labels[tower.Name])
		}
	}
}

func TestPageIsReadableAtEachWidth(t *testing.T) {
	testutil.SkipIfShort(t)
	r := newFullReport(t)
	for _, viewport := range []browsertest.Viewport{browsertest.Desktop, browsertest.Phone} {
		t.Run(viewport.Name, func(t *testing.T) {
			page, _ := openReport(t, r, viewport)
			page.RequireNoOverflow()
			for description, expression := range map[string]string{
				"elements that need a hover": `[...document.querySelectorAll("body title, body [title]")]`,
				"text that is small or scales with a picture": `[...document.querySelectorAll("body *")]
					.filter(e => parseFloat(getComputedStyle(e).fontSize) < 12 || e instanceof SVGTextElement)`,
				"labels and figures outside their card": `[...document.querySelectorAll(".tick, .map span, data")].filter(e => {
					const box = e.getBoundingClientRect(), card = e.closest(".card").getBoundingClientRect();
					return box.width === 0 || box.left < card.left || box.right > card.right })`,
				"time labels that overlap": `[...document.querySelectorAll(".tick.x + .tick.x")]
					.filter(e => e.getBoundingClientRect().left < e.previousElementSibling.getBoundingClientRect().right)`,
				"charts that lack labels": `[...document.querySelectorAll(".plot")].filter(e => !e.querySelector(".x + .x") || !e.querySelector(".y + .y"))`,
			} {
				require.Zero(t, browsertest.Evaluate[string](page, expression+`.map(e => e.outerHTML).join("\n")`), "the list of "+description)
			}
			describeTile := func(id string) string {
				return browsertest.Evaluate[string](page, fmt.Sprintf(
					`(e => [e.className, e.offsetWidth, getComputedStyle(e.querySelector("strong")).font].join())(document.getElementById(%q))`, id))
			}
			require.Equal(t, describeTile("saved-splits"), describeTile("execution-splits"), "the style of the execution splits")
		})
	}
}

func TestPageShowsNoBoundForTwoPhaseCommit(t *testing.T) {
	testutil.SkipIfShort(t)
	header := historytest.NewHeader(2)
	header.Protocol = history.ProtocolTwoPhase
	page, _ := openReport(t, computeReport(t, header, historytest.Decision{Request: 1, Members: []int{0, 1}}.NewRun(1)...), browsertest.Phone)
	require.Equal(t, "None", getText(page, "#bound strong"), "bound")
	require.Equal(t, "1", getText(page, "#saved-splits strong"), "saved splits")
	require.Zero(t, regexp.MustCompile(`(?i)budget|1/\d|predict|promises`).FindString(getText(page, "body")), "the claim of a bound")
}
