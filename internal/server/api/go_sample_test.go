package api_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

// buildGoSamples returns the path of an executable made of the Go blocks of docs/integrating/integration.md.
func buildGoSamples(t *testing.T) string {
	page, err := os.ReadFile("../../../docs/integrating/integration.md")
	require.NoError(t, err)
	template, err := os.ReadFile("testdata/go_sample.go.txt")
	require.NoError(t, err)
	blocks := regexp.MustCompile("(?s)```go\n(.*?)```").FindAllStringSubmatch(string(page), -1)
	require.Equal(t, 2, len(blocks), "count of Go blocks")
	source := strings.NewReplacer(
		"STREAM_SAMPLE", strings.Replace(blocks[0][1], `"127.0.0.1:7480"`, "os.Args[1]", 1), "INTERLOCKS_SAMPLE", blocks[1][1],
	).Replace(string(template))
	require.True(t, strings.Contains(source, "os.Args[1]"), "the sample uses the test's address")
	executablePath := filepath.Join(t.TempDir(), "sample")
	require.NoError(t, os.WriteFile(executablePath+".go", []byte(source), 0o600))
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", executablePath, executablePath+".go").CombinedOutput(); err != nil {
		t.Fatalf("build the samples: %v\n%s", err, output)
	}
	return executablePath
}

func TestGoSampleSavesBeforeItSwitches(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	executablePath, station, directory := buildGoSamples(t), apitest.Start(t), t.TempDir()
	runSample := func(statePath string) string {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		output, err := exec.CommandContext(ctx, executablePath, station.Address, apitest.Token, filepath.Join(directory, statePath)).CombinedOutput()
		if err != nil {
			t.Fatalf("run the sample: %v\n%s", err, output)
		}
		return strings.TrimSpace(string(output))
	}
	station.Update(func(script *apitest.Script) { script.WindowEnd = time.Now().Add(time.Hour) })
	station.Store(newDueView(1), decision.EventExecute)
	station.Store(newDueView(2), decision.EventExecute)
	require.Equal(t, "not saved", runSample("missing/state.json"), "output with an unwritable state")
	first, second := runSample("state.json"), runSample("state.json")
	if first == second || !strings.HasPrefix(first, "command ") || !strings.HasPrefix(second, "command ") {
		t.Errorf("expected one command for each decision across a crash, got %q and %q", first, second)
	}
}

func TestGoSampleCancelsAYesThatItsInterlockRefuses(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	executablePath, station := buildGoSamples(t), apitest.Start(t)
	process := exec.CommandContext(t.Context(), executablePath, station.Address, apitest.Token, filepath.Join(t.TempDir(), "state.json"))
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The end of the test kills it.
	testutil.WaitUntil(t, "the sample has connected with an interlock", func() bool {
		state := station.Hub.GetControllerState()
		isConnected, hasInterlock := state.IsConnected, state.HasInterlock
		return isConnected && hasInterlock
	})
	view := apitest.NewView(time.Now(), 1, decision.StatusPending)
	view.Vote = protocol.VoteYes
	station.Store(view, decision.EventProposed)
	testutil.WaitUntil(t, "the decision is cancelled", func() bool {
		current, err := station.Get(t.Context(), view.Spec.ID)
		return err == nil && current.Reason == decision.ReasonCancelled
	})
	accepted := apitest.NewView(time.Now(), 2, decision.StatusPending)
	station.Store(accepted, decision.EventProposed)
	testutil.WaitUntil(t, "the next proposal has a yes", func() bool {
		current, err := station.Get(t.Context(), accepted.Spec.ID)
		return err == nil && current.Vote == protocol.VoteYes
	})
}
