package main

import "github.com/spf13/cobra"

// newCommands returns the top-level commands.
func newCommands() []*cobra.Command {
	return []*cobra.Command{
		newCheckCommand(),
		newFleetCommand(),
		newKeygenCommand(),
		newVersionCommand(),
	}
}
