package main

import "github.com/spf13/cobra"

// addCommands adds the top-level commands to root, in the groups that --help shows.
func addCommands(root *cobra.Command) {
	addGroup := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
		}
	}
	addGroup("Make decisions", newProposeCommand(), newVoteCommand(), newGetCommand(), newPlanCommand(), newEventsCommand())
	addGroup("Read past decisions", newListCommand(), newInspectCommand(), newExportCommand())
	addGroup("Set up and run stations", newKeygenCommand(), newFleetCommand(), newNodeCommand(), newStatusCommand(), newDrainCommand())
	addGroup("Test a fleet", newDemoCommand(), newRunCommand(), newSimCommand(), newProxyCommand(), newAdversaryCommand(), newCheckCommand())
	root.AddCommand(newTestbedNodeCommand(), newVersionCommand())
}
