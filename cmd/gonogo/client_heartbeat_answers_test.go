package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

func createSocketPair() (reader, writer *os.File, err error) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, err
	}
	return os.NewFile(uintptr(descriptors[0]), "reader"), os.NewFile(uintptr(descriptors[1]), "writer"), nil
}

func TestFilterAfterEventsCommandCannotHideAHungProgram(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, createChannel := range map[string]func() (*os.File, *os.File, error){"pipe": os.Pipe, "socket": createSocketPair} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			station := apitest.Start(t)
			filterInput, output, err := createChannel()
			require.NoError(t, err)
			defer filterInput.Close()
			defer output.Close()
			process := newMainProcess(t, "events", "--controller", "--json", "--api", station.Address)
			process.Env, process.Stdout = append(process.Env, "GONOGO_TOKEN="+apitest.Token), output
			answers, err := process.StdinPipe()
			require.NoError(t, err)
			require.NoError(t, process.Start())
			var isProgramRunning atomic.Bool
			var lineCount atomic.Int64
			go func() {
				// The filter reads every line at once. While the program hangs, only answers to other heartbeats arrive.
				for lines := bufio.NewScanner(filterInput); lines.Scan(); lineCount.Add(1) {
					var heartbeat struct{ Sequence int }
					if json.Unmarshal(lines.Bytes(), &heartbeat) == nil && isProgramRunning.Load() {
						fmt.Fprintln(answers, heartbeat.Sequence)
					} else {
						fmt.Fprintln(answers, heartbeat.Sequence-1)
					}
				}
			}()
			waitForCount := func(description string, expected int) {
				testutil.WaitUntil(t, description, func() bool { return station.Hub.CountListeners(client.RoleController) == expected })
			}
			testutil.WaitUntil(t, "the first heartbeat is repeated", func() bool { return lineCount.Load() > 1 })
			require.Zero(t, station.Hub.CountListeners(client.RoleController), "controllers before the first answer")
			isProgramRunning.Store(true)
			waitForCount("the command has connected", 1)
			isProgramRunning.Store(false)
			waitForCount("the hang stops the heartbeats", 0)
			isProgramRunning.Store(true)
			waitForCount("the program's answers count", 1)
			require.NoError(t, answers.Close())
			require.ErrorContains(t, process.Wait(), "exit status")
		})
	}
}

func TestEventsCommandExitsOnceItsReaderHasGone(t *testing.T) {
	t.Parallel()
	process := newMainProcess(t, "events", "--controller", "--api", apitest.Start(t).Address)
	process.Env = append(process.Env, "GONOGO_TOKEN="+apitest.Token)
	_, err := process.StdinPipe()
	require.NoError(t, err)
	reader, err := process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	_, err = reader.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	exits := make(chan error, 1)
	go func() { exits <- process.Wait() }()
	testutil.WaitUntil(t, "the command has exited", func() bool { return len(exits) > 0 })
	require.Error(t, <-exits)
}

func TestProgramThatFollowsAFileMustAnswerHeartbeats(t *testing.T) {
	t.Parallel()
	station := apitest.Start(t)
	output, err := os.Create(filepath.Join(t.TempDir(), "events"))
	require.NoError(t, err)
	defer output.Close()
	process := newMainProcess(t, "events", "--controller", "--api", station.Address)
	process.Env, process.Stdout = append(process.Env, "GONOGO_TOKEN="+apitest.Token), output
	answers, err := process.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	testutil.WaitUntil(t, "the file has a heartbeat, or the command has connected", func() bool {
		info, err := output.Stat()
		return err == nil && info.Size() > 0 || station.Hub.CountListeners(client.RoleController) > 0
	})
	require.Zero(t, station.Hub.CountListeners(client.RoleController), "controllers before the first answer")
	require.NoError(t, answers.Close())
	require.ErrorContains(t, process.Wait(), "exit status")
}
