package main

import "github.com/spf13/cobra"

// addCommands adds the top-level commands to root, in the groups that --help shows.
func addCommands(root *cobra.Command) {
	addGroup := func(title string, commands ...*cobra.Command) {
		root.AddCommand(commands...)
		// Help prints a group's title even if all its commands are hidden.
		for _, command := range commands {
			if command.Hidden {
				continue
			}
			if command.GroupID = title; !root.ContainsGroup(title) {
				root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
			}
		}
	}
	addGroup("Make decisions", newProposeCommand(), newVoteCommand(), newCancelCommand(), newResultCommand(), newGetCommand(), newPlanCommand(), newEventsCommand())
	addGroup("Read past decisions", newListCommand(), newInspectCommand(), newExportCommand())
	addGroup("Watch the fleet at a control centre", newStationsCommand(), newActionsCommand(), newEquipmentCommand(), newAlarmsCommand(), newAcknowledgeCommand(), newResolveCommand())
	addGroup("Set up and run stations", newKeygenCommand(), newFleetCommand(), newNodeCommand(), newTokenCommand(), newStatusCommand(), newDrainCommand())
	addGroup("Test a fleet", newTestbedCommands()...)
	root.AddCommand(newVersionCommand())
}
