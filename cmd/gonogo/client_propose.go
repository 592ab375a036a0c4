package main

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/server/api/display"
)

// addPlanFlags adds the flags that propose and plan share, and returns a function that reads them.
func addPlanFlags(command *cobra.Command) func() (client.PlanRequest, error) {
	var request client.PlanRequest
	flags := command.Flags()
	memberLists := flags.StringArrayP("members", "m", nil, "station `names`, separated by commas; this station is added, but with --idempotency-key a group of more than two must name it")
	flags.StringArrayVar(&request.Members, "member", nil, "one station `name`, which may contain commas; can be repeated")
	flags.IntVar(&request.Rounds, "rounds", 0, "number of rounds R, for a split bound of 1/R")
	flags.Float64Var(&request.MaxRisk, "max-risk", 0, "highest acceptable split probability, such as 0.01")
	flags.DurationVar((*time.Duration)(&request.Deadline), "deadline", 0, "time from now to execution, such as 20s")
	executeAt := flags.String("execute-at", "", "`time` of execution, such as 2027-01-08T07:00:00Z")
	flags.DurationVar((*time.Duration)(&request.VoteTime), "vote-time", 0, "least time that each member gets to vote (default 1s)")
	flags.DurationVar((*time.Duration)(&request.RideThrough), "ride-through", 0, "length of an outage of links or relays that must not split the group")
	flags.StringVar((*string)(&request.Execution), "execution", "", "`mode`: fixed switches at the deadline, earliest as soon as possible before it (default fixed)")
	flags.DurationVar((*time.Duration)(&request.MaxSkew), "max-skew", 0, "with --execution earliest: how long before the others a member may switch, at most 2s")
	cancelTime := flags.Duration("cancel-time", 0, "least time in which members can cancel (default: all but the last minute with --execute-at and no risk, else 0s)")
	flags.StringVar((*string)(&request.Priority), "priority", "", "`priority` in overload: normal or urgent (default normal)")
	minGo := flags.Float64("min-go", decision.DefaultMinGo, "lowest acceptable predicted GO probability")
	command.MarkFlagsMutuallyExclusive("rounds", "max-risk")
	command.MarkFlagsMutuallyExclusive("deadline", "execute-at")
	return func() (_ client.PlanRequest, err error) {
		if !(*minGo >= 0 && *minGo <= 1) { // JSON cannot carry NaN or an infinity to the station.
			return request, newClientUsageError("--min-go is %v; it must be from 0 to 1", *minGo)
		}
		// The request omits zero values, which would silently select the default.
		isPositive := map[string]bool{
			"rounds": request.Rounds > 0, "max-risk": request.MaxRisk > 0, "deadline": request.Deadline > 0, "vote-time": request.VoteTime > 0,
		}
		for name, valid := range isPositive {
			if flags.Changed(name) && !valid {
				return request, newClientUsageError("--%s is %s; it must be above 0", name, flags.Lookup(name).Value)
			}
		}
		if flags.Changed("cancel-time") {
			request.CancelTime = (*client.Duration)(cancelTime)
		}
		if flags.Changed("min-go") {
			request.MinGo = minGo
		}
		request.Execution, request.Priority = toLower(request.Execution), toLower(request.Priority)
		if *executeAt != "" {
			if request.ExecuteAt, err = time.Parse(time.RFC3339, *executeAt); err != nil || request.ExecuteAt.IsZero() {
				return request, newClientUsageError("--execute-at %q is not a future RFC 3339 time with a zone, such as 2027-01-08T07:00:00Z", *executeAt)
			}
		}
		for _, list := range *memberLists {
			names, err := splitNames(list)
			if err != nil {
				return request, err
			}
			request.Members = append(request.Members, names...)
		}
		return request, nil
	}
}

func toLower[T ~string](text T) T { return T(strings.ToLower(string(text))) }

// splitNames reads list as CSV. Unlike pflag, it allows spaces around names, quotes inside them, and several lines.
func splitNames(list string) (names []string, _ error) {
	reader := csv.NewReader(strings.NewReader(list))
	reader.TrimLeadingSpace, reader.LazyQuotes, reader.FieldsPerRecord = true, true, -1
	rows, err := reader.ReadAll()
	if err != nil || len(rows) == 0 {
		return nil, newClientUsageError("--members %q is not a list of station names", list)
	}
	for _, row := range rows {
		for _, name := range row {
			names = append(names, strings.TrimSpace(name))
		}
	}
	return names, nil
}

func newProposeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "propose ACTION [--members NAMES]",
		Short: "Open a decision and wait for its outcome",
		Long: `Open a decision and wait for its outcome.

Without --members the group is the one that the controllers give the action: see gonogo actions.

Every member's controller votes, this station's too. The planner chooses whichever of risk and
deadline is not given. If people vote, allow for that with --vote-time, such as --vote-time 2m.

GO comes before the equipment switches. For a step that depends on this one, use
--wait-for-confirmation.`,
		Example: `  gonogo propose "close tie 14" --members north,east --max-risk 0.01 --deadline 30s
  gonogo propose "open 7" -m east --wait-for-confirmation && gonogo propose "close 9" -m west`,
		Args: requireArguments("ACTION"),
	}
	readPlanRequest := addPlanFlags(command)
	var request client.OpenRequest
	flags := command.Flags()
	votes := flags.StringArray("vote", nil, "this station's `vote`: yes, no, or later to leave it to its controller (default later; yes with --test)")
	flags.StringVar(&request.Note, "note", "", "the reason for --vote no, which every member sees")
	flags.BoolVar(&request.Test, "test", false, "run in full and never execute")
	flags.StringVar(&request.RetryOf, "retry-of", "", "`ID` of the latest attempt; refused while any attempt of the action may have switched anything")
	flags.StringSliceVar(&request.AfterCancellations, "after-cancellation", nil, "`ID` of a cancellation that this retry overrides; can be repeated")
	flags.StringVar(&request.IdempotencyKey, "idempotency-key", "", "a repeated request with this `key` returns the first decision")
	flags.StringVar(&request.AfterRefusal, "after-refusal", "", "`ID` of a refusal of the key that this request overrides, if that is not provably older than the command")
	maxAttempts := flags.Int("attempts", 1, "most attempts: a NO-GO of the whole group is retried unless it was cancelled, and the risks add")
	noWait := flags.Bool("no-wait", false, "exit with 0 once the decision is opened")
	needsConfirmation := addConfirmationFlag(command)
	command.MarkFlagsMutuallyExclusive("no-wait", "wait-for-confirmation")
	command.MarkFlagsMutuallyExclusive("no-wait", "attempts")
	return newClientCommand(command, func(ctx context.Context, station *stationSession, args []string) error {
		request.IssuedAt = time.Now()
		_, retryOfErr := decision.ParseID(request.RetryOf)
		station.isAdmissionRequest, station.hasValidRetryOf = true, retryOfErr == nil
		plan, err := readPlanRequest()
		if err != nil {
			return err
		}
		request.Action, request.Members, request.Rounds, request.MaxRisk = args[0], plan.Members, plan.Rounds, plan.MaxRisk
		request.Deadline, request.ExecuteAt, request.VoteTime, request.RideThrough = plan.Deadline, plan.ExecuteAt, plan.VoteTime, plan.RideThrough
		request.Execution, request.CancelTime, request.Priority, request.MinGo = plan.Execution, plan.CancelTime, plan.Priority, plan.MinGo
		request.MaxSkew = plan.MaxSkew
		if request.Vote, err = chooseOwnVote(*votes, request.Test); err != nil {
			return err
		}
		if *maxAttempts < 1 {
			return newClientUsageError("--attempts is %d; it must be at least 1", *maxAttempts)
		}
		if flags.Changed("after-cancellation") && request.RetryOf == "" {
			return newClientUsageError("--after-cancellation needs --retry-of")
		}
		if flags.Changed("after-refusal") && request.IdempotencyKey == "" {
			return newClientUsageError("--after-refusal needs --idempotency-key")
		}
		if len(request.Members) == 0 {
			if err := station.fillGroup(ctx, &request); err != nil {
				return err
			}
		}
		if *noWait {
			return station.openWithoutWaiting(ctx, request)
		}
		decided, err := station.runAttempts(ctx, request, *maxAttempts, *needsConfirmation)
		if err != nil {
			return err
		}
		return station.printOutcome(ctx, decided, *needsConfirmation)
	})
}

func (s *stationSession) openWithoutWaiting(ctx context.Context, request client.OpenRequest) error {
	opened, err := s.Open(ctx, request)
	if err != nil {
		return err
	}
	if opened.Repeated {
		fmt.Fprint(s.stderr, display.FormatOpening(opened))
	}
	return s.print(opened, display.FormatDecision(opened))
}

// chooseOwnVote returns the empty vote to leave it to the controller, which alone knows the interlocks.
func chooseOwnVote(flagValues []string, isTest bool) (client.Vote, error) {
	switch {
	case len(flagValues) > 1:
		return "", newClientUsageError("--vote is given %d times", len(flagValues))
	case len(flagValues) == 0 && isTest:
		return client.VoteYes, nil
	case len(flagValues) == 0 || strings.EqualFold(flagValues[0], "later"):
		return "", nil
	default:
		return parseVoteArgument(flagValues[0])
	}
}

func newPlanCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "plan --members NAMES",
		Short: "Show a group's trade-off between deadline and risk, without opening a decision",
		Args:  cobra.NoArgs,
	}
	readPlanRequest := addPlanFlags(command)
	command.MarkFlagsOneRequired("members", "member")
	return newClientCommand(command, func(ctx context.Context, station *stationSession, _ []string) error {
		station.isAdmissionRequest = true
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
