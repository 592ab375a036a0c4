// Package sweep simulates and checks many scenarios at once, and summarizes their reports.
package sweep

import (
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// maxConcurrentStations bounds the memory of the scenarios that run at once.
const maxConcurrentStations = 16_000

// Simulate runs and checks one scenario. It sets World and Sink of config.
func Simulate(ctx context.Context, parsed *scenario.Scenario, config sim.Config) (*report.Report, error) {
	var collector check.Collector
	config.World, config.Sink = parsed.Expand(), collector.NewPart(parsed.Name)
	if _, err := sim.Run(ctx, config); err != nil {
		return nil, fmt.Errorf("%s: %w", parsed.Name, err)
	}
	result, err := collector.Check(check.Options{})
	if err != nil {
		return nil, err
	}
	return report.New(result), nil
}

// Sweep is the scenarios of a range of seeds.
type Sweep struct {
	FirstSeed uint64
	SeedCount int
	// NewScenario returns the scenario of a seed. It is called from one goroutine.
	NewScenario func(seed uint64) (*scenario.Scenario, error)
	// Config applies to every run. Its Workers are shared among the runs.
	Config sim.Config
	// OnReport, if set, is called for each seed in order, and never concurrently.
	OnReport func(*scenario.Scenario, *report.Report) error
}

// Run simulates several seeds at once, since a small fleet cannot fill many cores. It stops at the first
// error. A broken promise is not an error, but a figure of the summary.
func (s *Sweep) Run(ctx context.Context) (*Summary, error) {
	first, err := s.NewScenario(s.FirstSeed)
	if err != nil {
		return nil, err
	}
	config := s.Config
	if config.Workers <= 0 {
		config.Workers = runtime.GOMAXPROCS(0)
	}
	concurrency := max(1, min(config.Workers, s.SeedCount, maxConcurrentStations/first.Fleet.Stations))
	config.Workers /= concurrency

	type run struct {
		scenario *scenario.Scenario
		// report gets one value, unless the run fails.
		report chan *report.Report
	}
	// Runs finish out of order. The queue lets the later ones go on while an early one is slow.
	const queuedRunsPerWorker = 64
	started := make(chan run, queuedRunsPerWorker*concurrency)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + concurrency)
	summary := new(Summary)
	group.Go(func() error {
		for next := range started {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case computed := <-next.report:
				summary.add(next.scenario, computed)
				if s.OnReport == nil {
					continue
				}
				if err := s.OnReport(next.scenario, computed); err != nil {
					return err
				}
			}
		}
		return ctx.Err()
	})
	for index := 0; index < s.SeedCount && ctx.Err() == nil; index++ {
		parsed, err := s.NewScenario(s.FirstSeed + uint64(index))
		next := run{parsed, make(chan *report.Report, 1)}
		group.Go(func() error {
			if err != nil {
				return err
			}
			computed, err := Simulate(ctx, parsed, config)
			if err == nil {
				next.report <- computed
			}
			return err
		})
		select {
		case started <- next:
		case <-ctx.Done():
		}
	}
	close(started)
	if err := group.Wait(); err != nil {
		return nil, err
	}
	summary.computeMeans()
	return summary, nil
}
