package main

import "github.com/spf13/cobra"

func newFleetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fleet",
		Short: "Work with a fleet and its fleet file",
	}
	command.AddCommand(newFleetBuildCommand(), newFleetCheckCommand(), newFleetSignCommand(), newFleetPublishCommand(), newFleetGetCommand())
	command.AddCommand(newLocalFleetCommands()...)
	return command
}
