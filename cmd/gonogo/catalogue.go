package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/centre/catalogue"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/server/api/display"
)

func newActionsCommand() *cobra.Command {
	command := &cobra.Command{Use: "actions [TEXT]", Short: "List the controllers' actions whose text contains TEXT, with their groups", Args: cobra.MaximumNArgs(1)}
	var request client.CatalogueRequest
	command.Flags().BoolVar(&request.WarningsOnly, "warnings", false, "only those on which the members disagree")
	command.Flags().IntVar(&request.Limit, "limit", 1000, "most actions to list, up to 10000")
	return newClientCommand(command, func(ctx context.Context, node *stationSession, args []string) error {
		if request.Search = strings.Join(args, ""); request.Limit < 1 {
			return newClientUsageError("--limit is %d; it must be above 0", request.Limit)
		}
		listed, err := node.ListActions(ctx, request)
		if err != nil {
			return err
		}
		if listed.Incomplete != "" {
			defer fmt.Fprintln(node.stderr, display.Escape(listed.Incomplete))
		}
		if listed.Truncated {
			defer fmt.Fprintf(node.stderr, "stopped at --limit %d; more actions exist\n", request.Limit)
		}
		return printRows(node, listed.Actions, display.FormatCatalogue(listed.Actions))
	})
}

func newEquipmentCommand() *cobra.Command {
	command := &cobra.Command{Use: "equipment [STATION]", Short: "Show a station's devices with their positions, and its part of each action", Args: cobra.MaximumNArgs(1)}
	return newClientCommand(command, func(ctx context.Context, node *stationSession, args []string) error {
		equipment, err := node.GetEquipment(ctx, strings.Join(args, ""))
		if err != nil {
			return err
		}
		return node.print(equipment, display.FormatEquipment(equipment))
	})
}

// fillGroup gives a request with no members the group that the catalogue has for its action.
func (s *stationSession) fillGroup(ctx context.Context, request *client.OpenRequest) error {
	listed, err := s.ListActions(ctx, client.CatalogueRequest{Action: request.Action})
	if err != nil {
		return err
	}
	request.Members, err = catalogue.FindGroup(request.Action, listed)
	if refusal, isRefused := errors.AsType[*decision.Error](err); isRefused && request.IdempotencyKey != "" {
		// The catalogue may have changed since an earlier run with this key.
		return &clientExitError{code: exitCodeIndeterminate, message: display.Escape(refusal.Message) + "; repeat the request with --members"}
	} else if isRefused {
		return newClientUsageError("%s; give --members", display.Escape(refusal.Message))
	}
	for _, entry := range listed.Actions {
		for _, warning := range entry.Warnings {
			fmt.Fprintln(s.stderr, "warning:", display.Escape(warning))
		}
	}
	return nil
}
