//go:build !station

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

const (
	maxSeedCount = 1_000_000
	// maxConcurrentStations bounds the memory of the seeds that run at once.
	maxConcurrentStations = 5000
)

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

// sweepRow holds the figures of one seed, or their sums.
type sweepRow struct {
	submitted, busy, splits, executionSplits, violations int
	all, unaffected                                      report.Tally
	splitBudget                                          float64
	firstViolation                                       string
}

func (r *sweepRow) add(other sweepRow) {
	r.submitted += other.submitted
	r.busy += other.busy
	r.splits += other.splits
	r.executionSplits += other.executionSplits
	r.violations += other.violations
	r.all.Go, r.all.Eligible = r.all.Go+other.all.Go, r.all.Eligible+other.all.Eligible
	r.unaffected.Go, r.unaffected.Eligible = r.unaffected.Go+other.unaffected.Go, r.unaffected.Eligible+other.unaffected.Eligible
	r.splitBudget += other.splitBudget
}

const sweepHeading = "  seed  submitted    busy  GO rate  unaffected  splits    budget  execution splits  violations"

func (r *sweepRow) printLine(out io.Writer, label string) {
	fmt.Fprintf(out, "%6s %10d %7d %7.2f%% %10.2f%% %7d %9.1f %17d %11d%s\n", label, r.submitted, r.busy,
		100*r.all.Rate(), 100*r.unaffected.Rate(), r.splits, r.splitBudget, r.executionSplits, r.violations, r.firstViolation)
}

func simulateSeed(ctx context.Context, seeded scenario.Scenario, seed uint64, workerCount int, newEngine engineFactory) (sweepRow, error) {
	seeded.Seed = seed
	var collector check.Collector
	if _, err := sim.Run(ctx, sim.Config{World: seeded.Expand(), Sink: collector.NewPart("this run"), Workers: workerCount, NewEngine: newEngine}); err != nil {
		return sweepRow{}, err
	}
	result, err := collector.Check(check.Options{})
	if err != nil {
		return sweepRow{}, err
	}
	r := report.New(result)
	row := sweepRow{
		submitted: r.Submitted, busy: r.Busy, splits: r.Splits, executionSplits: r.ExecutionSplits, violations: r.Violations,
		all: r.GoCounts.All, unaffected: r.GoCounts.Unaffected, splitBudget: r.SplitBudget,
	}
	if len(result.Violations) > 0 {
		row.firstViolation = "  " + result.Violations[0].String()
	}
	return row, nil
}

// sweepSeeds runs several seeds at once, since a small fleet cannot fill many cores, and prints them in order.
func sweepSeeds(ctx context.Context, out io.Writer, parsed *scenario.Scenario, seeds seedRange, workerCount int, newEngine engineFactory) error {
	rows := make([]sweepRow, seeds.last-seeds.first+1)
	concurrency := max(1, min(workerCount, len(rows), maxConcurrentStations/parsed.Fleet.Stations))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	fmt.Fprintln(out, sweepHeading)
	// Each seed's goroutine closes its channel once its line is printed.
	previousPrinted := make(chan struct{})
	close(previousPrinted)
	for index := 0; index < len(rows) && groupContext.Err() == nil; index++ {
		seed, mayPrint, printed := seeds.first+uint64(index), previousPrinted, make(chan struct{})
		previousPrinted = printed
		group.Go(func() (err error) {
			defer close(printed)
			rows[index], err = simulateSeed(groupContext, *parsed, seed, workerCount/concurrency, newEngine)
			<-mayPrint
			if err == nil {
				rows[index].printLine(out, strconv.FormatUint(seed, 10))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	} else if err := ctx.Err(); err != nil {
		return err
	}
	var total sweepRow
	for _, row := range rows {
		total.add(row)
	}
	total.printLine(out, "total")
	if total.violations > 0 {
		return fmt.Errorf("check failed, violations: %d; replay one seed with --seed", total.violations)
	}
	return nil
}
