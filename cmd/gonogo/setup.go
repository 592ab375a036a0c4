package main

import "github.com/spf13/cobra"

func newFleetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fleet",
		Short: "Build and check fleet files, or start a local fleet",
		// Without RunE, cobra exits with 0 on an unknown subcommand.
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	command.AddCommand(newFleetBuildCommand(), newFleetCheckCommand(), newFleetUpCommand(), newFleetKillCommand(), newFleetRestartCommand())
	return command
}
