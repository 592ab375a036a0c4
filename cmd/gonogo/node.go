package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/internal/daemon"
)

func newNodeCommand() *cobra.Command {
	var configPath string
	node := &cobra.Command{
		Use:   "node",
		Short: "Run a station",
		Long: `Run a station until it has drained.

SIGHUP reloads the fleet file, the key, the API token and the TLS certificate.
SIGTERM or Ctrl-C drains: the station refuses new decisions and exits after the live ones.
A second such signal exits at once.`,
		Example: "  gonogo node --config " + defaultStationConfigFile,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			signals := daemon.NotifySignals()
			config, err := daemon.LoadConfig(configPath)
			if err != nil {
				return err
			}
			daemon.TuneRuntime()
			// The first signal cancels the command's context, and must only start a drain.
			return daemon.Run(context.WithoutCancel(cmd.Context()), config, daemon.Options{Signals: signals})
		},
	}
	node.PersistentFlags().StringVarP(&configPath, "config", "c", defaultStationConfigFile, "configuration `file`")
	node.AddCommand(&cobra.Command{
		Use:   "check",
		Short: "Check a station's configuration and the files that it names, changing nothing",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			summary, err := daemon.CheckConfig(configPath)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s is valid: %s\n", configPath, summary)
			return err
		},
	})
	return node
}
