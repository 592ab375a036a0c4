//go:build !station

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/runner"
)

const (
	// runGCPercent trades memory for fewer collections, each of which delays the proxy.
	runGCPercent = 600
	// The controllers need about an eighth of the stations' CPU time. Idle processors spin, so they get one for each
	// coresPerControllerProcessor, and minControllerProcessors if the machine has that many.
	coresPerControllerProcessor, minControllerProcessors = 4, 4
)

func tuneRunnerRuntime() {
	debug.SetGCPercent(runGCPercent)
	count := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(max(count/coresPerControllerProcessor, min(count, minControllerProcessors)))
}

func newRunCommand() *cobra.Command {
	var (
		outputs              reportFlags
		worlds               worldFlags
		hosts                hostFlags
		directory            string
		workerCount          int
		quiet, onlyReadDisks bool
	)
	command := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Run a scenario on real processes, sockets and files",
		Long: `Run starts the proxy and one process for each station, plays the scenario's controllers
through the public API, applies its faults, and checks the history against the promises.
SCENARIO is a file or the name of a shipped scenario. The exit code is 1 if a promise is
broken or a station exits by itself.

For many machines, run the same command on each with --hosts, --host-index and --start-at,
then merge the histories with "gonogo check". After a power loss, repeat the command to rejoin.
If the machine is to be replaced, or stays down, first repeat it with --read-disks.`,
		Example: `  gonogo run small --report report.json --html report.html
  gonogo run storm --hosts @hosts.txt --host-index 3 --start-at 2030-01-01T12:00:00Z \
      --dir /data/gonogo --history /logs/host3.jsonl.zst`,
		Args: requireArguments("SCENARIO"),
		RunE: func(cmd *cobra.Command, args []string) error {
			world, err := worlds.readWorld(cmd, args[0])
			if err != nil {
				return err
			}
			if err := outputs.validateOutputs(args[0]); err != nil {
				return err
			}
			options := runner.Options{Config: newTestbedConfig(world, directory, cmd.ErrOrStderr()), Quiet: quiet, OnlyReadDisks: onlyReadDisks}
			options.ProxyWorkerCount = workerCount
			if cmd.Flags().Changed("hosts") {
				if options.Hosts, err = hosts.resolve(cmd.Context(), &outputs); err != nil {
					return err
				}
				if time.Now().After(options.Hosts.StartAt) {
					outputs.historyPath, options.EarlierParts = runner.FindHistoryPart(outputs.historyPath)
				}
			}
			if options.Hosts == nil && hosts.wiredHostCount != 0 {
				return errors.New("--wired-hosts needs --hosts")
			}
			if onlyReadDisks && (options.Hosts == nil || time.Now().Before(options.Hosts.StartAt)) {
				return errors.New("--read-disks needs --hosts, and a --start-at that has passed")
			}
			tuneRunnerRuntime()
			return runAndReport(cmd.Context(), options, &outputs, cmd.OutOrStdout())
		},
	}
	outputs.addFlags(command)
	worlds.addFlags(command)
	hosts.addFlags(command)
	command.Flags().StringVar(&directory, "dir", "", "keep the stations' data and logs in `DIR` (default: a temporary directory, in memory above 300 stations)")
	command.Flags().IntVar(&workerCount, "proxy-workers", 0, "forward datagrams on `N` threads (default: one for each 100 stations)")
	command.Flags().BoolVar(&onlyReadDisks, "read-disks", false, "after a crash of this host, add what its stations' disks hold to the history, and exit")
	command.Flags().BoolVarP(&quiet, "quiet", "q", false, "print no progress")
	return command
}

// runAndReport records a run, also to options.Sink if that is set, and prints the summary to out.
func runAndReport(ctx context.Context, options runner.Options, outputs *reportFlags, out io.Writer) error {
	recorded, err := outputs.startRecording()
	if err != nil {
		return err
	}
	sinks := history.Tee{recorded}
	if options.Sink != nil {
		sinks = append(sinks, options.Sink)
	}
	options.Sink = sinks
	if err = runner.Run(ctx, options); errors.Is(err, runner.ErrInterrupted) {
		// The only finding would be that the history is incomplete.
		_ = recorded.finish(io.Discard)
		return err
	}
	return errors.Join(err, recorded.finish(out))
}

// hostFlags make a run one of several hosts.
type hostFlags struct {
	wiredHostCount int
	list, startAt  string
	index          int
	port           uint16
}

func (f *hostFlags) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.list, "hosts", "", "all hosts of the run, in the same order on each: a `LIST` such as a,b,c:7491, or @FILE")
	flags.IntVar(&f.index, "host-index", 0, "this host's `INDEX` in --hosts, from 0")
	flags.StringVar(&f.startAt, "start-at", "", "the `TIME` at which the load starts, as RFC 3339 or Unix seconds")
	flags.IntVar(&f.wiredHostCount, "wired-hosts", 0, "the last `COUNT` hosts of --hosts run only the wired relays and the centres")
	flags.Uint16Var(&f.port, "host-port", runner.DefaultHostPort, "UDP `PORT` of the hosts that are listed without one")
	command.MarkFlagsRequiredTogether("hosts", "host-index", "start-at")
}

func (f *hostFlags) resolve(ctx context.Context, outputs *reportFlags) (*runner.Hosts, error) {
	addresses, err := runner.ResolveHosts(ctx, f.list, f.port)
	if err != nil {
		return nil, fmt.Errorf("--hosts: %w", err)
	}
	startAt, err := runner.ParseStartTime(f.startAt, time.Now())
	if err != nil {
		return nil, fmt.Errorf("--start-at: %w", err)
	}
	if len(addresses) > 1 && (outputs.historyPath == "" || outputs.reportPath != "" || outputs.htmlPath != "") {
		return nil, errors.New("with several hosts, give --history and neither --report nor --html: gonogo check makes the reports from all hosts' histories")
	}
	return &runner.Hosts{Addresses: addresses, Index: f.index, WiredHostCount: f.wiredHostCount, StartAt: startAt}, nil
}
