//go:build !station

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/decimal"
	"github.com/pelham-grid/gonogo/internal/testbed/linkmodel"
	"github.com/pelham-grid/gonogo/internal/testbed/live"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// testbedVariable names the directory of the testbed that control commands act on.
const testbedVariable = "GONOGO_TESTBED"

func newProxyCommand() *cobra.Command {
	var flags liveFlags
	command := &cobra.Command{
		Use:   "proxy [SCENARIO]",
		Short: "Run the lossy network alone, or control a running one",
		Long: `Proxy runs the network of a scenario until Ctrl-C, and writes a fleet file and a configuration
for each station, which you start yourself. The scenario's load and faults are not used.
Without SCENARIO the fleet has 12 stations, 3 towers and 20% loss.

The subcommands control the network of a running "gonogo proxy" or "gonogo fleet up".`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			testbed, err := flags.openTestbed(cmd, args, 0, 0)
			if err != nil {
				return err
			}
			defer testbed.Close()
			server, err := live.Start(testbed, live.Options{Port: flags.port, Log: cmd.OutOrStdout()})
			if err != nil {
				return err
			}
			defer server.Close()
			stations := testbed.GetStations()
			fmt.Fprintf(cmd.OutOrStdout(), `The proxy serves stations %[1]s to %[2]s. Ctrl-C stops it. In another terminal:

  export %[3]s=%[4]s
  %[5]s node --config "$%[3]s/stations/%[1]s/node.yaml"    # and so on for each station
  %[5]s proxy cut %[1]s %[2]s
  %[5]s proxy status

`, stations[0].Name, stations[len(stations)-1].Name, testbedVariable, quoteForShell(testbed.GetDirectory()), getProgramForShell())
			<-cmd.Context().Done()
			return nil
		},
	}
	flags.addFlags(command)
	command.AddCommand(
		newProxyFaultCommand(scenario.FaultLinkCut, "cut STATION STATION", "Drop the datagrams between two stations", requireArguments("STATION", "STATION")),
		newProxyFaultCommand(scenario.FaultTowerOutage, "darken TOWER...", "Drop the datagrams that cross towers", cobra.MinimumNArgs(1)),
		newProxyFaultCommand(scenario.FaultStationOutage, "isolate STATION...", "Drop the datagrams from and to stations", cobra.MinimumNArgs(1)),
		newProxyFaultCommand(scenario.FaultPartition, "partition STATION...", "Separate stations from all others", cobra.MinimumNArgs(1)),
		newProxyFaultCommand(scenario.FaultLoss, "loss SHARE", "Replace the station-to-station loss, as in 0.6 or 60%", requireArguments("SHARE")),
		newProxyHealCommand(), newProxyStatusCommand())
	return command
}

// newControlCommand returns a command that calls a running testbed and prints the text that call returns.
func newControlCommand(use, short string, validateArgs cobra.PositionalArgs, call func(context.Context, *live.Client, []string) (string, error)) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Args: validateArgs}
	flagValue := command.Flags().String("dir", "", "the `DIR` of the running testbed (default $"+testbedVariable+")")
	command.RunE = func(cmd *cobra.Command, args []string) error {
		directory := cmp.Or(*flagValue, os.Getenv(testbedVariable))
		if directory == "" {
			return errors.New("give --dir or set " + testbedVariable + " to the directory that gonogo fleet up or gonogo proxy printed")
		}
		control, err := live.NewClient(directory)
		if err != nil {
			return err
		}
		text, err := call(cmd.Context(), control, args)
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), text)
		return err
	}
	return command
}

func newProxyFaultCommand(kind scenario.FaultKind, use, short string, validateArgs cobra.PositionalArgs) *cobra.Command {
	request := live.FaultRequest{Kind: kind}
	var length time.Duration
	command := newControlCommand(use, short, validateArgs, func(ctx context.Context, control *live.Client, args []string) (_ string, err error) {
		request.For = client.Duration(length)
		if kind != scenario.FaultLoss {
			request.Targets = args
		} else if request.Loss, err = parseLossShare(args[0]); err != nil {
			return "", err
		}
		return control.AddFault(ctx, request)
	})
	command.Flags().DurationVar(&length, "for", 0, "end the fault after this long (default: when it is healed)")
	if kind == scenario.FaultLinkCut || kind == scenario.FaultPartition {
		command.Flags().BoolVar(&request.OneWay, "one-way", false, "drop only what the first side sends")
	}
	return command
}

func parseLossShare(text string) (float64, error) {
	number, isPercent := strings.CutSuffix(text, "%")
	share, err := decimal.ParseFloat(number)
	if isPercent {
		share /= 100
	}
	if isInRange := share >= 0 && share <= 1; err != nil || !isInRange {
		return 0, fmt.Errorf("loss is %q, expected 0 to 1, or 0%% to 100%%", text)
	}
	return share, nil
}

func newProxyHealCommand() *cobra.Command {
	return newControlCommand("heal [FAULT_NUMBER...]", "End the listed faults, or all", cobra.ArbitraryArgs,
		func(ctx context.Context, control *live.Client, args []string) (string, error) {
			var request live.HealRequest
			for _, text := range args {
				id, err := strconv.Atoi(text)
				if err != nil {
					return "", fmt.Errorf("%q is not a fault number; gonogo proxy status lists them", text)
				}
				request.IDs = append(request.IDs, linkmodel.FaultID(id))
			}
			return control.Heal(ctx, request)
		})
}

func newProxyStatusCommand() *cobra.Command {
	var isJSON bool
	command := newControlCommand("status", "Show drop counts by cause, and the faults in force", cobra.NoArgs,
		func(ctx context.Context, control *live.Client, _ []string) (string, error) {
			status, err := control.GetNetworkStatus(ctx)
			if err != nil {
				return "", err
			}
			if isJSON {
				encoded, err := json.Marshal(status)
				return string(encoded), err
			}
			var lines []string
			addCount := func(label string, count uint64) { lines = append(lines, fmt.Sprintf("%-30s %10d", label, count)) }
			addCount("sent", status.Sent)
			addCount("forwarded", status.Forwarded)
			for _, cause := range slices.Sorted(maps.Keys(status.Drops)) {
				addCount("dropped: "+cause, status.Drops[cause])
			}
			addCount("dropped by this machine", status.MachineDrops)
			addCount("delayed by this machine", status.Late)
			for _, fault := range status.Faults {
				lines = append(lines, fmt.Sprintf("fault %d: %s", fault.ID, fault.Description))
			}
			return strings.Join(lines, "\n"), nil
		})
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}
