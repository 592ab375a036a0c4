package centre_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// TestActionScripts runs the cases of testdata/actions on a virtualFleet. testdata/actions/README.md has their syntax.
func TestActionScripts(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	paths, err := filepath.Glob("testdata/actions/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, script := range strings.Split("\n"+string(text), "\n== ")[1:] {
			title, body, _ := strings.Cut(script, "\n")
			for name, body := range expandVariants(title, body) {
				t.Run(strings.TrimSuffix(filepath.Base(path), ".txt")+"/"+name, func(t *testing.T) {
					t.Parallel()
					runActionScript(t, body)
				})
			}
		}
	}
}

// expandVariants returns body for each combination of the values in its leading "for" lines.
func expandVariants(name, body string) map[string]string {
	line, rest, _ := strings.Cut(body, "\n")
	words := strings.Fields(line)
	if words[0] != "for" {
		return map[string]string{name: body}
	}
	variants, values := map[string]string{}, words[3:]
	if isRaceBuild {
		values = values[:1]
	}
	for _, value := range values {
		variables, parts, expanded := strings.Split(words[1], ","), strings.Split(value, "/"), rest
		for index, variable := range variables {
			expanded = strings.ReplaceAll(expanded, "$"+variable, parts[index])
		}
		maps.Copy(variants, expandVariants(name+" "+words[1]+"="+strings.Join(parts, ","), expanded))
	}
	return variants
}

// scriptRun is the state of one case.
type scriptRun struct {
	*virtualFleet
	// line is the command in progress.
	line  string
	calls map[string]*scriptCall
	// restoreReports undoes drop-reports.
	restoreReports func()
}

// scriptCall is an operator's call. The fields below done are valid once that is closed.
type scriptCall struct {
	request decision.Request
	done    chan struct{}

	duration     time.Duration
	id           decision.ID
	cancellation decision.CancelResult
	refusal      decision.RefusalID
	status       *decision.ActionStatus
	err          error
}

// scriptCommand is a line without its name and expectation. Each word with "=" is an option.
type scriptCommand struct {
	name    string
	words   []string
	options map[string]string
}

func parseScriptCommand(line string) (command scriptCommand, expected []string) {
	line, expectation, _ := strings.Cut(line, " -> ")
	if name, rest, isNamed := strings.Cut(line, " = "); isNamed {
		command.name, line = name, rest
	}
	command.options = map[string]string{}
	for word := range strings.FieldsSeq(line) {
		if option, value, isOption := strings.Cut(word, "="); isOption {
			command.options[option] = value
		} else if word != "_" {
			command.words = append(command.words, word)
		}
	}
	return command, strings.Split(cmp.Or(expectation, "ok"), "|")
}

func runActionScript(t *testing.T, body string) {
	lines := slices.DeleteFunc(strings.Split(body, "\n"), func(line string) bool { return line == "" || strings.HasPrefix(line, "#") })
	header, _ := parseScriptCommand(lines[0])
	require.Equal(t, "fleet", header.words[0])
	link := fleet.Link{
		Rate:  fleet.Kbit * fleet.BitRate(parseValue(t, strconv.Atoi, cmp.Or(header.options["kbit"], "1000"))),
		Delay: parseValue(t, time.ParseDuration, cmp.Or(header.options["delay"], "5ms")),
	}
	runNodes(t, parseValue(t, strconv.Atoi, header.words[1]), 2, link, func(f *virtualFleet) {
		r := &scriptRun{virtualFleet: f, calls: map[string]*scriptCall{}}
		defer func() {
			if f.t.Failed() {
				f.t.Logf("at %v, in: %s", f.getNow().Mono, r.line)
			}
		}()
		for _, r.line = range lines[1:] {
			if command, expected := parseScriptCommand(r.line); !r.runOperatorCommand(command, expected) && !r.runFleetCommand(command) {
				for _, node := range r.parseNodes(command.words[1]) {
					r.runNodeCommand(node, command)
				}
			}
		}
		for _, call := range r.calls {
			r.runCall(func(context.Context) { <-call.done })
		}
	})
}

func parseValue[T any](t *testing.T, parse func(string) (T, error), text string) T {
	value, err := parse(text)
	require.NoError(t, err)
	return value
}

func (r *scriptRun) parseDuration(text string) time.Duration {
	return parseValue(r.t, time.ParseDuration, text)
}

// parseNodes reads a list such as s1,s3-s5,c1.
func (r *scriptRun) parseNodes(text string) (nodes []*virtualNode) {
	parseIndex := func(name string) int {
		return parseValue(r.t, strconv.Atoi, name[1:]) - 1 + map[byte]int{'c': len(r.stations)}[name[0]]
	}
	for span := range strings.SplitSeq(text, ",") {
		first, last, _ := strings.Cut(span, "-")
		nodes = append(nodes, r.nodes[parseIndex(first):parseIndex(cmp.Or(last, first))+1]...)
	}
	return nodes
}

func (r *scriptRun) getAPI(node *virtualNode) operatorAPI {
	if node.row.IsCentre {
		return node.centre
	}
	return node
}

// findID returns the decision that the call with name has returned, or else the one of its key that a station holds.
func (r *scriptRun) findID(name string) decision.ID {
	call := r.calls[name]
	require.NotNil(r.t, call, "call "+name)
	if call.isDone() && !call.id.IsZero() {
		return call.id
	}
	for _, station := range r.stations {
		if id, isFound := station.disk.keys[call.request.IdempotencyKey]; isFound {
			return id
		}
	}
	return decision.ID{}
}

// runOperatorCommand returns false for any other command. It repeats the call at each node of its list.
func (r *scriptRun) runOperatorCommand(command scriptCommand, expected []string) bool {
	verb := command.words[0]
	if verb == "await" {
		r.requireResult(r.calls[command.words[1]], command, expected)
		return true
	}
	if !slices.Contains([]string{"open", "retry", "repeat", "cancel", "read"}, verb) {
		return false
	}
	for _, node := range r.parseNodes(command.words[1]) {
		api, call := r.getAPI(node), &scriptCall{done: make(chan struct{})}
		run := func(ctx context.Context) {
			var view decision.View
			view, _, call.err = api.Open(ctx, call.request)
			call.id = view.Spec.ID
		}
		switch verb {
		case "cancel":
			id := r.findID(command.words[2])
			run = func(ctx context.Context) {
				_, call.cancellation, call.err = api.Cancel(ctx, id, cancellationNote, "operator")
			}
		case "read":
			id := r.findID(command.words[2])
			run = func(ctx context.Context) {
				call.status = new(decision.ActionStatus)
				*call.status, call.err = api.ReadAction(ctx, id)
			}
		default:
			call.request = r.buildRequest(command)
		}
		r.startScriptCall(call, command, expected, run)
	}
	return true
}

func (r *scriptRun) startScriptCall(call *scriptCall, command scriptCommand, expected []string, run func(context.Context)) {
	if slices.Contains(command.words, "veto") {
		vetoing := r.nodes[r.fleet.FindByName(call.request.Members[len(call.request.Members)-1]).ID-1]
		vetoing.vote = protocol.VoteNo
		defer func() {
			r.runFor(time.Second + 10*vetoing.row.Link.Delay)
			vetoing.vote = protocol.VoteYes
		}()
	}
	go func(startedAt time.Time) {
		ctx, cancel := context.WithTimeout(r.t.Context(), apiTimeout)
		defer cancel()
		run(ctx)
		call.duration = time.Since(startedAt)
		close(call.done)
	}(time.Now())
	synctest.Wait()
	if !slices.Contains(command.words, "&") {
		r.requireResult(call, command, expected)
	}
	r.calls[command.name] = call
}

func (r *scriptRun) buildRequest(command scriptCommand) (request decision.Request) {
	switch words := command.words; words[0] {
	case "open":
		request = buildOrder(r.parseNodes(words[2])...)
	case "retry":
		request = buildOrder(r.parseNodes(words[3])...)
		request.RetryOf, request.IdempotencyKey = r.findID(words[2]), cmp.Or(command.name, fmt.Sprint("retry-", r.getNow().Mono))
		require.False(r.t, request.RetryOf.IsZero(), "the previous attempt exists")
	default:
		request = r.calls[words[2]].request
		request.Members = slices.Clone(request.Members)
	}
	for _, flag := range command.words {
		switch flag {
		case "automatic":
			request.IdempotencyKey = decision.FormatAutomaticRetryKey(request.RetryOf.String())
		case "test":
			request.Test = true
		case "misspelt":
			request.Members[len(request.Members)-1] = "wset"
		case "fastest":
			request.Deadline, request.VoteTime, request.CancelTime = 0, 0, nil
		}
	}
	for _, option := range slices.Sorted(maps.Keys(command.options)) {
		switch value := command.options[option]; option {
		case "key":
			request.IdempotencyKey = value
		case "key-use":
			request.KeyUse = decision.KeyUse(value)
		case "text":
			request.Action = value
		case "members":
			request.Members = buildOrder(r.parseNodes(value)...).Members
		case "vote":
			request.Vote = protocol.Vote(value)
		case "rounds":
			request.Rounds = parseValue(r.t, strconv.Atoi, value)
		case "deadline":
			request.Deadline, request.ExecuteAt = r.parseDuration(value), time.Time{}
		case "execute-in":
			request.Deadline, request.ExecuteAt = 0, decision.TruncateTime(time.Now().Add(r.parseDuration(value)))
		case "execution":
			request.Timing = decision.Timing(value)
		case "vote-time":
			request.VoteTime = r.parseDuration(value)
		case "cancel-time":
			request.CancelTime = new(r.parseDuration(value))
		case "ride-through":
			request.RideThrough = r.parseDuration(value)
		case "max-skew":
			request.Timing, request.MaxSkew = decision.TimingEarliest, r.parseDuration(value)
		case "after-refusal":
			request.AfterRefusal = r.calls[value].refusal
		case "after":
			for name := range strings.SplitSeq(value, ",") {
				request.AfterCancellations = append(request.AfterCancellations, r.calls[name].cancellation.ID)
			}
		default:
			require.Equal(r.t, "within", option, "option")
		}
	}
	return request
}

// requireResult waits for call, and requires that one of expected describes its result.
func (r *scriptRun) requireResult(call *scriptCall, command scriptCommand, expected []string) {
	r.runCall(func(context.Context) { <-call.done })
	if limit, hasLimit := command.options["within"]; hasLimit {
		require.LessOrEqual(r.t, call.duration, r.parseDuration(limit), "duration")
	}
	var results []string
	addNames := func(prefix string, id decision.ID, cancellations []decision.ActionCancellation) {
		for name, other := range r.calls {
			if !id.IsZero() && other.request.Action != "" && r.findID(name) == id || len(cancellations) > 0 && other.isDone() &&
				slices.ContainsFunc(cancellations, func(named decision.ActionCancellation) bool {
					return named.ID == other.cancellation.ID && named.Note == cancellationNote && strings.HasPrefix(named.Caller, "operator")
				}) {
				results = append(results, prefix+name)
			}
		}
	}
	switch refusal, isRefusal := errors.AsType[*decision.Error](call.err); {
	case isRefusal && len(refusal.ConfirmedBy) > 0:
		results, call.cancellation.ID = append(results, "incomplete", string(refusal.Code)), refusal.Cancellations[0].ID
	case isRefusal:
		if call.refusal = refusal.Refusal; refusal.Code == decision.CodeConflict && refusal.Refusal != 0 {
			results = append(results, map[bool]string{true: "conflict:older-refusal", false: "conflict:refusal"}[refusal.RefusalAge > call.duration])
		}
		results = append(results, string(refusal.Code))
		addNames(string(refusal.Code)+":", refusal.Attempt, refusal.Cancellations)
	case call.err != nil:
	case call.status != nil && call.status.MaySwitch:
		results = append(results, "may-switch")
		addNames("", call.status.Attempt, nil)
	case call.status != nil:
		results = append(results, "nothing")
	default:
		results = append(results, "ok")
		addNames("", call.id, nil)
	}
	if !slices.ContainsFunc(expected, func(one string) bool { return slices.Contains(results, one) }) {
		r.t.Fatalf("the result is %v, expected one of %v; error: %v", results, expected, call.err)
	}
}

func (call *scriptCall) isDone() bool {
	select {
	case <-call.done:
		return true
	default:
		return false
	}
}

// runFleetCommand returns false for any other command.
func (r *scriptRun) runFleetCommand(command scriptCommand) bool {
	switch words := command.words; words[0] {
	case "run":
		r.runFor(r.parseDuration(words[1]))
	case "run-to-commit":
		id := r.findID(words[1])
		r.runFor(time.Until(id.CreatedAt().Add(r.stations[id.Initiator()-1].disk.records[id].Spec.CommitAt + r.parseDuration(words[2]))))
	case "executed":
		r.requireExecutionCount(parseValue(r.t, strconv.Atoi, words[1]))
	case "drop-reports":
		r.restoreReports = r.dropReports()
	case "restore-reports":
		r.restoreReports()
	case "edit-fleet":
		r.editFleet(command.options)
	default:
		return false
	}
	return true
}

func (r *scriptRun) editFleet(options map[string]string) {
	rows := slices.Clone(r.fleet.Stations())
	for _, option := range slices.Sorted(maps.Keys(options)) {
		name, value, _ := strings.Cut(options[option], ":")
		for _, node := range r.parseNodes(name) {
			switch index := slices.IndexFunc(rows, func(row fleet.Station) bool { return row.ID == node.row.ID }); option {
			case "rename":
				rows[index].Name = value
			case "remove":
				rows = slices.Delete(rows, index, index+1)
			case "relay":
				rows[index].RelayOnly = true
			case "observer":
				rows[index].CanOperate = false
			default:
				require.Equal(r.t, "tower", option, "option")
				rows[index].Tower = fleet.Tower{Name: value}
			}
		}
	}
	r.replaceFleet(rows, r.nodes)
}

func (r *scriptRun) runNodeCommand(node *virtualNode, command scriptCommand) {
	switch words := command.words; words[0] {
	case "keep":
	case "start":
		node.startProcess()
	case "start-in-turn":
		node.startProcess()
		r.runFor(r.parseDuration(words[2]))
	case "stop":
		node.stopProcess()
	case "replace-disk":
		if node.row.IsCentre {
			r.startCentre(node)
		}
		node.replaceDisk()
	case "back-up":
		node.backup = node.disk.clone()
	case "roll-back":
		node.disk = node.backup
		node.startProcess()
	case "cut":
		node.cutLink(r.parseDuration(words[2]))
	case "cut-at-opening":
		node.cutAfterOpening = r.parseDuration(words[2])
	case "partition":
		node.partition = parseValue(r.t, strconv.Atoi, words[2])
	case "clock":
		node.clockOffset = r.parseDuration(words[2])
	case "sync-time":
		node.extraSyncTime = r.parseDuration(words[2])
	case "controller":
		node.vote = map[string]protocol.Vote{"yes": protocol.VoteYes, "no": protocol.VoteNo, "silent": protocol.VoteNone}[cmp.Or(command.options["vote"], "yes")]
		node.result = decision.Result(strings.TrimSuffix(cmp.Or(command.options["result"], "switched"), "none"))
	case "vote":
		id := r.findID(words[2])
		node.scheduleInput(0, func(now clock.Now) {
			node.engine.CastVote(now, id, decision.Ballot{Vote: protocol.Vote(words[3])})
		})
	case "report":
		id := r.findID(words[2])
		node.scheduleInput(0, func(now clock.Now) { node.engine.ReportResult(now, id, decision.Result(words[3])) })
	case "acknowledge":
		_, err := node.centre.Alarms.AcknowledgeAlarms(r.t.Context(), r.findID(words[2]), nil, "operator")
		require.NoError(r.t, err)
	case "resolve":
		failed := protocol.MemberSet(parseValue(r.t, strconv.Atoi, cmp.Or(command.options["failed"], "0")))
		r.resolveDecision(node, r.findID(words[2]), failed, slices.Contains(words, "all-alarms"))
	case "show":
		r.requireFields(node, command, describeView(r.getView(r.getAPI(node), r.findID(words[2]))))
	case "stored":
		r.requireFields(node, command, describeRecord(node.disk.records[r.findID(words[2])]))
	case "state":
		r.requireFields(node, command, r.describeNode(node))
	default:
		r.t.Fatalf("command %q is unknown", words[0])
	}
}
