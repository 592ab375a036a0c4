package main

import (
	"bufio"
	"io"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

func TestNoGoOfAnActionThatSwitchedInARetryIsUncertain(t *testing.T) {
	station := startScriptedStation(t)
	for serial, status := range []decision.Status{decision.StatusNoGo, decision.StatusAbstained} {
		first, retry := apitest.NewView(time.Now(), uint16(serial), status), apitest.NewView(time.Now(), uint16(10+serial), decision.StatusGo)
		retry.Spec.RetryOf = first.Spec.ID
		station.Store(first)
		requireCommand(t, exitCodeNoGo+serial, "", "get", first.Spec.ID.String())
		station.Store(retry)
		requireCommand(t, exitCodeUncertain, "attempt "+retry.Spec.ID.String(), "get", first.Spec.ID.String())
	}
}

func TestNoGoThatWasResolvedAsSwitchedIsAnAlarm(t *testing.T) {
	view := apitest.NewView(time.Now(), 1, decision.StatusNoGo)
	view.Resolution = &decision.Resolution{By: "operator@north", At: time.Now(), Note: "checked on site", Switched: 1}
	startScriptedStation(t).Store(view)
	requireCommand(t, exitCodeNotSwitched, "entered a member as switched", "get", view.Spec.ID.String())
}

func TestBusyAnswerAboutAnExistingDecisionIsUnavailable(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusTooManyRequests)
		_, _ = io.WriteString(writer, `{"code":"busy","message":"too many waiting requests"}`)
	}))
	defer server.Close()
	t.Setenv("GONOGO_TOKEN", apitest.Token)
	for _, command := range []string{"get", "cancel", "inspect"} {
		requireCommand(t, exitCodeUnavailable, "too many waiting requests", command, decision.ID{1}.String(), "--api", server.URL)
	}
}

func TestFatalSignalGivesNoExitCode(t *testing.T) {
	startScriptedStation(t).Update(func(script *apitest.Script) { script.OpenedStatus = decision.StatusPending })
	for _, signal := range []syscall.Signal{syscall.SIGQUIT, syscall.SIGABRT} {
		process := newMainProcess(t, "propose", "close tie", "--members", "east")
		process.Dir = t.TempDir() // It may get a core file.
		stderr, err := process.StderrPipe()
		require.NoError(t, err)
		require.NoError(t, process.Start())
		_, err = bufio.NewReader(stderr).ReadString('\n')
		require.NoError(t, err)
		require.NoError(t, process.Process.Signal(signal))
		_, err = io.Copy(io.Discard, stderr)
		require.NoError(t, err)
		require.ErrorContains(t, process.Wait(), "signal: aborted")
	}
}

func TestRetryOfADecisionThatTheStationLacksIsNotFound(t *testing.T) {
	startScriptedStation(t).Update(func(script *apitest.Script) {
		script.Err = decision.NewError(decision.CodeInvalid, "retry_of", "this station is not a known member")
	})
	requireCommand(t, exitCodeNotFound, "not a known member", "propose", "a", "-m", "east", "--retry-of", decision.ID{1}.String())
	requireCommand(t, exitCodeUsage, "retry_of", "propose", "a", "-m", "east", "--retry-of", "x")
}

func TestCancellationIsShownAndOverriddenByItsID(t *testing.T) {
	station, view := startScriptedStation(t), apitest.NewView(time.Now(), 1, decision.StatusPending)
	station.Store(view)
	id, cancellationID := view.Spec.ID.String(), apitest.CancellationID.String()
	require.NotContains(t, requireCommand(t, 0, "cancellation "+cancellationID, "cancel", id), "only")
	station.Update(func(script *apitest.Script) { script.IsCutOff = true })
	requireCommand(t, exitCodeUnavailable, "confirmed only by north", "cancel", id)
	requireCommand(t, exitCodeUnavailable, `"confirmed_by":["north"]`, "cancel", id, "--json")

	retry := []string{"propose", "a", "-m", "east", "--no-wait", "--retry-of", id}
	station.Update(func(script *apitest.Script) {
		script.Err = &decision.Error{Code: decision.CodeConflict, Cancellations: []decision.ActionCancellation{{ID: apitest.CancellationID, Caller: "crew", Note: "on the\nline"}}}
	})
	requireCommand(t, exitCodeConflict, "--after-cancellation "+cancellationID+` overrides the one by crew: "on the\nline"`, retry...)
	station.Update(func(script *apitest.Script) { script.Err, script.Requests = nil, nil })
	requireCommand(t, 0, "", append(retry, "--after-cancellation", cancellationID+",c00000000", "--after-cancellation", "c00000001")...)
	requireCommand(t, exitCodeUsage, "needs --retry-of", "propose", "a", "-m", "east", "--after-cancellation", cancellationID)
	station.Update(func(script *apitest.Script) {
		require.Len(t, script.Requests, 1)
		require.Equal(t, []decision.CancellationID{apitest.CancellationID, {}, {4: 1}}, script.Requests[0].AfterCancellations)
	})
}

func TestBusyWithACallersKeyIsIndeterminate(t *testing.T) {
	station := startScriptedStation(t)
	station.Update(func(script *apitest.Script) {
		script.Err = decision.NewRetryError(decision.CodeBusy, "the links are full")
	})
	requireCommand(t, exitCodeIndeterminate, "the node is busy", "propose", "a", "-m", "east", "--idempotency-key", "k")
	requireCommand(t, exitCodeBusy, "the links are full", "propose", "a", "-m", "east")
	station.Update(func(script *apitest.Script) {
		require.Equal(t, []decision.KeyUse{"", decision.KeyUseFirst}, []decision.KeyUse{script.Requests[0].KeyUse, script.Requests[1].KeyUse})
	})
}
