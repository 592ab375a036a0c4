package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/server/api/display"
)

func newStationsCommand() *cobra.Command {
	command := &cobra.Command{Use: "stations", Short: "List every station's last contact, version, fleet revision, controller and megabytes this month", Args: cobra.NoArgs}
	return newClientCommand(command, func(ctx context.Context, centre *stationSession, _ []string) error {
		fleet, err := centre.ListStations(ctx)
		if err != nil {
			return err
		}
		return printRows(centre, fleet.Stations, display.FormatStations(fleet.Stations))
	})
}

func newAlarmsCommand() *cobra.Command {
	command := &cobra.Command{Use: "alarms", Short: "List the fleet's open alarms, most severe first, and the acknowledged ones of unresolved incidents", Args: cobra.NoArgs}
	limit := command.Flags().Int("limit", 100, "most alarms of each type, up to 2000")
	command.AddCommand(newAlarmHistoryCommand())
	return newClientCommand(command, func(ctx context.Context, centre *stationSession, _ []string) error {
		if *limit < 1 {
			return newClientUsageError("--limit is %d; it must be above 0", *limit)
		}
		list, err := centre.ListAlarms(ctx, *limit)
		if err != nil {
			return err
		}
		omittedCount := -len(list.Alarms)
		for _, count := range list.Counts {
			omittedCount += count
		}
		// The table says so itself.
		if centre.useJSON && omittedCount > 0 {
			defer fmt.Fprintf(centre.stderr, "stopped at --limit %d; %d more open alarms exist\n", *limit, omittedCount)
		}
		if centre.useJSON && list.MoreAcknowledged {
			defer fmt.Fprintf(centre.stderr, "stopped at --limit %d; more acknowledged incidents exist\n", *limit)
		}
		if list.Incomplete != "" {
			fmt.Fprintln(centre.stderr, display.Escape("the list may be incomplete: "+list.Incomplete))
		}
		return printRows(centre, slices.Concat(list.Alarms, list.Acknowledged), display.FormatAlarmList(list))
	})
}

// printRows writes each row as a line of JSON, or else table.
func printRows[T client.StationState | client.Alarm | client.CatalogueEntry](session *stationSession, rows []T, table string) error {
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

func newAlarmHistoryCommand() *cobra.Command {
	const maxLimit, pageSize = 100_000, 1000
	command := &cobra.Command{Use: "history", Short: "List open and past alarms with onset, end and acknowledgement, newest first", Args: cobra.NoArgs}
	var request client.AlarmHistoryRequest
	flags := command.Flags()
	readTimeRange := addTimeRangeFlags(command, "onset", "")
	flags.StringVar((*string)(&request.About), "about", "", "only alarms about a decision, or a station")
	flags.StringVar((*string)(&request.Type), "type", "", "only this type, such as failed or silent")
	flags.StringVar(&request.Member, "member", "", "only the alarms of this `station`, and of its decisions")
	limit := flags.Int("limit", pageSize, "most alarms to list")
	return newClientCommand(command, func(ctx context.Context, centre *stationSession, _ []string) (err error) {
		if *limit < 1 || *limit > maxLimit {
			return newClientUsageError("--limit %d is outside 1 to %d", *limit, maxLimit)
		}
		if request.Since, request.Until, err = readTimeRange(); err != nil {
			return err
		}
		request.About, request.Type = toLower(request.About), toLower(request.Type)
		var alarms []client.Alarm
		for hasMore := true; hasMore && len(alarms) < *limit; hasMore = request.PageToken != "" {
			request.Limit = min(pageSize, *limit-len(alarms))
			page, err := centre.ListAlarmHistory(ctx, request)
			if err != nil {
				return err
			}
			if page.Incomplete != "" && request.PageToken == "" {
				fmt.Fprintln(centre.stderr, display.Escape(page.Incomplete))
			}
			alarms, request.PageToken = append(alarms, page.Alarms...), page.NextPageToken
		}
		if request.PageToken != "" {
			defer fmt.Fprintf(centre.stderr, "stopped at --limit %d; older alarms exist\n", *limit)
		}
		return printRows(centre, alarms, display.FormatAlarmHistory(alarms))
	})
}

func addAlarmNumbersFlag(command *cobra.Command, numbers *[]int) {
	command.Flags().IntSliceVar(numbers, "alarm", nil, "`numbers` of the alarms that you have seen in gonogo alarms (default: those that the decision raised first)")
}

func newAcknowledgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "acknowledge ID...", Short: "Mark alarms of decisions as seen at this centre; the incidents stay until they are resolved", Args: cobra.MinimumNArgs(1),
	}
	var numbers []int
	addAlarmNumbersFlag(command, &numbers)
	return newClientCommand(command, func(ctx context.Context, centre *stationSession, ids []string) error {
		for _, id := range ids {
			decision, err := centre.AcknowledgeAlarms(ctx, id, numbers...)
			if err != nil {
				return err
			}
			page, err := centre.ListDecisionAlarms(ctx, id)
			if err != nil {
				return err
			}
			if err := centre.print(decision, display.FormatRemainingAlarms(decision.ID, page.Alarms)); err != nil {
				return err
			}
		}
		return nil
	})
}

func newResolveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "resolve ID --note TEXT", Short: "Close a decision's incident, so that its members' controllers release their interlocks", Args: cobra.ExactArgs(1),
		Long: "Close the incident of a decision whose equipment has been checked. This is final.\n" +
			"Each member with no known result must be in --switched or --failed. The record marks these results as manual.",
		Example: `  gonogo resolve ID --note "crew found breaker 12 open" --switched north`,
	}
	var request client.ResolveRequest
	flags := command.Flags()
	flags.StringVar(&request.Note, "note", "", "what was checked or done; every member sees it")
	listsByResult := map[client.Result]*[]string{
		client.ResultSwitched: flags.StringArray("switched", nil, "`names` of the members whose equipment is in the position that the action asks for"),
		client.ResultFailed:   flags.StringArray("failed", nil, "`names` of the members whose equipment is not"),
	}
	addAlarmNumbersFlag(command, &request.Alarms)
	command.MarkFlagsOneRequired("note")
	return newClientCommand(command, func(ctx context.Context, centre *stationSession, ids []string) error {
		for result, lists := range listsByResult {
			for _, list := range *lists {
				names, err := splitNames(list)
				if err != nil {
					return newClientUsageError("--%s %q is not a list of station names", result, list)
				}
				for _, name := range names {
					request.ManualResults = append(request.ManualResults, client.ManualResult{Station: name, Result: result})
				}
			}
		}
		decision, err := centre.Resolve(ctx, ids[0], request)
		if err != nil {
			return err
		}
		for _, state := range decision.MemberStates {
			hasSwitched := state.Result == client.ResultSwitched || decision.Confirmation == client.ConfirmationCompleted
			if hasSwitched && slices.Contains(request.ManualResults, client.ManualResult{Station: state.Station, Result: client.ResultFailed}) {
				fmt.Fprintln(centre.stderr, display.Escape(state.Station+" is entered as failed, but has reported switched; check its equipment again"))
			}
		}
		return centre.print(decision, display.FormatDecision(decision))
	})
}
