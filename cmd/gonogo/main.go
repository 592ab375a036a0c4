// Command gonogo runs a station, talks to one, and tests a fleet of them.
package main

import (
	"os"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "gonogo", SilenceUsage: true}
	root.AddCommand(newCommands()...)
	if root.Execute() != nil {
		os.Exit(1)
	}
}
