//go:build !station

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/pprof"
	"time"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
	"github.com/pelham-grid/gonogo/internal/testbed/sweep"
)

type simFlags struct {
	reportFlags
	protocol    protocolFlag
	seed        uint64
	seeds       seedRange
	overrides   []string
	workerCount int
	profilePath string
}

func newSimCommand() *cobra.Command {
	var flags simFlags
	command := &cobra.Command{
		Use:   "sim SCENARIO",
		Short: "Run a scenario on a virtual clock, network and disk",
		Long: `Run a scenario with the production engine on a virtual clock, network and disk, and check
its history against the promises. A seed replays exactly, on any number of cores.

SCENARIO is a file, or the name of a shipped scenario such as small or storm.
The exit code is 1 if a promise is broken.`,
		Example: `  gonogo sim small --html small.html
  gonogo sim storm --set load.deadline=15s --set network.loss=0.3
  gonogo sim crashes --seeds 1-200`,
		Args: requireArguments("SCENARIO"),
		RunE: func(command *cobra.Command, args []string) error { return flags.runSim(command, args[0]) },
	}
	flags.addFlags(command)
	flags.protocol.addFlags(command)
	command.Flags().Uint64Var(&flags.seed, "seed", 0, "use seed `N` in place of the scenario's")
	command.Flags().Var(&flags.seeds, "seeds", "run each seed from A to B, and print a line for each and the totals")
	command.Flags().StringArrayVar(&flags.overrides, "set", nil, scenario.OverrideUsage)
	command.Flags().IntVar(&flags.workerCount, "workers", 0, "use at most `N` cores (default all)")
	command.Flags().StringVar(&flags.profilePath, "cpuprofile", "", "write a CPU profile to `FILE`")
	for _, singleRunFlag := range []string{"seed", "report", "html", "history"} {
		command.MarkFlagsMutuallyExclusive("seeds", singleRunFlag)
	}
	return command
}

func (f *simFlags) runSim(command *cobra.Command, path string) error {
	if err := validateWorkerCount(f.workerCount); err != nil {
		return err
	}
	parsed, err := scenario.ReadFile(path, f.overrides...)
	if err != nil {
		return err
	}
	if f.protocol.name != productProtocol {
		parsed.Name += " with " + f.protocol.name
	}
	if err := f.validateOutputs(path); err != nil {
		return err
	}
	if f.profilePath != "" {
		profile, err := os.Create(f.profilePath)
		if err != nil {
			return fmt.Errorf("--cpuprofile: %w", err)
		}
		defer profile.Close()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return fmt.Errorf("--cpuprofile: %w", err)
		}
		defer pprof.StopCPUProfile()
	}
	out := command.OutOrStdout()
	config := sim.Config{Workers: f.workerCount, NewEngine: f.protocol.newEngine, Protocol: history.Protocol(f.protocol.name)}
	if command.Flags().Changed("seeds") {
		return sweepSeeds(command.Context(), out, parsed, f.seeds, config)
	}
	if command.Flags().Changed("seed") {
		parsed.Seed = f.seed
	}
	recorded, err := f.startRecording()
	if err != nil {
		return err
	}
	startedAt := time.Now()
	config.World, config.Sink = parsed.Expand(), recorded
	statistics, err := sim.Run(command.Context(), config)
	if err != nil {
		// The history so far is kept, but a summary of it would bury the cause.
		_ = recorded.finish(io.Discard)
		if failure, ok := errors.AsType[*sim.PanicError](err); ok {
			command.PrintErr(failure.Stack)
		}
		return err
	}
	printSimStatistics(command.ErrOrStderr(), &statistics, time.Since(startedAt))
	return recorded.finish(out)
}

func sweepSeeds(ctx context.Context, out io.Writer, parsed *scenario.Scenario, seeds seedRange, config sim.Config) error {
	summary, err := runSweep(ctx, out, sweep.Sweep{Config: config, NewScenario: func(seed uint64) (*scenario.Scenario, error) {
		seeded := *parsed
		seeded.Seed = seed
		return &seeded, nil
	}}, seeds)
	if err == nil && summary.Violations > 0 {
		return fmt.Errorf("check failed, violations: %d; replay one seed with --seed", summary.Violations)
	}
	return err
}

func validateWorkerCount(count int) error {
	if count < 0 {
		return fmt.Errorf("--workers is %d; it must be at least 1", count)
	}
	return nil
}

func printSimStatistics(out io.Writer, s *sim.Statistics, elapsed time.Duration) {
	fmt.Fprintf(out, "Simulated %.1f s in %.1f s: %d datagrams, %d syncs. The load started after %.1f s.\n",
		s.End.Seconds(), elapsed.Seconds(), s.Traffic.Datagrams, s.SyncCount, s.LoadStart.Seconds())
	fmt.Fprintf(out, "Tower utilization in the busiest second: mean %.0f%%, highest %.0f%%.\n",
		100*s.PeakMeanTowerUtilization, 100*s.PeakTowerUtilization)
	if s.NotReadyCount > 0 {
		fmt.Fprintf(out, "Warning: %d stations were not ready when the load started.\n", s.NotReadyCount)
	}
}
