package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/server/api/display"
)

const (
	// proposalTimeout bounds the wait of vote and cancel for a proposal that is still in transit.
	proposalTimeout = 5 * time.Second
	// reconcileTimeout covers several exchanges on lossy links.
	reconcileTimeout = 5 * time.Second
	retryInterval    = 100 * time.Millisecond
)

func newVoteCommand() *cobra.Command {
	command := &cobra.Command{Use: "vote ID yes|no", Short: "Cast this station's vote", Args: requireArguments("ID", "yes|no")}
	var request client.VoteRequest
	command.Flags().StringVar(&request.Note, "note", "", "the reason for a no, which every member sees")
	command.Flags().DurationVar((*time.Duration)(&request.MaxSkew), "max-skew", 0, "for a yes: the highest max_skew that the equipment allows")
	return newClientCommand(command, func(ctx context.Context, station *stationSession, args []string) (err error) {
		if request.Vote, err = parseVoteArgument(args[1]); err != nil {
			return err
		}
		return station.updateProposal(ctx, func() (client.Decision, error) { return station.CastVote(ctx, args[0], request) })
	})
}

func newCancelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "cancel ID",
		Short:   "Stop a decision and the other attempts of its action, before its commit time",
		Example: `  gonogo cancel ID --note "crew still on the line"`,
		Args:    requireArguments("ID"),
	}
	note := command.Flags().String("note", "", "the reason, which every member sees")
	return newClientCommand(command, func(ctx context.Context, station *stationSession, args []string) error {
		return station.updateProposal(ctx, func() (client.Decision, error) { return station.Cancel(ctx, args[0], *note) })
	})
}

// updateProposal repeats update while the proposal has not arrived, and prints the decision.
func (s *stationSession) updateProposal(ctx context.Context, update func() (client.Decision, error)) error {
	decision, err := retryOnCode(ctx, s, client.CodeNotFound, proposalTimeout, "the proposal to arrive", update)
	if err != nil {
		return err
	}
	return s.print(decision, display.FormatDecision(decision))
}

func newResultCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "result ID switched|failed",
		Short: "Report what this station's equipment did, in place of its controller",
		Long: `Report what this station's equipment did, in place of its controller.

The first result is final, and other members rely on it. Check the equipment first.`,
		Args: requireArguments("ID", "switched|failed"),
	}
	return newClientCommand(command, func(ctx context.Context, station *stationSession, args []string) error {
		decision, err := station.ReportResult(ctx, args[0], client.Result(strings.ToLower(args[1])))
		if err != nil {
			return err
		}
		return station.print(decision, display.FormatDecision(decision))
	})
}

func parseVoteArgument(text string) (client.Vote, error) {
	vote := client.Vote(strings.ToLower(text))
	if vote != client.VoteYes && vote != client.VoteNo {
		return "", newClientUsageError("vote %q is not yes or no", text)
	}
	return vote, nil
}

func newGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get ID", Short: "Show a decision; the exit code is its state", Args: requireArguments("ID")}
	wait := command.Flags().Bool("wait", false, "wait for the outcome")
	needsConfirmation := addConfirmationFlag(command)
	return newClientCommand(command, func(ctx context.Context, station *stationSession, args []string) (err error) {
		var decision client.Decision
		if *wait || *needsConfirmation {
			decision, err = station.waitForDecision(ctx, args[0], *needsConfirmation)
		} else {
			decision, err = station.Get(ctx, args[0], 0)
		}
		if err != nil {
			return err
		}
		return station.printOutcome(ctx, decision, *needsConfirmation)
	})
}

func addConfirmationFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("wait-for-confirmation", false, "after GO, wait for all members' results; exit with 0 only if all have switched")
}

// waitForDecision also gives an uncertain group reconcileTimeout to compare its outcomes.
func (s *stationSession) waitForDecision(ctx context.Context, id string, needsConfirmation bool) (client.Decision, error) {
	wait := s.WaitForOutcome
	if needsConfirmation {
		wait = s.WaitForConfirmation
	}
	decision, err := wait(ctx, id)
	for deadline := time.Now().Add(reconcileTimeout); err == nil && decision.Group == client.GroupUncertain && time.Now().Before(deadline); {
		time.Sleep(retryInterval)
		decision, err = wait(ctx, id)
	}
	return decision, err
}

func newInspectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "inspect ID",
		Short: "Show the threshold and each member's level, outcome and result, after the deadline",
		Args:  requireArguments("ID"),
	}
	wait := command.Flags().Duration("wait", 5*time.Second, "how long to wait for the decision to end, and then for members to answer; at most 1m")
	return newClientCommand(command, func(ctx context.Context, station *stationSession, args []string) error {
		inspection, err := retryOnCode(ctx, station, client.CodeTooEarly, *wait, "the decision to end", func() (client.Inspection, error) {
			return station.Inspect(ctx, args[0], *wait)
		})
		if err != nil {
			return err
		}
		return station.print(inspection, display.FormatInspection(inspection))
	})
}

// retryOnCode repeats call for up to timeout while the station refuses it with code. awaited names the
// condition in the progress message.
func retryOnCode[T any](ctx context.Context, station *stationSession, code client.ErrorCode, timeout time.Duration, awaited string, call func() (T, error)) (T, error) {
	result, err := call()
	if client.GetErrorCode(err) == code && timeout > 0 {
		fmt.Fprintf(station.stderr, "waiting up to %v for %s\n", timeout, awaited)
	}
	for deadline := time.Now().Add(timeout); client.GetErrorCode(err) == code && time.Now().Before(deadline); result, err = call() {
		select {
		case <-ctx.Done():
			return result, ctx.Err()
		case <-time.After(retryInterval):
		}
	}
	return result, err
}
