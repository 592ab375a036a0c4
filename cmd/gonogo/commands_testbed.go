//go:build !station

package main

import "github.com/spf13/cobra"

const (
	buildName    = "full"
	rootHelpHint = `Start with "gonogo demo", which runs a small fleet on this machine.`
)

// newTestbedCommands returns the subcommands of gonogo that test a fleet.
func newTestbedCommands() []*cobra.Command {
	return []*cobra.Command{
		newDemoCommand(), newRunCommand(), newSimCommand(), newScenarioCommand(), newProxyCommand(),
		newAdversaryCommand(), newCheckCommand(), newTestbedNodeCommand(),
	}
}

// newLocalFleetCommands returns the subcommands of "gonogo fleet" that run a fleet on this machine.
func newLocalFleetCommands() []*cobra.Command {
	return []*cobra.Command{newFleetUpCommand(), newFleetKillCommand(), newFleetRestartCommand()}
}
