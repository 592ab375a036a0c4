//go:build !station

package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/pelham-grid/gonogo/internal/testbed/check"
)

// maxParallelHistories is where the collector's lock, not decoding, limits the speed.
const maxParallelHistories = 4

func newCheckCommand() *cobra.Command {
	var outputs reportFlags
	var options check.Options
	var faultsPath string
	command := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Test the history of a run against the five promises",
		Long: `Test what the controllers of a run sent and got back against the five promises, and
compute the run's report. Give every host's history, in any order.

The exit code is 1 if a promise is broken, or if a part of the history is missing,
duplicated, truncated or from another run.`,
		Example: `  gonogo check storm.jsonl.zst --html storm.html
  gonogo check host*/history.jsonl --faults faults.yaml --report report.json`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if options.Tolerance < 0 {
				return fmt.Errorf("--tolerance is %v, expected 0s or more", options.Tolerance)
			}
			err := outputs.validateOutputs(append([]string{faultsPath}, paths...)...)
			if err == nil && faultsPath != "" {
				options.HostFaults, err = check.ReadHostFaults(faultsPath)
			}
			if err != nil {
				return err
			}
			var collector check.Collector
			var readers errgroup.Group
			readers.SetLimit(min(runtime.GOMAXPROCS(0), maxParallelHistories))
			for _, path := range paths {
				readers.Go(func() error {
					if err := command.Context().Err(); err != nil {
						return err
					}
					collector.ReadFile(path)
					return nil
				})
			}
			if err := readers.Wait(); err != nil {
				return err
			}
			return outputs.writeReports(command.OutOrStdout(), &collector, options)
		},
	}
	outputs.addReportFlags(command)
	command.Flags().StringVar(&faultsPath, "faults", "", "YAML `FILE` that lists the faults applied to whole hosts from outside the run")
	command.Flags().DurationVar(&options.Tolerance, "tolerance", check.DefaultTolerance, "time allowed for an answer to reach its controller, on real processes")
	return command
}
