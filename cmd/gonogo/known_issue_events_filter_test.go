package main

import (
	"bufio"
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

func TestKnownIssueFilterAfterEventsCommandHidesAHungConsumer(t *testing.T) {
	t.Parallel()
	station := apitest.Start(t)
	process := newMainProcess(t, "events", "--controller", "--json", "--api", station.Address)
	process.Env = append(process.Env, "GONOGO_TOKEN="+apitest.Token)
	filterInput, err := process.StdoutPipe()
	require.NoError(t, err)
	unreadConsumerInput, filterOutput, err := os.Pipe()
	require.NoError(t, err)
	defer unreadConsumerInput.Close()
	defer filterOutput.Close()
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The end of the test kills it.
	var heartbeatCount atomic.Int64
	go func() {
		for lines := bufio.NewScanner(filterInput); lines.Scan(); {
			if strings.Contains(lines.Text(), client.HeartbeatEvent) {
				heartbeatCount.Add(1)
			}
			_, _ = filterOutput.WriteString(lines.Text() + "\n")
		}
	}()
	testutil.WaitUntil(t, "the consumer has left heartbeats unread for longer than their timeout", func() bool {
		return heartbeatCount.Load() > int64(client.HeartbeatTimeout/client.HeartbeatInterval)+1
	})
	var violation error
	for deadline := time.Now().Add(2 * client.HeartbeatTimeout); violation == nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if station.Hub.CountListeners(client.RoleController) > 0 {
			violation = errors.New("the station counts a controller whose consumer reads nothing")
		}
	}
	testutil.RequireKnownIssue(t, violation)
}
