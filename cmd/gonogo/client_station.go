package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/server/api/display"
)

func newEventsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "events",
		Short: "Print this station's events until interrupted",
		Long: `Print this station's events until interrupted, reconnecting as needed.

By default this is an observer: it never receives execute and has no effect on the station.
With --controller it does receive execute, and the station lets its groups reach GO. Use that
only if whatever reads the output switches the equipment and then runs "gonogo result".
Unless the output is a terminal, it then has a numbered heartbeat every second. The program
that switches must write each number, as a line, to this command's standard input. The command
connects after the first answer, and the station holds its groups back while one is missing:

  mkfifo answers
  gonogo events --controller < answers | PROGRAM > answers`,
		Args: cobra.NoArgs,
	}
	isController := command.Flags().Bool("controller", false, "receive execute events, as the station's controller")
	readsAnswers := command.Flags().Bool("read-answers", false, "with --controller, require answers to heartbeats also if the output is a terminal")
	count := command.Flags().Uint("count", 0, "exit after this many events")
	return newClientCommand(command, func(ctx context.Context, station *stationSession, _ []string) error {
		var lastMessage string
		options := client.StreamOptions{Role: client.RoleObserver, OnDisconnect: func(err error) {
			if message := display.FormatError(err); message != lastMessage {
				lastMessage = message
				fmt.Fprintln(station.stderr, "reconnecting:", message)
			}
		}}
		if *readsAnswers && !*isController {
			return newClientUsageError("--read-answers requires --controller")
		}
		if *isController {
			options.Role = client.RoleController
		}
		if *readsAnswers || *isController && isReadByProgram(station.stdout) {
			answers := startHeartbeatAnswers(ctx, station, command.InOrStdin())
			// A new stream counts as a controller before its first heartbeat.
			if err := answers.waitForAnswer(ctx); err != nil {
				return err
			}
			options.CheckLiveness = answers.waitForAnswer
		}
		stream := station.NewStream(ctx, options)
		defer stream.Close()
		if err := stream.Connect(); err != nil {
			return err
		}
		for printedCount := uint(0); *count == 0 || printedCount < *count; printedCount++ {
			event, err := stream.Next()
			if errors.Is(err, context.Canceled) {
				return nil
			}
			if err == nil && *isController {
				stream.WatchExecute(event.Decision)
			}
			if err == nil {
				lastMessage, err = "", station.print(event, display.FormatEvent(event, time.Now()))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "Show a station's readiness, alarms, load, and delay and loss to each peer", Args: cobra.NoArgs}
	return newClientCommand(command, func(ctx context.Context, station *stationSession, _ []string) error {
		status, err := station.GetStatus(ctx)
		if err != nil {
			return err
		}
		if err := station.print(status, display.FormatStatus(status)); err != nil || status.Ready {
			return err
		}
		return &clientExitError{code: exitCodeUnavailable}
	})
}

func newDrainCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "drain",
		Short: "Stop a station without affecting any decision",
		Long: `Make a station refuse new work, hand over relaying, and exit once its decisions have
executed. The command returns when the process has stopped serving its API.`,
		Args: cobra.NoArgs,
	}
	noWait := command.Flags().Bool("no-wait", false, "return once draining has started")
	timeout := command.Flags().Duration("timeout", 0, "fail if the station is still running after this long; it keeps draining")
	return newClientCommand(command, func(ctx context.Context, station *stationSession, _ []string) error {
		status, err := station.Drain(ctx)
		if err != nil {
			return err
		}
		name := display.Escape(status.Station)
		if err := station.print(status, fmt.Sprintf("draining %s: %d live decisions, %d relayed\n", name, status.LiveDecisions, status.RelayedDecisions)); err != nil || *noWait {
			return err
		}
		if *timeout > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, *timeout)
			defer cancel()
		}
		if err := waitForStationExit(ctx, station.Client, status.StartedAt); err != nil {
			return fmt.Errorf("%s is still draining: %w", name, err)
		}
		if !station.useJSON {
			fmt.Fprintln(station.stdout, name, "has stopped")
		}
		return nil
	})
}

// waitForStationExit waits until the process that started at startedAt has ended. A refused
// connection or a newer process proves that; a timeout does not.
func waitForStationExit(ctx context.Context, station *client.Client, startedAt time.Time) error {
	for {
		status, err := station.GetStatus(ctx)
		if errors.Is(err, syscall.ECONNREFUSED) || (err == nil && !status.StartedAt.Equal(startedAt)) {
			return nil
		}
		if client.IsTimeout(err) {
			return cmp.Or(ctx.Err(), err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(200 * time.Millisecond):
		}
	}
}
