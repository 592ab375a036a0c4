package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/api/display"
)

func newStationsCommand() *cobra.Command {
	command := &cobra.Command{Use: "stations", Short: "List every station's last contact, version, fleet revision and controller", Args: cobra.NoArgs}
	return newClientCommand(command, func(ctx context.Context, centre *stationSession, _ []string) error {
		fleet, err := centre.ListStations(ctx)
		if err != nil {
			return err
		}
		return printRows(centre, fleet.Stations, display.FormatStations(fleet.Stations))
	})
}

func newAlarmsCommand() *cobra.Command {
	command := &cobra.Command{Use: "alarms", Short: "List the fleet's open alarms, most severe first", Args: cobra.NoArgs}
	limit := command.Flags().Int("limit", 100, "most alarms of each type, up to 2000")
	return newClientCommand(command, func(ctx context.Context, centre *stationSession, _ []string) error {
		if *limit < 1 {
			return newClientUsageError("--limit is %d; it must be above 0", *limit)
		}
		list, err := centre.ListAlarms(ctx, *limit)
		if err != nil {
			return err
		}
		return printRows(centre, list.Alarms, display.FormatAlarmList(list))
	})
}

// printRows writes each row as a line of JSON, or else table.
func printRows[T client.StationState | client.Alarm](session *stationSession, rows []T, table string) error {
	if !session.useJSON {
		return session.print(nil, table)
	}
	for _, row := range rows {
		if err := session.print(row, ""); err != nil {
			return err
		}
	}
	return nil
}

func newAcknowledgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "acknowledge ID...", Short: "Close the open alarms of decisions, once their equipment has been checked", Args: cobra.MinimumNArgs(1),
	}
	return newClientCommand(command, func(ctx context.Context, centre *stationSession, ids []string) error {
		for _, id := range ids {
			decision, err := centre.AcknowledgeAlarms(ctx, id)
			if err == nil {
				err = centre.print(decision, fmt.Sprintf("%s has no open alarm now\n", display.Escape(decision.ID)))
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}
