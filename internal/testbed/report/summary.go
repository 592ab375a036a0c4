package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"github.com/pelham-grid/gonogo/internal/server/api/display"
	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// maxPrintedPerRule limits the violations in the summary. The JSON report lists more.
const maxPrintedPerRule = 3

// row is one labelled line of the summary.
type row struct{ Label, Text string }

// WriteSummary prints the main figures, the warnings and the verdict.
func (r *Report) WriteSummary(out io.Writer) error {
	lines := []string{r.Scenario + ": " + r.describeRun(), ""}
	for _, row := range r.listRows() {
		lines = append(lines, fmt.Sprintf("  %-12s %s", row.Label, row.Text))
	}
	lines = append(lines, "")
	for _, warning := range r.Warnings {
		lines = append(lines, "WARNING: "+warning)
	}
	for _, violation := range r.selectViolations(maxPrintedPerRule) {
		lines = append(lines, "VIOLATION: "+violation.String())
	}
	for _, line := range append(lines, r.describeVerdict()) {
		// Names come from a file, and must not act as terminal escape sequences.
		if _, err := fmt.Fprintln(out, strings.Map(replaceControl, line)); err != nil {
			return err
		}
	}
	return nil
}

func replaceControl(character rune) rune {
	if unicode.IsControl(character) {
		return unicode.ReplacementChar
	}
	return character
}

func (r *Report) selectViolations(limitPerRule int) []check.Violation {
	var selected []check.Violation
	counts := map[check.Rule]int{}
	for _, violation := range r.ViolationList {
		if counts[violation.Rule]++; counts[violation.Rule] <= limitPerRule {
			selected = append(selected, violation)
		}
	}
	return selected
}

func (r *Report) describeRun() string {
	mode := "simulated"
	if r.Mode == history.ModeReal {
		mode = "real processes on " + formatPlural(r.Hosts, "host")
	}
	return fmt.Sprintf("%s, %s, %g s of load, seed %d", mode, formatPlural(r.Stations, "station"), r.DurationS, r.Seed)
}

func (r *Report) describeVerdict() string {
	switch {
	case r.Violations > 0:
		return fmt.Sprintf("FAIL: %s (%s).", formatPlural(r.Violations, "violation"), formatCounts(r.ViolationsByRule))
	case !r.HasBound:
		return "0 violations. This protocol states no bound, so its splits are not judged."
	case r.Prediction.IsTooHigh():
		return "0 violations, but promise 5 is not confirmed: admission rested on a predicted_go that was far too high."
	default:
		return "PASS: 0 violations of the five promises."
	}
}

func (r *Report) listRows() []row {
	var rows []row
	add := func(label, format string, args ...any) { rows = append(rows, row{label, fmt.Sprintf(format, args...)}) }
	counts := &r.GoCounts
	add("Decisions", "%s submitted: %s admitted, %s busy, %s infeasible, %s failed",
		formatCount(r.Submitted), formatCount(r.Admitted), formatCount(r.Busy), formatCount(r.Infeasible), formatCount(r.Failed))
	add("GO rate", "%s (%s of %s all-YES decisions)", formatTally(counts.All), formatCount(counts.All.Go), formatCount(counts.All.Eligible))
	add("", "admitted %s, unaffected %s, large groups %s, worst tower %s %s",
		formatTally(counts.Admitted), formatTally(counts.Unaffected), formatTally(counts.LargeGroups), r.WorstTower, formatTally(counts.WorstTower))
	if counts.Urgent.Eligible > 0 {
		add("", "urgent %s (%s of %s)", formatTally(counts.Urgent), formatCount(counts.Urgent.Go), formatCount(counts.Urgent.Eligible))
	}
	if r.GoRateCeiling != nil {
		add("", "ceiling %s, a loose upper bound", display.FormatPercent(*r.GoRateCeiling))
	}
	if r.WaitMeanS > 0 {
		add("Wait", "%.1f s mean, %.1f s p99, from submission to the last execute", r.WaitMeanS, r.WaitP99S)
	}
	if r.HasBound {
		add("Splits", "saved: %s against a budget of %.1f; among affected decisions %s against %.1f",
			formatCount(r.Splits), r.SplitBudget, formatCount(r.SplitsAffected), r.SplitBudgetAffected)
	} else {
		add("Splits", "saved: %s, with no bound", formatCount(r.Splits))
	}
	add("", "execution: %s, of which %s silent; mean exposure %.1f s", formatCount(r.ExecutionSplits), formatCount(r.SilentExecutionSplits), r.MeanExposureS)
	if r.MaxSplitBound > 0 {
		add("Plans", "bound %s median, %s at most; deadline %.1f s p50, %.1f s p99; predicted GO %s",
			formatBound(r.MedianSplitBound), formatBound(r.MaxSplitBound), r.DeadlineP50S, r.DeadlineP99S, display.FormatPercent(r.MeanPredictedGo))
	}
	add("Execution", "skew %.1f ms p99; %s confirmed to all members, after %.1f s p99; %s, %s", r.ExecuteSkewP99Ms,
		formatCount(r.Completed), r.CompletedP99S, formatPlural(r.SwitchFailures, "switch failure"), formatPlural(r.FalseAlarms, "false alarm"))
	if r.EarlyGo > 0 {
		add("Early GO", "%s, known to all members after %.1f s p50, %.1f s p99", formatPlural(r.EarlyGo, "decision"), r.EarlyGoP50S, r.EarlyGoP99S)
	}
	if r.VetoCount > 0 {
		add("NO votes", "%s, known to all members after %.0f ms p50, %.0f ms p99", formatPlural(r.VetoCount, "decision"), r.VetoP50Ms, r.VetoP99Ms)
	}
	if r.ShortVoteWindows > 0 {
		add("Vote time", "%s in which a controller had less than vote_time", formatPlural(r.ShortVoteWindows, "decision"))
	}
	if r.Busy > 0 {
		add("Busy", "answered in %.1f ms p99", r.BusyP99Ms)
	}
	add("Members", "%s", formatCounts(r.Outcomes))
	add("Network", "%.1f kB per decision; %.1f%% of datagrams dropped, at %.1f%% loss from station to station", r.WireBytesPerDecision/1000, 100*r.ObservedLoss, 100*r.InjectedLoss)
	if r.BackupByteShare > 0 {
		add("", "%.2f%% of the bytes used a backup link", 100*r.BackupByteShare)
	}
	addUsage := func(label string, usage *Usage) {
		if usage != nil {
			add(label, "%.2f kB/s sent, %.2f kB/s received, %.1f syncs/s (mean of %s)",
				usage.BytesSentPerSecond/1000, usage.BytesReceivedPerSecond/1000, usage.SyncsPerSecond, formatPlural(usage.Stations, "station"))
			if usage.CPUShare > 0 {
				add("", "in each second %.1f ms of CPU, %.1f ms waiting for a core, %.1f ms in syncs", 1000*usage.CPUShare, 1000*usage.RunQueueShare, 1000*usage.SyncShare)
			}
		}
	}
	addUsage("A member", r.MemberUsage)
	addUsage("A relay", r.RelayUsage)
	for _, c := range r.Centres {
		if !c.IsRead {
			continue
		}
		add("Centre "+c.Centre, "%s, %s with every member's outcome; of %s members' records %s are missing and %s differ",
			formatPlural(c.DecisionCount, "decision"), formatCount(c.CompleteCount), formatCount(c.RecordCount), formatCount(c.MissingCount), formatCount(c.WrongCount))
		if c.AlarmCount > 0 {
			add("", "raised %s of the members' %s, after %.2f s p50, %.2f s at most", formatCount(c.RaisedCount), formatPlural(c.AlarmCount, "alarm"), c.AlarmDelayP50S, c.MaxAlarmDelayS)
		}
	}
	if len(r.Drops) > 0 {
		add("Drops", "%s", formatCounts(r.Drops))
	}
	if len(r.Faults) > 0 {
		faultCounts := map[history.FaultKind]int{}
		for _, fault := range r.Faults {
			faultCounts[fault.Kind]++
		}
		add("Faults", "%s", formatCounts(faultCounts))
	}
	if m := r.Machine; m != nil {
		add("Machine", "%s kernel drops, %s late datagrams, CPU at most %.0f%%, largest node %.1f MB RSS, %.1f MB PSS",
			formatCount(m.KernelDrops), formatCount(m.LateDatagrams), 100*m.MaxCPU, float64(m.MaxNodeRSSBytes)/1e6, float64(m.MaxNodePSSBytes)/1e6)
	}
	return rows
}

type integer interface{ int | uint64 }

func formatCount[Count integer](count Count) string {
	return message.NewPrinter(language.English).Sprintf("%d", count)
}

func formatPlural(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return formatCount(count) + " " + noun
}

// formatCounts lists the largest count first.
func formatCounts[Key ~string, Count integer](counts map[Key]Count) string {
	var items []string
	for _, key := range slices.SortedFunc(maps.Keys(counts), func(a, b Key) int {
		return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b))
	}) {
		items = append(items, fmt.Sprintf("%s %s", formatCount(counts[key]), key))
	}
	return cmp.Or(strings.Join(items, ", "), "none")
}

func formatTally(tally Tally) string {
	if tally.Eligible == 0 {
		return "n/a"
	}
	return display.FormatPercent(tally.Rate())
}

func formatBound(bound float64) string {
	if bound == 0 {
		return "n/a"
	}
	return fmt.Sprintf("1/%.0f", 1/bound)
}
