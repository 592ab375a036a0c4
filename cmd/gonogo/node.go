package main

import (
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/internal/server/daemon"
)

func newNodeCommand() *cobra.Command {
	var configPath string
	var nodePID int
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
			cmd.Root().SetErr(daemon.TimeoutWriter{Output: cmd.ErrOrStderr()})
			reloads, err := daemon.ListenForReloads()
			if err != nil {
				fmt.Fprintln(cmd.ErrOrStderr(), `warning: "gonogo node reload" will not get a result:`, err)
			} else {
				defer reloads.Close()
			}
			// The first signal cancels the command's context, and must only start a drain.
			return daemon.Run(context.WithoutCancel(cmd.Context()), config, daemon.Options{Signals: signals, ReloadListener: reloads})
		},
	}
	node.PersistentFlags().StringVarP(&configPath, "config", "c", defaultStationConfigFile, "configuration `file`")
	node.AddCommand(&cobra.Command{
		Use:   "check",
		Short: "Check a station's configuration and the files that it names, changing nothing",
		Long: `Check a station's configuration and the files that it names, changing nothing.

The station's user must be able to read those files and to write to the data directory.
Run by root, the check switches to the owner of the key file.
If the node is running, the check also fails on a change of its name or role, which needs a restart.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := daemon.SwitchToStationUser(configPath); err != nil {
				return err
			}
			summary, err := daemon.CheckConfig(configPath)
			if err == nil {
				err = checkReloadable(cmd.Context(), configPath)
			}
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s is valid: %s\n", configPath, summary)
			return err
		},
	}, &cobra.Command{
		Use:   "reload PID",
		Short: "Reload a running node as SIGHUP does, and fail if it refuses a file",
		Args: cobra.MatchAll(requireArguments("PID"), func(_ *cobra.Command, args []string) error {
			pid, err := strconv.ParseInt(args[0], 10, 32)
			if nodePID = int(pid); err != nil || pid < 1 {
				return fmt.Errorf("PID is %q, expected a positive whole number", args[0])
			}
			return nil
		}),
		RunE: func(cmd *cobra.Command, _ []string) error { return daemon.RequestReload(cmd.Context(), nodePID) },
	}, &cobra.Command{
		Use:   "wait-for-clock",
		Short: "Wait until a time daemon has synchronized the clock, or fail 3 minutes after boot",
		Args:  cobra.NoArgs,
		RunE:  func(cmd *cobra.Command, _ []string) error { return daemon.WaitForClockSync(cmd.Context()) },
	})
	return node
}
