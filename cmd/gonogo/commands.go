package main

import "github.com/spf13/cobra"

// newCommands returns the top-level commands.
func newCommands() []*cobra.Command {
	return []*cobra.Command{
		newAdversaryCommand(),
		newCheckCommand(),
		newDemoCommand(),
		newFleetCommand(),
		newProposeCommand(), newVoteCommand(), newGetCommand(), newPlanCommand(), newInspectCommand(),
		newListCommand(), newExportCommand(), newEventsCommand(), newStatusCommand(), newDrainCommand(),
		newKeygenCommand(),
		newNodeCommand(),
		newProxyCommand(),
		newRunCommand(),
		newSimCommand(),
		newTestbedNodeCommand(),
		newVersionCommand(),
	}
}
