//go:build !station

package main

import (
	"io"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/internal/testbed/runner"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

const testbedNodeName = "testbed-node"

// newTestbedNodeCommand is how run, demo and fleet up start a station.
func newTestbedNodeCommand() *cobra.Command {
	return &cobra.Command{
		Use:    testbedNodeName + " CONFIG FAULT_TABLE STATION_INDEX",
		Short:  "Run a station whose clock and disk obey the test runner",
		Hidden: true,
		Args:   cobra.ExactArgs(3),
		RunE: func(_ *cobra.Command, args []string) error {
			station, err := strconv.Atoi(args[2])
			if err != nil {
				return err
			}
			return runner.RunNode(args[0], args[1], station)
		},
	}
}

// newTestbedConfig returns a configuration whose stations run this program.
func newTestbedConfig(world *scenario.World, directory string, log io.Writer) runner.Config {
	return runner.Config{World: world, Directory: directory, Log: log, NodeCommand: []string{getProgramPath(), testbedNodeName}}
}

func getProgramPath() string {
	if path, err := os.Executable(); err == nil {
		return path
	}
	return os.Args[0]
}

// worldFlags modify the scenario of a testbed command.
type worldFlags struct {
	seed      uint64
	overrides []string
}

func (f *worldFlags) addFlags(command *cobra.Command) {
	command.Flags().Uint64Var(&f.seed, "seed", 0, "use seed `N` in place of the scenario's")
	command.Flags().StringArrayVar(&f.overrides, "set", nil, scenario.OverrideUsage)
}

func (f *worldFlags) getOverrides(command *cobra.Command) []string {
	if command.Flags().Changed("seed") {
		return append(f.overrides, "seed="+strconv.FormatUint(f.seed, 10))
	}
	return f.overrides
}

func (f *worldFlags) readWorld(command *cobra.Command, path string) (*scenario.World, error) {
	parsed, err := scenario.ReadFile(path, f.getOverrides(command)...)
	if err != nil {
		return nil, err
	}
	return parsed.Expand(), nil
}
