package main

import "github.com/spf13/cobra"

func newFleetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fleet",
		Short: "Work with a fleet and its fleet file",
		// Without RunE, cobra exits with 0 on an unknown subcommand.
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	command.AddCommand(newFleetBuildCommand(), newFleetCheckCommand())
	command.AddCommand(newLocalFleetCommands()...)
	return command
}
