package main

import (
	"net/http/httptrace"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet/fleettest"
	"github.com/pelham-grid/gonogo/internal/server/daemon"
)

// startStationProcesses returns once each of the stations is ready.
func startStationProcesses(t *testing.T, names ...string) (processes []*exec.Cmd, stations []*client.Client) {
	t.Helper()
	const token = "token-of-the-test-stations"
	directory := t.TempDir()
	files, tokenFile := fleettest.Create(t, directory, names...), filepath.Join(directory, "token")
	require.NoError(t, os.WriteFile(tokenFile, []byte(token), 0o600))
	for index, name := range names {
		config, path := daemon.DefaultConfig(), filepath.Join(directory, name+".yaml")
		config.Station, config.FleetFile, config.KeyFile, config.DataDirectory = name, files.FleetFile, files.KeyFiles[index], name
		config.API.ListenAddress, config.API.TokenFile = files.Stations[index].Address.String(), tokenFile
		require.NoError(t, config.WriteFile(path))
		process := newMainProcess(t, "node", "--config", path)
		require.NoError(t, process.Start())
		t.Cleanup(func() { _ = process.Wait() }) // The end of the test kills it.
		station, err := client.New(client.Config{Address: config.API.ListenAddress, Token: token})
		require.NoError(t, err)
		t.Cleanup(station.Close)
		processes, stations = append(processes, process), append(stations, station)
	}
	for _, station := range stations {
		testutil.WaitUntil(t, "the station is ready", func() bool { return station.CheckReady(t.Context()) == nil })
	}
	return processes, stations
}

func TestCancellationCoversARetryThatWaitsAtAPausedStation(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	const pausedIndex = 2
	names := []string{"a", "b", "c"}
	processes, stations := startStationProcesses(t, names...)
	paused := stations[pausedIndex]
	request := client.OpenRequest{Members: names, Action: "close tie", Rounds: 10, Deadline: client.Duration(2 * time.Minute), Vote: client.VoteNo}
	request.VoteTime = client.Duration(time.Minute)
	vetoed, err := paused.Open(t.Context(), request)
	require.NoError(t, err)
	for _, station := range stations {
		testutil.WaitUntil(t, "the member knows of the veto", func() bool {
			shown, err := station.Get(t.Context(), vetoed.ID, 0)
			return err == nil && shown.Group == client.GroupAllNoGo
		})
	}

	require.NoError(t, processes[pausedIndex].Process.Signal(syscall.SIGSTOP))
	request.RetryOf, request.Vote = vetoed.ID, ""
	var retryErr error
	var isSent atomic.Bool
	var caller sync.WaitGroup
	trace := &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { isSent.Store(true) }}
	caller.Go(func() { _, retryErr = paused.Open(httptrace.WithClientTrace(t.Context(), trace), request) })
	testutil.WaitUntil(t, "the retry is in the station's socket", isSent.Load)
	testutil.WaitUntil(t, "the cancellation has a quorum", func() bool {
		_, err := stations[0].Cancel(t.Context(), vetoed.ID, "crew on the line")
		return err == nil
	})
	require.NoError(t, processes[pausedIndex].Process.Signal(syscall.SIGCONT))
	caller.Wait()
	require.Equal(t, client.CodeConflict, client.GetErrorCode(retryErr), "error of the retry")
	require.ErrorContains(t, retryErr, "crew on the line")
}
