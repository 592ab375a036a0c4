//go:build !station

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/internal/testbed/family"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
	"github.com/pelham-grid/gonogo/internal/testbed/sweep"
)

func newScenarioCommand() *cobra.Command {
	description := "Test a fleet design against random scenarios. A family fixes the kind of scenario, and a seed\n" +
		"draws its links, load and faults.\n\nFamilies:"
	for _, listed := range family.List() {
		description += fmt.Sprintf("\n  %-10s %s", listed.Name, listed.Summary)
	}
	command := &cobra.Command{
		Use: "scenario", Short: "Generate random scenarios, and simulate many at once", Long: description,
	}
	command.AddCommand(newGenerateCommand(), newSweepCommand())
	return command
}

// familyFlags fix parts of a family's scenarios.
type familyFlags struct {
	fleetPath    string
	stationCount int
}

func (f *familyFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.fleetPath, "fleet", "", "test the fleet section of `SCENARIO` in place of a random fleet")
	command.Flags().IntVar(&f.stationCount, "stations", 0, "give the random fleet `N` stations (default: the family's)")
	command.MarkFlagsMutuallyExclusive("fleet", "stations")
}

func (f *familyFlags) resolve(command *cobra.Command, name string) (found family.Family, options family.Options, err error) {
	if found, err = family.Find(name); err != nil {
		return found, options, err
	}
	if options.StationCount = f.stationCount; command.Flags().Changed("stations") && f.stationCount < 2 {
		return found, options, fmt.Errorf("--stations is %d; it must be at least 2", f.stationCount)
	}
	if f.fleetPath != "" {
		parsed, err := scenario.ReadFile(f.fleetPath)
		if err != nil {
			return found, options, fmt.Errorf("--fleet: %w", err)
		}
		options.Fleet = &parsed.Fleet
	}
	return found, options, nil
}

func newGenerateCommand() *cobra.Command {
	var flags familyFlags
	var seed uint64
	command := &cobra.Command{
		Use:     "generate FAMILY",
		Short:   "Print one random scenario of a family",
		Example: "  gonogo scenario generate surge --seed 7 > surge-7.yaml",
		Args:    requireArguments("FAMILY"),
		RunE: func(command *cobra.Command, args []string) error {
			found, options, err := flags.resolve(command, args[0])
			if err != nil {
				return err
			}
			generated, err := found.Generate(seed, options)
			if err == nil {
				_, err = io.WriteString(command.OutOrStdout(), generated.Text)
			}
			return err
		},
	}
	flags.addFlags(command)
	command.Flags().Uint64Var(&seed, "seed", 1, "draw the scenario of seed `N`")
	return command
}

type sweepFlags struct {
	familyFlags
	seeds           seedRange
	overrides       []string
	workerCount     int
	outputDirectory string
}

func newSweepCommand() *cobra.Command {
	flags := sweepFlags{seeds: seedRange{1, 48}}
	command := &cobra.Command{
		Use:   "sweep FAMILY",
		Short: "Simulate many scenarios of a family on all cores, and summarize them",
		Long: `Simulate and check one scenario of a family for each seed, and print a line for each and a summary.
The exit code is 1 if a promise is broken.`,
		Example: `  gonogo scenario sweep lossless --seeds 1-200
  gonogo scenario sweep faults --fleet my-fleet.yaml --output faults/`,
		Args: requireArguments("FAMILY"),
		RunE: func(command *cobra.Command, args []string) error { return flags.sweepFamily(command, args[0]) },
	}
	flags.addFlags(command)
	command.Flags().Var(&flags.seeds, "seeds", "run each seed from A to B")
	command.Flags().StringArrayVar(&flags.overrides, "set", nil, scenario.OverrideUsage)
	command.Flags().IntVar(&flags.workerCount, "workers", 0, "use at most `N` cores (default all)")
	command.Flags().StringVar(&flags.outputDirectory, "output", "", "write each scenario, its JSON report and the summary to `DIR`")
	return command
}

func (f *sweepFlags) sweepFamily(command *cobra.Command, name string) error {
	found, options, err := f.resolve(command, name)
	if err = errors.Join(err, validateWorkerCount(f.workerCount)); err != nil {
		return err
	}
	planned := sweep.Sweep{
		Config:      sim.Config{Workers: f.workerCount},
		NewScenario: func(seed uint64) (*scenario.Scenario, error) { return found.Generate(seed, options, f.overrides...) },
	}
	if f.outputDirectory != "" {
		if err := os.MkdirAll(f.outputDirectory, 0o755); err != nil {
			return fmt.Errorf("--output: %w", err)
		}
		planned.OnReport = func(parsed *scenario.Scenario, r *report.Report) error {
			stem := filepath.Join(f.outputDirectory, fmt.Sprintf("%s-%d", found.Name, r.Seed))
			return errors.Join(os.WriteFile(stem+".yaml", []byte(parsed.Text), 0o644), writeOutput(stem+".json", r.WriteJSON))
		}
	}
	summary, err := runSweep(command.Context(), command.OutOrStdout(), planned, f.seeds)
	if err != nil {
		return err
	}
	printSweepSummary(command.OutOrStdout(), summary)
	if f.outputDirectory != "" {
		err = writeOutput(filepath.Join(f.outputDirectory, found.Name+"-summary.json"), func(out io.Writer) error { return json.NewEncoder(out).Encode(summary) })
	}
	if summary.Violations > 0 {
		err = errors.Join(err, fmt.Errorf("check failed, violations: %d; print one scenario with gonogo scenario generate %s --seed N", summary.Violations, found.Name))
	}
	return err
}

func printSweepSummary(out io.Writer, s *sweep.Summary) {
	fmt.Fprintf(out, `
Means over %d scenarios:
  GO rate      %.2f%%, under a loose ceiling of %.2f%%; unaffected %.2f%%
  Admitted     %.2f%% GO, at worst %.2f%%; %d scenarios below 100%%; prediction error %.2f points
  Deadline     %.2f hops for each round
  Wait         %.2f hops for each round; exposure %.1f s
  Network      %.0f kB per decision; full queues dropped at most %.2f%% of datagrams
`, s.Scenarios, 100*s.MeanGoRate, 100*s.MeanGoRateCeiling, 100*s.MeanGoRateUnaffected,
		100*s.MeanGoRateAdmitted, 100*s.WorstGoRateAdmitted, s.ScenariosWithNoGo, 100*s.PredictionError,
		s.Stretch, s.WaitStretch, s.ExposureS, s.BytesPerDecision/1000, 100*s.WorstQueueLoss)
	if s.Degraded.Eligible > 0 {
		fmt.Fprintf(out, "  Degraded     %.2f%% GO of the %d decisions admitted on degraded links\n", 100*s.GoRateDegraded, s.Degraded.Eligible)
	}
	if s.Recovered.Eligible > 0 {
		fmt.Fprintf(out, "  Recovered    %.2f%% GO after the faults, at worst %.2f%%\n", 100*s.MeanGoRateRecovered, 100*s.WorstGoRateRecovered)
	}
	fmt.Fprintf(out, "In total %d infeasible requests, %d silent execution splits and %d false alarms.\n", s.Infeasible, s.SilentExecutionSplits, s.FalseAlarms)
}
