//go:build !station

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/pelham-grid/gonogo/internal/testbed/report"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sweep"
)

const maxSeedCount = 1_000_000

// seedRange is the value of --seeds. It includes both ends.
type seedRange struct{ first, last uint64 }

func (r *seedRange) Type() string { return "A-B" }

func (r *seedRange) String() string {
	if *r == (seedRange{}) {
		return ""
	}
	return fmt.Sprintf("%d-%d", r.first, r.last)
}

func (r *seedRange) Set(text string) error {
	firstText, lastText, _ := strings.Cut(text, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 64)
	last, lastErr := strconv.ParseUint(lastText, 10, 64)
	if errors.Join(firstErr, lastErr) != nil || first > last || last-first >= maxSeedCount {
		return fmt.Errorf("expected A-B, such as 1-200, with A <= B and at most %d seeds", maxSeedCount)
	}
	*r = seedRange{first, last}
	return nil
}

const sweepHeading = "  seed  submitted    busy  GO rate  unaffected  splits    budget  execution splits  violations  admitted GO"

func printSweepLine(out io.Writer, label string, t *sweep.Totals, remark string) {
	fmt.Fprintf(out, "%6s %10d %7d %7.2f%% %10.2f%% %7d %9.1f %17d %11d %11.2f%%%s\n", label, t.Submitted, t.Busy,
		100*t.All.Rate(), 100*t.Unaffected.Rate(), t.Splits, t.SplitBudget, t.ExecutionSplits, t.Violations, 100*t.Admitted.Rate(), remark)
}

// runSweep runs the seeds of planned, and prints a line for each and the totals.
func runSweep(ctx context.Context, out io.Writer, planned sweep.Sweep, seeds seedRange) (*sweep.Summary, error) {
	planned.FirstSeed, planned.SeedCount = seeds.first, int(seeds.last-seeds.first+1)
	onReport, heading := planned.OnReport, sweepHeading+"\n"
	planned.OnReport = func(parsed *scenario.Scenario, r *report.Report) error {
		var totals sweep.Totals
		totals.Add(r)
		var remark string
		if len(r.ViolationList) > 0 {
			remark = "  " + r.ViolationList[0].String()
		}
		fmt.Fprint(out, heading)
		heading = ""
		printSweepLine(out, strconv.FormatUint(r.Seed, 10), &totals, remark)
		if onReport == nil {
			return nil
		}
		return onReport(parsed, r)
	}
	summary, err := planned.Run(ctx)
	if err == nil {
		printSweepLine(out, "total", &summary.Totals, "")
	}
	return summary, err
}
