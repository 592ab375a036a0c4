package engine_test

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// TestActionScripts runs testdata/actions.txt, whose first lines describe the commands.
func TestActionScripts(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	text, err := os.ReadFile("testdata/actions.txt")
	require.NoError(t, err)
	for _, section := range strings.Split(string(text), "\n== ")[1:] {
		name, body, _ := strings.Cut(section, "\n")
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startScript(t)
			for line := range strings.Lines(body) {
				if line, _, _ = strings.Cut(line, "#"); strings.TrimSpace(line) != "" {
					command, expected, hasResult := strings.Cut(line, "=>")
					actual := s.runCommand(strings.Fields(command))
					require.Equal(t, strings.TrimSpace(expected), actual, "%s (has a result: %t; last error: %v)", strings.TrimSpace(command), hasResult, s.lastError)
				}
			}
		})
	}
}

// actionScript is a fleet whose stations a, b, c and so on are no relays, and are in order of ID. Its reads are asynchronous.
type actionScript struct {
	*testFleet
	stations      []int
	isCut         map[int]bool
	decisions     map[string]decision.ID
	cancellations map[string]decision.CancellationID
	lastError     error
	lastRefusal   decision.RefusalID
	// lastDuration is that of the last open, cancel or read.
	lastDuration time.Duration
}

func startScript(t *testing.T) *actionScript {
	s := &actionScript{
		testFleet: startFleetFrom(t, "stations: 9, towers: 1", func(_ int, config *engine.Config) { config.Archive = nil }),
		isCut:     map[int]bool{}, decisions: map[string]decision.ID{}, cancellations: map[string]decision.CancellationID{},
	}
	_, s.stations = s.splitByRole()
	s.dropDatagrams(func(datagram sim.Datagram) bool { return s.isCut[datagram.From] || s.isCut[datagram.To] })
	s.advance(5 * time.Second)
	return s
}

func (s *actionScript) parseStations(letters string) (stations []int) {
	for _, letter := range letters {
		stations = append(stations, s.stations[letter-'a'])
	}
	return stations
}

func (s *actionScript) parseDuration(text string) time.Duration {
	duration, err := time.ParseDuration(text)
	require.NoError(s.t, err)
	return duration
}

func (s *actionScript) findName(id decision.ID) string {
	for name, named := range s.decisions {
		if named == id {
			return name
		}
	}
	return "unnamed"
}

// runCommand returns what the script must have after the arrow.
func (s *actionScript) runCommand(words []string) (result string) {
	switch command, arguments := words[0], words[1:]; command {
	case "run":
		s.advance(s.parseDuration(arguments[0]))
	case "run-to-commit":
		s.advanceToCommit(s.decisions[arguments[0]], s.parseDuration(arguments[1]))
	case "open", "start":
		return s.openDecision(arguments[0], s.parseStations(arguments[1]), arguments[2:], command == "open")
	case "executed":
		var names []string
		for id := range s.executeTimes {
			names = append(names, s.findName(id))
		}
		slices.Sort(names)
		return cmp.Or(strings.Join(names, " "), "none")
	case "took":
		require.LessOrEqual(s.t, s.lastDuration, s.parseDuration(arguments[0]), "duration of the last call")
	default:
		var results []string
		for _, station := range s.parseStations(arguments[0]) {
			results = append(results, s.runAtStation(command, station, arguments[1:]))
		}
		return strings.Join(slices.Compact(results), ", ")
	}
	return ""
}

func (s *actionScript) runAtStation(command string, station int, arguments []string) (result string) {
	switch command {
	case "cut", "heal":
		s.isCut[station] = command == "cut"
	case "restart":
		s.Kill(station, 100*time.Millisecond, scenario.DiskKeep)
	case "replace":
		s.Kill(station, 100*time.Millisecond, scenario.DiskEmpty)
	case "votes":
		s.votes[station] = map[string]protocol.Vote{"yes": protocol.VoteYes, "no": protocol.VoteNo}[arguments[0]]
	case "fails", "stalls", "full":
		kind := map[string]scenario.FaultKind{"fails": scenario.FaultSwitchFailure, "stalls": scenario.FaultDiskStall, "full": scenario.FaultDiskFull}[command]
		s.applyFault(scenario.FaultSpec{Kind: kind, For: s.parseDuration(arguments[0])}, station)
	case "clock":
		s.stepClock(station, s.parseDuration(arguments[0]))
	case "cancel", "read":
		return s.runSubjectCall(station, engine.Subject{ID: s.decisions[arguments[0]]}, arguments[1:])
	case "report":
		return s.describeError(s.runCall(station, func(now clock.Now, e *engine.Engine) *engine.Call {
			return e.ReportResult(now, s.decisions[arguments[0]], decision.ResultSwitched)
		}).Err)
	case "view", "bound", "caller":
		return s.describeView(command, station, s.decisions[arguments[0]])
	default:
		s.t.Fatalf("unknown command %q", command)
	}
	return ""
}

func (s *actionScript) repeatCall(station int, call func(now clock.Now, e *engine.Engine) error) error {
	err := decision.ErrPending
	for errors.Is(err, decision.ErrPending) {
		s.callEngine(station, func(now clock.Now, e *engine.Engine) { err = call(now, e) })
	}
	return err
}

func (s *actionScript) runTimedCall(station int, start func(now clock.Now, e *engine.Engine) *engine.Call) *engine.Call {
	startedAt := s.Now()
	call := s.runCall(station, start)
	s.lastDuration = s.Now() - startedAt
	return call
}

// describeError returns the code, and the attempt or the cancellations that the error names.
func (s *actionScript) describeError(err error) string {
	refusal, isRefusal := errors.AsType[*decision.Error](err)
	if s.lastError = err; !isRefusal {
		require.NoError(s.t, err)
		return ""
	}
	var names []string
	if s.lastRefusal = cmp.Or(refusal.Refusal, s.lastRefusal); refusal.Refusal != 0 && refusal.Code == decision.CodeConflict {
		names = append(names, map[bool]string{true: "older-refusal", false: "refusal"}[refusal.RefusalAge > s.lastDuration])
	}
	if !refusal.Attempt.IsZero() {
		names = append(names, s.findName(refusal.Attempt))
	}
	for _, cancellation := range refusal.Cancellations {
		names, s.cancellations[cancellation.Caller] = append(names, cancellation.Caller), cancellation.ID
	}
	if len(refusal.ConfirmedBy) > 0 {
		return "partial"
	}
	slices.Sort(names)
	return strings.Join(append([]string{string(refusal.Code)}, names...), " ")
}

// runSubjectCall cancels in the name of arguments[0], or without arguments reads.
func (s *actionScript) runSubjectCall(station int, subject engine.Subject, arguments []string) string {
	call := s.runTimedCall(station, func(now clock.Now, e *engine.Engine) *engine.Call {
		if len(arguments) == 0 {
			return e.ReadAction(now, subject)
		}
		return e.Cancel(now, subject, "crew on the line", arguments[0])
	})
	switch {
	case call.Err != nil:
		return s.describeError(call.Err)
	case len(arguments) > 0:
		s.cancellations[arguments[0]] = call.Cancellation.ID
		return "complete"
	case call.Action.MaySwitch:
		return "may_switch " + s.findName(call.Action.Attempt)
	}
	return "void"
}

func (s *actionScript) describeView(command string, station int, id decision.ID) string {
	var view decision.View
	if err := s.repeatCall(station, func(now clock.Now, e *engine.Engine) (err error) {
		view, err = e.Get(now, id)
		return err
	}); err != nil {
		return s.describeError(err)
	}
	switch other, err := decision.ParseID(view.Note); {
	case command == "bound":
		return strconv.FormatFloat(view.Spec.TotalSplitBound(), 'f', 2, 64)
	case command == "caller":
		return strings.TrimSpace(view.CancelledBy + ": " + view.Note)
	case err == nil:
		return fmt.Sprint(view.Status, " ", view.Reason, " ", s.findName(other))
	case view.Status == decision.StatusNoGo:
		return fmt.Sprint(view.Status, " ", view.Reason)
	}
	return string(view.Status)
}

func (s *actionScript) parseRequest(members []int, options []string) decision.Request {
	request := s.buildRequest(members...)
	for _, option := range options {
		switch name, value, _ := strings.Cut(option, "="); name {
		case "veto":
			request.Vote = protocol.VoteNo
		case "key":
			request.IdempotencyKey = value
		case "centre":
			request.KeyScope, request.Vote = decision.KeyScopeCentres, protocol.VoteNone
		case "use":
			request.KeyUse = decision.KeyUse(value)
		case "retry":
			request.RetryOf = s.decisions[value]
		case "automatic":
			request.IdempotencyKey = decision.FormatAutomaticRetryKey(request.RetryOf.String())
		case "after":
			request.AfterCancellations = append(request.AfterCancellations, s.cancellations[value])
		case "after-refusal":
			request.AfterRefusal = s.lastRefusal
		case "omit":
			request.Members = request.Members[1:]
		case "text":
			request.Action = value
		case "test":
			request.Test = true
		case "scheduled":
			request.Deadline, request.CancelTime = time.Minute, new(40*time.Second)
		case "cancellable":
			request.Deadline, request.CancelTime = 0, new(5*time.Second)
		case "distant":
			request.Deadline, request.CancelTime = 20*time.Minute, new(19*time.Minute)
		case "slow":
			request.Deadline, request.VoteTime = time.Minute, 20*time.Second
		case "infeasible":
			request.Deadline = time.Millisecond
		case "shortest":
			request.Deadline = s.findShortestDeadline(members[0], request)
		default:
			s.t.Fatalf("unknown option %q", option)
		}
	}
	return request
}

// openDecision opens at the first of members. Unless isAwaited it only starts the call.
func (s *actionScript) openDecision(name string, members []int, options []string, isAwaited bool) string {
	request := s.parseRequest(members, options)
	if !isAwaited {
		s.callEngine(members[0], func(now clock.Now, e *engine.Engine) { e.Open(now, request) })
		return ""
	}
	call := s.runTimedCall(members[0], func(now clock.Now, e *engine.Engine) *engine.Call { return e.Open(now, request) })
	switch {
	case call.Err != nil:
		return s.describeError(call.Err)
	case call.IsRepeat:
		return "repeat " + s.findName(call.View.Spec.ID)
	}
	s.decisions[name] = call.ID
	return ""
}
