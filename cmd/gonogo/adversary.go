//go:build !station

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/adversary"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/runner"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// defaultTrialsPerRound is also the number of splits that a perfect adversary is expected to cause.
const defaultTrialsPerRound = 50

type adversaryFlags struct {
	protocol        protocolFlag
	rounds          []int
	timing          decision.Timing
	maxSkew         time.Duration
	topology        adversary.Topology
	trials, workers int
	seed            uint64
	isReal, isJSON  bool
}

func newAdversaryCommand() *cobra.Command {
	var flags adversaryFlags
	var summaries strings.Builder
	for _, a := range adversary.List() {
		fmt.Fprintf(&summaries, "\n  %-17s %s", a.Name, a.Summary)
	}
	command := &cobra.Command{
		Use:   "adversary [NAME...]",
		Short: "Try to split groups, and compare the split rate with 1/R",
		Long: `Adversary runs fault schedules that aim for a split, in the simulator or on local processes
behind the proxy. It prints each split rate with its 95% Clopper-Pearson interval. The exit
code is 1 if a rate is significantly above 1/R, or if another promise is broken.

With no NAME it runs all of these, or with --real the last two:
` + summaries.String(),
		Example: `  gonogo adversary
  gonogo adversary cut-after-vote --rounds 10,50,200
  gonogo adversary --protocol two-phase
  gonogo adversary scheduled-cut --real`,
		RunE: func(cmd *cobra.Command, names []string) error {
			experiments, err := flags.buildExperiments(names, cmd.ErrOrStderr())
			if err != nil {
				return err
			}
			return flags.runExperiments(cmd.Context(), experiments, cmd.OutOrStdout())
		},
	}
	flags.protocol.addFlags(command)
	command.Flags().IntSliceVar(&flags.rounds, "rounds", []int{10}, "the values of `R` to measure, separated by commas")
	command.Flags().StringVar((*string)(&flags.timing), "execution", string(decision.TimingEarliest), "request `MODE`: earliest or fixed")
	command.Flags().DurationVar(&flags.maxSkew, "max-skew", 0, "request this max_skew, with earliest execution")
	command.Flags().IntVar(&flags.topology.WiredRelayCount, "wired-relays", 0, "give each fleet `N` wired relays")
	command.Flags().BoolVar(&flags.topology.HasBackupLinks, "backup-links", false, "give each station a backup link")
	command.Flags().IntVar(&flags.trials, "trials", 0, fmt.Sprintf("submit at least `N` decisions for each row (default: %d times R)", defaultTrialsPerRound))
	command.Flags().IntVar(&flags.workers, "workers", 0, "simulate `N` fleets at once (default: one for each core)")
	command.Flags().Uint64Var(&flags.seed, "seed", 1, "seed of the fleets and, in the simulator, of the thresholds")
	command.Flags().BoolVar(&flags.isReal, "real", false, "use real processes, sockets and files")
	command.Flags().BoolVar(&flags.isJSON, "json", false, "print one JSON object for each row")
	command.MarkFlagsMutuallyExclusive("real", "protocol")
	command.MarkFlagsMutuallyExclusive("real", "workers")
	command.MarkFlagsMutuallyExclusive("wired-relays", "protocol")
	command.MarkFlagsMutuallyExclusive("backup-links", "protocol")
	return command
}

func (f *adversaryFlags) buildExperiments(names []string, log io.Writer) ([]adversary.Experiment, error) {
	if f.trials < 0 || f.workers < 0 {
		return nil, fmt.Errorf("--trials %d and --workers %d must not be negative", f.trials, f.workers)
	}
	if count := f.topology.WiredRelayCount; count < 0 || count > adversary.MaxWiredRelayCount {
		return nil, fmt.Errorf("--wired-relays %d is outside 0..%d", count, adversary.MaxWiredRelayCount)
	}
	if f.timing != decision.TimingEarliest && f.timing != decision.TimingFixed {
		return nil, fmt.Errorf("--execution %q is neither %s nor %s", f.timing, decision.TimingEarliest, decision.TimingFixed)
	}
	if f.protocol.newEngine != nil {
		f.timing = decision.TimingFixed // The other protocols have no level schedule.
	}
	if f.maxSkew < 0 || f.maxSkew > decision.MaxSkewLimit || f.maxSkew > 0 && f.timing != decision.TimingEarliest {
		return nil, fmt.Errorf("--max-skew %v must be from 0s to %v, and requires earliest execution", f.maxSkew, decision.MaxSkewLimit)
	}
	selected := slices.DeleteFunc(adversary.List(), func(a adversary.Adversary) bool { return len(names) > 0 || f.isReal && a.IsAdaptive() })
	for _, name := range names {
		found, err := adversary.Find(name)
		if err != nil {
			return nil, err
		}
		selected = append(selected, found)
	}
	minRounds := int(math.Ceil(1 / engine.DefaultSettings().RiskCeiling))
	var experiments []adversary.Experiment
	for _, rounds := range f.rounds {
		if rounds < minRounds || rounds > adversary.MaxRounds {
			return nil, fmt.Errorf("--rounds %d is outside %d..%d", rounds, minRounds, adversary.MaxRounds)
		}
		for _, a := range selected {
			experiment := adversary.Experiment{
				Adversary: a, Rounds: rounds, Timing: f.timing, MaxSkew: f.maxSkew, Topology: f.topology, Trials: cmp.Or(f.trials, defaultTrialsPerRound*rounds), Seed: f.seed,
				Workers: cmp.Or(f.workers, runtime.GOMAXPROCS(0)), NewEngine: f.protocol.newEngine, Protocol: history.Protocol(f.protocol.name),
			}
			if f.isReal {
				experiment.Workers = 1
				experiment.RunWorld = func(ctx context.Context, world *scenario.World, sink history.Sink) error {
					return runner.Run(ctx, runner.Options{Config: newTestbedConfig(world, "", log), Sink: sink, Quiet: true})
				}
			}
			experiments = append(experiments, experiment)
		}
	}
	return experiments, nil
}

func (f *adversaryFlags) runExperiments(ctx context.Context, experiments []adversary.Experiment, out io.Writer) error {
	const rowFormat = "%-17s %5v %7v %7v %7v %8v %8v  %-18v %s\n"
	mode := history.ModeSimulated
	if f.isReal {
		mode = history.ModeReal
	}
	if !f.isJSON {
		fmt.Fprintf(out, "protocol %s, %s, %s execution\n"+rowFormat, f.protocol.name, mode, f.timing, "ADVERSARY", "R", "TRIALS", "GO", "SPLITS", "RATE", "BOUND", "95% INTERVAL", "VERDICT")
	}
	var failedCount int
	for _, experiment := range experiments {
		result, err := experiment.Run(ctx)
		if err != nil {
			return err
		}
		if result.ExceedsBound || result.FirstViolation != "" {
			failedCount++
		}
		if f.isJSON {
			err = json.NewEncoder(out).Encode(struct {
				Protocol  string          `json:"protocol"`
				Mode      history.Mode    `json:"mode"`
				Execution decision.Timing `json:"execution"`
				*adversary.Result
			}{f.protocol.name, mode, f.timing, result})
		} else {
			_, err = fmt.Fprintf(out, rowFormat, result.Adversary, result.Rounds, result.Trials, result.Go, result.Splits,
				fmt.Sprintf("%.2f%%", 100*result.SplitRate), fmt.Sprintf("%.2f%%", 100/float64(result.Rounds)),
				fmt.Sprintf("%.2f%% to %.2f%%", 100*result.Lower, 100*result.Upper), describeAdversaryVerdict(result))
		}
		if err != nil {
			return err
		}
	}
	if failedCount > 0 {
		return fmt.Errorf("%d of %d rows exceed the bound or break a promise", failedCount, len(experiments))
	}
	return nil
}

func describeAdversaryVerdict(result *adversary.Result) string {
	switch {
	case result.ExceedsBound:
		return "ABOVE THE BOUND"
	case result.FirstViolation != "":
		return "PROMISE BROKEN: " + result.FirstViolation
	case result.Lower > 1/float64(result.Rounds):
		// A protocol that is exactly at the bound gets this verdict in one row of 40.
		return "inconclusive; raise --trials"
	default:
		return "within the bound"
	}
}
