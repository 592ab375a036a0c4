package main

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/client"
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

func TestControllerHoldsInterlockAcrossRestartAndSwitchesOnce(t *testing.T) {
	t.Parallel()
	north, east := startStations(t)
	northDirectory, eastDirectory := t.TempDir(), t.TempDir()
	startController(t, north, northDirectory)
	stopEast := startController(t, east, eastDirectory)
	openDecision := func(action string, vote client.Vote) client.Decision {
		opened, err := north.Open(t.Context(), client.OpenRequest{
			Members: []string{"east"}, Action: action, Vote: vote, Rounds: 10, Deadline: client.Duration(8 * time.Second),
		})
		require.NoError(t, err)
		return opened
	}
	requireOutcome := func(opened client.Decision, expected client.Outcome, heldUpBy ...string) {
		t.Helper()
		for _, station := range []testStation{north, east} {
			actual, err := station.WaitForOutcome(t.Context(), opened.ID)
			require.NoError(t, err)
			if actual.Outcome != expected || !slices.Equal(actual.HeldUpBy, heldUpBy) {
				t.Fatalf("%+v, expected %s held up by %v", actual, expected, heldUpBy)
			}
		}
	}

	lockout := filepath.Join(eastDirectory, "lockout")
	require.NoError(t, os.WriteFile(lockout, nil, 0o600))
	requireOutcome(openDecision("locked out", ""), client.OutcomeNoGo, "east")
	require.NoError(t, os.Remove(lockout))

	accepted := openDecision("close tie", "")
	requireOutcome(accepted, client.OutcomeGo)
	stopEast()
	conflicting := openDecision("open tie", client.VoteYes)
	stopEast = startController(t, east, eastDirectory)
	requireOutcome(conflicting, client.OutcomeNoGo, "east")
	if operations := readOperations(eastDirectory); operations != "" && time.Now().Before(accepted.ExecuteAt) {
		t.Fatalf("switched before the deadline: %s", operations)
	}

	// Without its cursor, the restarted controller is sent the execute again while the window is open.
	require.WaitUntil(t, "both stations have switched", func() bool { return readOperations(northDirectory) != "" && readOperations(eastDirectory) != "" })
	stopEast()
	var saved state
	statePath := filepath.Join(eastDirectory, "state.json")
	require.NoError(t, saved.load(statePath))
	saved.Stream.Cursor = ""
	require.NoError(t, saved.save(statePath))
	startController(t, east, eastDirectory)
	time.Sleep(time.Until(accepted.ExecuteNotAfter))

	for _, directory := range []string{northDirectory, eastDirectory} {
		var final state
		require.NoError(t, final.load(filepath.Join(directory, "state.json")))
		if actual, expected := readOperations(directory), accepted.ID+" \"close tie\"\n"; actual != expected || final.Interlock != nil {
			t.Errorf("operations %q and interlock %+v, expected %q and none", actual, final.Interlock, expected)
		}
	}
}

func TestRestartDuringSwitching(t *testing.T) {
	for name, test := range map[string]struct {
		hasOperated   bool
		windowLeft    time.Duration
		expectedCount int
	}{
		"before the operation": {false, time.Hour, 1},
		"after the operation":  {true, time.Hour, 1},
		"after the window":     {false, -time.Millisecond, 0},
	} {
		directory := t.TempDir()
		crashed := state{Switching: &client.Decision{ID: "d", ExecuteNotAfter: time.Now().Add(test.windowLeft)}}
		require.NoError(t, crashed.save(filepath.Join(directory, "state.json")))
		if test.hasOperated {
			require.NoError(t, switchgear{directory}.operate("d", ""))
		}
		restarted, err := newController(nil, directory, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.NoError(t, restarted.finishSwitching())
		if count := strings.Count(readOperations(directory), "\n"); count != test.expectedCount {
			t.Errorf("crash %s: %d operations, expected %d", name, count, test.expectedCount)
		}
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
resumed: decided
\d+
\{"station":"north","outcome":"go","execution":"executed"}
\{"station":"east","outcome":"go","execution":"executed"}
$`)
	if !expected.Match(output) {
		t.Errorf("output does not match:\n%s", expected)
	}
}
