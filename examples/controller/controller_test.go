package main

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/api/apitest"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

func startController(t *testing.T, station testStation, directory string) (stop func()) {
	_, stop = runInBackground(t, func(ctx context.Context) error { return run(ctx, station.address, station.tokenFile, "", directory) })
	return stop
}

func readOperations(directory string) string {
	content, _ := os.ReadFile(switchgear{directory}.getLogPath())
	return string(content)
}

// testGroup is the stations north and east, each with a running controller.
type testGroup struct {
	t                             *testing.T
	north, east                   testStation
	northDirectory, eastDirectory string
	stopEast                      func()
}

func startGroup(t *testing.T) *testGroup {
	t.Parallel()
	g := &testGroup{t: t, northDirectory: t.TempDir(), eastDirectory: t.TempDir()}
	g.north, g.east = startStations(t)
	startController(t, g.north, g.northDirectory)
	g.stopEast = startController(t, g.east, g.eastDirectory)
	return g
}

func (g *testGroup) openDecision(action string, vote client.Vote) client.Decision {
	g.t.Helper()
	opened, err := g.north.Open(g.t.Context(), apitest.ExtendDeadline(g.t, g.north.Client, client.OpenRequest{
		Members: []string{"east"}, Action: action, Vote: vote, Rounds: 10,
		Deadline: client.Duration(8 * time.Second), VoteTime: client.Duration(3 * time.Second),
	}))
	require.NoError(g.t, err)
	return opened
}

// requireRefusal requires both stations to show NO-GO with a note that contains expectedNote.
func (g *testGroup) requireRefusal(opened client.Decision, expectedNote string) {
	g.t.Helper()
	for _, station := range []testStation{g.north, g.east} {
		actual, err := station.WaitForOutcome(g.t.Context(), opened.ID)
		require.NoError(g.t, err)
		if actual.Outcome != client.OutcomeNoGo || !strings.Contains(actual.Note, expectedNote) {
			g.t.Fatalf("%+v, expected NO-GO with the note %q", actual, expectedNote)
		}
	}
}

func (g *testGroup) requireConfirmation(opened client.Decision, expected client.Confirmation) client.Decision {
	g.t.Helper()
	actual, err := g.north.WaitForConfirmation(g.t.Context(), opened.ID)
	require.NoError(g.t, err)
	if actual.Confirmation != expected {
		g.t.Fatalf("%+v, expected the confirmation %s", actual, expected)
	}
	return actual
}

func (g *testGroup) waitForGoAtEast(opened client.Decision) {
	g.t.Helper()
	actual, err := g.east.WaitForOutcome(g.t.Context(), opened.ID)
	require.NoError(g.t, err)
	require.Equal(g.t, "outcome", actual.Outcome, client.OutcomeGo)
}

func TestLockoutStopsADecisionWithItsReason(t *testing.T) {
	g := startGroup(t)
	require.NoError(t, os.WriteFile(filepath.Join(g.northDirectory, "lockout"), nil, 0o600))
	g.requireRefusal(g.openDecision("the controller votes", ""), "locked out")
	g.requireRefusal(g.openDecision("the request votes", client.VoteYes), "locked out")
}

func TestStepsChainAndInterlockSurvivesRestart(t *testing.T) {
	g := startGroup(t)
	first := g.openDecision("close tie", "")
	require.WaitUntil(t, "east has voted", func() bool {
		current, err := g.east.Get(t.Context(), first.ID, 0)
		return err == nil && current.Vote == client.VoteYes
	})
	g.stopEast()
	g.stopEast = startController(t, g.east, g.eastDirectory)
	conflicting, err := g.east.Open(t.Context(), client.OpenRequest{Members: []string{"north"}, Action: "open tie", Rounds: 10, Deadline: client.Duration(time.Minute)})
	require.NoError(t, err)
	g.requireRefusal(conflicting, first.ID)
	g.requireConfirmation(first, client.ConfirmationCompleted)

	// Without its cursor, the restarted controller is sent the execute again while the window is open.
	g.stopEast()
	var saved state
	statePath := filepath.Join(g.eastDirectory, "state.json")
	require.NoError(t, saved.load(statePath))
	saved.Stream.Cursor = ""
	require.NoError(t, saved.save(statePath))
	startController(t, g.east, g.eastDirectory)

	second := g.openDecision("open breaker", "")
	g.requireConfirmation(second, client.ConfirmationCompleted)
	for _, directory := range []string{g.northDirectory, g.eastDirectory} {
		require.Equal(t, "operations", readOperations(directory), first.ID+" \"close tie\"\n"+second.ID+" \"open breaker\"\n")
	}
}

func TestInterlockIsHeldAfterAFailureUntilReleased(t *testing.T) {
	g := startGroup(t)
	failing := g.openDecision("close tie", "")
	g.waitForGoAtEast(failing)
	lockout := filepath.Join(g.eastDirectory, "lockout")
	require.NoError(t, os.WriteFile(lockout, nil, 0o600))
	require.Equal(t, "failed members", g.requireConfirmation(failing, client.ConfirmationFailed).FailedBy, []string{"east"})
	require.NoError(t, os.Remove(lockout))
	g.requireRefusal(g.openDecision("too soon", ""), failing.ID)
	for _, directory := range []string{g.northDirectory, g.eastDirectory} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, "release"), nil, 0o600))
	}
	g.requireConfirmation(g.openDecision("repair", ""), client.ConfirmationCompleted)
}

func TestInterlockIsReleasedOnlyWhenAllOrNoneSwitch(t *testing.T) {
	for _, test := range []struct {
		decision   client.Decision
		isReleased bool
	}{
		{client.Decision{Outcome: client.OutcomeNoGo, Group: client.GroupAllNoGo}, true},
		{client.Decision{Outcome: client.OutcomeGo, Confirmation: client.ConfirmationCompleted}, true},
		{client.Decision{Outcome: client.OutcomeGo, Test: true}, true},
		{client.Decision{Outcome: client.OutcomeNoGo, Group: client.GroupUncertain}, false},
		{client.Decision{Outcome: client.OutcomeNoGo, Group: client.GroupSplit}, false},
		{client.Decision{Outcome: client.OutcomeGo, Group: client.GroupAllGo, Confirmation: client.ConfirmationPending}, false},
		{client.Decision{Outcome: client.OutcomeGo, Group: client.GroupAllGo, Confirmation: client.ConfirmationUnconfirmed}, false},
	} {
		test.decision.ID = "d"
		c := controller{state: state{InterlockHolder: "d"}}
		if c.releaseIfSettled(test.decision); (c.state.InterlockHolder == "") != test.isReleased {
			t.Errorf("%+v: holder %q, expected release %t", test.decision, c.state.InterlockHolder, test.isReleased)
		}
	}
}

func TestRestartDuringSwitching(t *testing.T) {
	station := apitest.Start(t)
	for name, test := range map[string]struct {
		hasOperated    bool
		windowLeft     time.Duration
		savedResult    client.Result
		expectedCount  int
		expectedResult client.Result
	}{
		"before the operation":               {false, time.Hour, "", 1, client.ResultSwitched},
		"after the operation":                {true, time.Hour, "", 1, client.ResultSwitched},
		"after the operation and the window": {true, -time.Millisecond, "", 1, client.ResultSwitched},
		"after the window":                   {false, -time.Millisecond, "", 0, client.ResultFailed},
		"after a failure":                    {false, time.Hour, client.ResultFailed, 0, client.ResultFailed},
	} {
		view := apitest.NewView(time.Now(), 1, decision.StatusGo)
		station.Store(view)
		id, directory := view.Spec.ID.String(), t.TempDir()
		crashed := state{InterlockHolder: id, Operation: &operation{DecisionID: id, ExpiresAt: time.Now().Add(test.windowLeft), Result: test.savedResult}}
		require.NoError(t, crashed.save(filepath.Join(directory, "state.json")))
		if test.hasOperated {
			require.NoError(t, switchgear{directory}.operate(id, ""))
		}
		restarted, err := newController(station.Client, directory, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.NoError(t, restarted.finishOperation(t.Context()))
		reported, err := station.Client.Get(t.Context(), id, 0)
		require.NoError(t, err)
		require.Equal(t, "operation count and result after a crash "+name,
			[]any{strings.Count(readOperations(directory), "\n"), reported.Result}, []any{test.expectedCount, test.expectedResult})
	}
}

func TestStandbyTakesOverTheInterlock(t *testing.T) {
	g := startGroup(t)
	opened := g.openDecision("close tie", "")
	g.waitForGoAtEast(opened)
	startController(t, g.north, g.northDirectory)
	startController(t, g.east, g.eastDirectory)
	g.stopEast()
	g.requireConfirmation(opened, client.ConfirmationCompleted)
	status, err := g.north.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, "controllers at north", status.Controllers, 1)
	for _, directory := range []string{g.northDirectory, g.eastDirectory} {
		require.Equal(t, "operations", readOperations(directory), opened.ID+" \"close tie\"\n")
	}
}

func TestNoFailureIsReportedForAnotherControllersDecision(t *testing.T) {
	station := apitest.Start(t)
	view := apitest.NewView(time.Now(), 1, decision.StatusGo)
	id := view.Spec.ID.String()
	for result, standbyState := range map[decision.Result]state{
		decision.ResultNone:     {Operation: &operation{DecisionID: id, ExpiresAt: time.Now().Add(time.Hour)}},
		decision.ResultSwitched: {Operation: &operation{DecisionID: id}, InterlockHolder: id},
	} {
		view.Result = result
		station.Store(view)
		standby, err := newController(station.Client, t.TempDir(), slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		standby.state = standbyState
		require.NoError(t, standby.finishOperation(t.Context()))
		stored, err := station.Get(t.Context(), view.Spec.ID)
		require.NoError(t, err)
		require.Equal(t, "result and operations", []any{stored.Result, readOperations(standby.directory)}, []any{result, ""})
	}
}

func TestCurlWalkThrough(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"bash", "curl", "jq"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	page, err := os.ReadFile("../../docs/integration.md")
	require.NoError(t, err)
	script := "set -eo pipefail\n"
	for _, block := range regexp.MustCompile("(?s)```bash\n(.*?)```").FindAllSubmatch(page, -1) {
		script += string(block[1])
	}
	north, east := startStations(t)
	shell := exec.CommandContext(t.Context(), "bash", "-c", script)
	shell.Dir = t.TempDir()
	shell.Env = append(os.Environ(), "NORTH_API="+north.address, "NORTH_TOKEN_FILE="+north.tokenFile, "EAST_API="+east.address, "EAST_TOKEN_FILE="+east.tokenFile)
	output, err := shell.CombinedOutput()
	t.Logf("%s", output)
	require.NoError(t, err)
	expected := regexp.MustCompile(`"predicted_go".*
\{"vote":"yes",.*
\{"outcome":"go","split_bound":0.1}
proposed decided execute
completed
resumed: decided
resumed: completed
\d+
\{"station":"north","outcome":"go","result":"switched"}
\{"station":"east","outcome":"go","result":"switched"}
$`)
	if !expected.Match(output) {
		t.Errorf("output does not match:\n%s", expected)
	}
}
