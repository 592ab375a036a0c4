//go:build station

package main

import (
	"fmt"

	"github.com/spf13/cobra"
)

const (
	buildName    = "station"
	rootHelpHint = `This build is for stations, and leaves out the demo, the simulator and the testbed.`
)

func newTestbedCommands() []*cobra.Command {
	return newOmittedCommands("demo", "run", "sim", "scenario", "proxy", "adversary", "check")
}

func newLocalFleetCommands() []*cobra.Command { return newOmittedCommands("up", "kill", "restart") }

// newOmittedCommands returns hidden commands that only say which build has them.
func newOmittedCommands(names ...string) (commands []*cobra.Command) {
	for _, name := range names {
		commands = append(commands, &cobra.Command{
			Use: name, Hidden: true, DisableFlagParsing: true,
			RunE: func(cmd *cobra.Command, _ []string) error {
				return fmt.Errorf(`this build is for stations and leaves out %q; "go install ./cmd/gonogo" builds the full program`, cmd.CommandPath())
			},
		})
	}
	return commands
}
