package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/server/api/display"
)

// addFilterFlags adds the flags that list and export share, and returns a function that reads them.
func addFilterFlags(command *cobra.Command, defaultSince string) func() (client.Filter, error) {
	var filter client.Filter
	flags := command.Flags()
	readTimeRange := addTimeRangeFlags(command, "creation", defaultSince)
	outcome := flags.String("outcome", "", "only this outcome: pending, go, no_go, abstained, unsaved, recovering or unknown")
	flags.StringVar((*string)(&filter.Group), "group", "", "only this group state: all_go, all_no_go, uncertain or split")
	flags.StringVar((*string)(&filter.Execution), "execution", "", "only this execution state: scheduled, due, executed, missed or unknown")
	flags.StringVar((*string)(&filter.Confirmation), "confirmation", "", "only this confirmation state: pending, completed, failed or unconfirmed")
	flags.StringVar(&filter.Member, "member", "", "only decisions that include this `station`, by its present name or that of the time")
	return func() (_ client.Filter, err error) {
		filter.Outcome = client.Outcome(strings.ReplaceAll(strings.ToLower(*outcome), "-", "_")) // Accepts NO-GO as printed.
		filter.Since, filter.Until, err = readTimeRange()
		return filter, err
	}
}

// addTimeRangeFlags adds --since and --until, which bound the time of eventName, and returns a function that reads them.
func addTimeRangeFlags(command *cobra.Command, eventName, defaultSince string) func() (since, until time.Time, err error) {
	sinceText := command.Flags().String("since", defaultSince, "earliest "+eventName+" `time`: an age (90m, 7d), a UTC date (2027-01-08) or RFC 3339")
	untilText := command.Flags().String("until", "", "exclusive end `time`, in the same forms")
	return func() (since, until time.Time, err error) {
		if since, err = parseTimeFlag("since", *sinceText); err == nil {
			until, err = parseTimeFlag("until", *untilText)
		}
		return since, until, err
	}
}

func parseTimeFlag(name, text string) (time.Time, error) {
	if text == "" {
		return time.Time{}, nil
	}
	if age, err := time.ParseDuration(text); err == nil && age >= 0 {
		return time.Now().Add(-age), nil
	}
	if number, hasSuffix := strings.CutSuffix(text, "d"); hasSuffix {
		if days, err := strconv.ParseUint(number, 10, 16); err == nil {
			return time.Now().UTC().AddDate(0, 0, -int(days)), nil
		}
	}
	for _, layout := range []string{time.RFC3339, time.DateOnly} {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed, nil
		}
	}
	return time.Time{}, newClientUsageError("--%s %q is not an age (90m, 7d), a date (2027-01-08) or an RFC 3339 time", name, text)
}

func newListCommand() *cobra.Command {
	const maxLimit, pageSize, defaultSince = 100_000, 1000, "1h"
	command := &cobra.Command{Use: "list", Short: "List the decisions of the last hour, or since --since, oldest first", Args: cobra.NoArgs}
	readFilter := addFilterFlags(command, defaultSince)
	limit := command.Flags().Int("limit", pageSize, "most decisions to list")
	newestFirst := command.Flags().Bool("newest-first", false, "start with the newest decision")
	return newClientCommand(command, func(ctx context.Context, station *stationSession, _ []string) error {
		filter, err := readFilter()
		if err != nil {
			return err
		}
		if *limit < 1 || *limit > maxLimit {
			return newClientUsageError("--limit %d is outside 1 to %d; use export for more", *limit, maxLimit)
		}
		var decisions []client.Decision
		var warning string
		request := client.ListRequest{Filter: filter, NewestFirst: *newestFirst}
		for hasMore := true; hasMore && len(decisions) < *limit; hasMore = request.PageToken != "" {
			request.Limit = min(pageSize, *limit-len(decisions))
			page, err := station.List(ctx, request)
			if err != nil {
				return err
			}
			if page.Incomplete != "" && page.Incomplete != warning {
				warning = page.Incomplete
				fmt.Fprintln(station.stderr, warning)
			}
			decisions, request.PageToken = append(decisions, page.Decisions...), page.NextPageToken
		}
		if len(decisions) == 0 && !command.Flags().Changed("since") {
			defer fmt.Fprintf(station.stderr, "only the last %s was listed; give --since for earlier decisions\n", defaultSince)
		}
		if request.PageToken != "" {
			omitted := "newer"
			if *newestFirst {
				omitted = "older"
			}
			defer fmt.Fprintf(station.stderr, "stopped at --limit %d; %s decisions exist\n", *limit, omitted)
		}
		if !station.useJSON {
			return station.print(nil, display.FormatList(decisions))
		}
		for _, decision := range decisions {
			if err := station.print(decision, ""); err != nil {
				return err
			}
		}
		return nil
	})
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "export",
		Short:   "Write this station's history to standard output as CSV or JSON Lines",
		Example: "  gonogo export --since 30d > history.csv",
		Args:    cobra.NoArgs,
	}
	readFilter := addFilterFlags(command, "")
	format := command.Flags().String("format", string(client.FormatCSV), "csv or jsonl; --json selects jsonl")
	newClientCommand(command, func(ctx context.Context, station *stationSession, _ []string) error {
		filter, err := readFilter()
		if err != nil {
			return err
		}
		if station.useJSON {
			*format = string(client.FormatJSONLines)
		}
		if err := station.Export(ctx, filter, client.ExportFormat(strings.ToLower(*format)), station.stdout); err != nil {
			return err
		}
		if status, err := station.GetStatus(ctx); err == nil && status.DiskFault != "" {
			fmt.Fprintln(station.stderr, "warning: the export has all that is saved, but the station saves nothing new:", display.Escape(status.DiskFault))
		}
		return nil
	}).MarkFlagsMutuallyExclusive("format", "json")
	return command
}
