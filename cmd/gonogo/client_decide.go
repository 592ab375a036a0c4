package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/api/display"
)

const (
	// proposalTimeout bounds the wait of vote for a proposal that is still in transit.
	proposalTimeout = 5 * time.Second
	retryInterval   = 100 * time.Millisecond
)

// addPlanFlags adds the flags that propose and plan share, and returns a function that reads them.
func addPlanFlags(command *cobra.Command) func() (client.PlanRequest, error) {
	var request client.PlanRequest
	flags := command.Flags()
	flags.StringSliceVarP(&request.Members, "members", "m", nil, "station `names`, separated by commas; this station is added")
	flags.IntVar(&request.Rounds, "rounds", 0, "number of rounds R, for a split bound of 1/R")
	flags.Float64Var(&request.MaxRisk, "max-risk", 0, "highest acceptable split probability, such as 0.01")
	flags.DurationVar((*time.Duration)(&request.Deadline), "deadline", 0, "time from now to execution, such as 20s")
	flags.DurationVar((*time.Duration)(&request.RideThrough), "ride-through", 0, "length of an outage that must not split the group")
	cobra.CheckErr(command.MarkFlagRequired("members"))
	command.MarkFlagsMutuallyExclusive("rounds", "max-risk")
	return func() (client.PlanRequest, error) {
		// The request omits zero values, which would silently select the default.
		isPositive := map[string]bool{"rounds": request.Rounds > 0, "max-risk": request.MaxRisk > 0, "deadline": request.Deadline > 0}
		for name, valid := range isPositive {
			if flags.Changed(name) && !valid {
				return request, newClientUsageError("--%s is %s; it must be above 0", name, flags.Lookup(name).Value)
			}
		}
		for i, name := range request.Members {
			request.Members[i] = strings.TrimSpace(name)
		}
		return request, nil
	}
}

func newProposeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "propose ACTION --members NAMES",
		Short: "Open a decision and wait for its outcome",
		Long: `Open a decision and wait for its outcome.

The planner chooses whichever of risk and deadline is not given, and may leave members under
a second to vote. To vote by hand, give both, such as --max-risk 0.02 --deadline 1m.`,
		Example: `  gonogo propose "close tie 14" --members north,east --max-risk 0.01 --deadline 30s`,
		Args:    requireArguments("ACTION"),
	}
	readPlanRequest := addPlanFlags(command)
	vote := command.Flags().String("vote", "yes", "this station's vote: yes, no, or later to leave it to the controller")
	isTest := command.Flags().Bool("test", false, "run in full and never execute")
	idempotencyKey := command.Flags().String("idempotency-key", "", "a repeated request with this `key` returns the first decision")
	noWait := command.Flags().Bool("no-wait", false, "exit with 0 once the decision is opened")
	return newClientCommand(command, func(ctx context.Context, station *stationSession, args []string) error {
		plan, err := readPlanRequest()
		if err != nil {
			return err
		}
		request := client.OpenRequest{
			Members: plan.Members, Rounds: plan.Rounds, MaxRisk: plan.MaxRisk, Deadline: plan.Deadline, RideThrough: plan.RideThrough,
			Action: args[0], Test: *isTest, IdempotencyKey: *idempotencyKey,
		}
		if !strings.EqualFold(*vote, "later") {
			if request.Vote, err = parseVoteArgument(*vote); err != nil {
				return err
			}
		}
		opened, err := station.Open(ctx, request)
		if err != nil {
			return err
		}
		if *noWait {
			return station.print(opened, display.FormatDecision(opened))
		}
		fmt.Fprintf(station.stderr, "opened %s; members have %v to vote, and the deadline is in %v\n",
			display.Escape(opened.ID), opened.VoteBy.Sub(opened.CreatedAt), opened.ExecuteAt.Sub(opened.CreatedAt))
		decided, err := station.WaitForOutcome(ctx, opened.ID)
		if err != nil {
			// Not the error's own exit code: busy or unavailable would suggest that nothing was opened.
			message := fmt.Sprintf("decision %s is open, but its outcome was not read: %v", opened.ID, cmp.Or(context.Cause(ctx), err))
			return &clientExitError{code: exitCodeNoOutcome, message: display.Escape(message)}
		}
		return station.printOutcome(decided)
	})
}

func newVoteCommand() *cobra.Command {
	command := &cobra.Command{Use: "vote ID yes|no", Short: "Cast this station's vote, which is final", Args: requireArguments("ID", "yes|no")}
	return newClientCommand(command, func(ctx context.Context, station *stationSession, args []string) error {
		vote, err := parseVoteArgument(args[1])
		if err != nil {
			return err
		}
		decision, err := retryOnCode(ctx, station, client.CodeNotFound, proposalTimeout, "the proposal to arrive", func() (client.Decision, error) {
			return station.Vote(ctx, args[0], vote)
		})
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
	command := &cobra.Command{Use: "get ID", Short: "Show a decision; the exit code is its outcome", Args: requireArguments("ID")}
	wait := command.Flags().Bool("wait", false, "wait for the outcome")
	return newClientCommand(command, func(ctx context.Context, station *stationSession, args []string) (err error) {
		var decision client.Decision
		if *wait {
			decision, err = station.WaitForOutcome(ctx, args[0])
		} else {
			decision, err = station.Get(ctx, args[0], 0)
		}
		if err != nil {
			return err
		}
		return station.printOutcome(decision)
	})
}

func newPlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "plan --members NAMES",
		Short: "Show a group's trade-off between deadline and risk, without opening a decision",
		Args:  cobra.NoArgs,
	}
	readPlanRequest := addPlanFlags(command)
	return newClientCommand(command, func(ctx context.Context, station *stationSession, _ []string) error {
		request, err := readPlanRequest()
		if err != nil {
			return err
		}
		plans, err := station.Plan(ctx, request)
		if refusal, ok := errors.AsType[*client.Error](err); ok && len(refusal.Alternatives) > 0 && !station.useJSON {
			err = errors.Join(err, station.print(nil, display.FormatPlans(client.PlanTable{Alternatives: refusal.Alternatives})))
		}
		if err != nil {
			return err
		}
		return station.print(plans, display.FormatPlans(plans))
	})
}

func newInspectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "inspect ID",
		Short: "Show the threshold and each member's level, outcome and execution, after the deadline",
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
