package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

func TestFilterCannotHideTheHangOfAProgramThatAnswersHeartbeats(t *testing.T) {
	t.Parallel()
	station := apitest.Start(t)
	process := newMainProcess(t, "events", "--controller", "--read-answers", "--json", "--api", station.Address)
	process.Env = append(process.Env, "GONOGO_TOKEN="+apitest.Token)
	filterInput, err := process.StdoutPipe()
	require.NoError(t, err)
	answers, err := process.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	var isProgramRunning atomic.Bool
	exits := make(chan error, 1)
	go func() {
		// The filter reads every line at once. While the program hangs, only answers to other heartbeats arrive.
		for lines := bufio.NewScanner(filterInput); lines.Scan(); {
			var heartbeat struct{ Sequence int }
			if json.Unmarshal(lines.Bytes(), &heartbeat) == nil && isProgramRunning.Load() {
				fmt.Fprintln(answers, heartbeat.Sequence)
			} else {
				fmt.Fprintln(answers, heartbeat.Sequence-1)
			}
		}
		exits <- process.Wait()
	}()
	waitForCount := func(description string, expected int) {
		testutil.WaitUntil(t, description, func() bool { return station.Hub.CountListeners(client.RoleController) == expected })
	}
	waitForCount("the command has connected", 1)
	waitForCount("the hang stops the heartbeats", 0)
	isProgramRunning.Store(true)
	waitForCount("the program's answers count", 1)
	require.NoError(t, answers.Close())
	testutil.WaitUntil(t, "the command has exited at the end of its input", func() bool { return len(exits) > 0 })
	require.ErrorContains(t, <-exits, "exit status")
}
