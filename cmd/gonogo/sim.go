//go:build !station

package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/pprof"
	"time"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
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
	if f.workerCount < 0 {
		return fmt.Errorf("--workers is %d; it must be at least 1", f.workerCount)
	} else if f.workerCount == 0 {
		f.workerCount = runtime.GOMAXPROCS(0)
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
	if command.Flags().Changed("seeds") {
		return sweepSeeds(command.Context(), out, parsed, f.seeds, f.workerCount, f.protocol.newEngine)
	}
	if command.Flags().Changed("seed") {
		parsed.Seed = f.seed
	}
	recorded, err := f.startRecording()
	if err != nil {
		return err
	}
	startedAt := time.Now()
	statistics, err := sim.Run(command.Context(), sim.Config{World: parsed.Expand(), Sink: recorded, Workers: f.workerCount, NewEngine: f.protocol.newEngine})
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

func printSimStatistics(out io.Writer, s *sim.Statistics, elapsed time.Duration) {
	fmt.Fprintf(out, "Simulated %.1f s in %.1f s: %d datagrams, %d syncs. The load started after %.1f s.\n",
		s.End.Seconds(), elapsed.Seconds(), s.Traffic.Datagrams, s.SyncCount, s.LoadStart.Seconds())
	fmt.Fprintf(out, "Tower utilization in the busiest second: mean %.0f%%, highest %.0f%%.\n",
		100*s.PeakMeanTowerUtilization, 100*s.PeakTowerUtilization)
	if s.NotReadyCount > 0 {
		fmt.Fprintf(out, "Warning: %d stations were not ready when the load started.\n", s.NotReadyCount)
	}
}
