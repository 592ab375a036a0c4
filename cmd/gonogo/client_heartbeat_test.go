package main

import (
	"io"
	"os"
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

func TestEventsCommandCountsAsControllerOnlyWhileItsOutputIsRead(t *testing.T) {
	for name, createChannel := range map[string]func() (*os.File, *os.File, error){"pipe": os.Pipe, "socket": createSocketPair} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			station := apitest.Start(t)
			reader, writer, err := createChannel()
			require.NoError(t, err)
			defer reader.Close()
			defer writer.Close()
			process := newMainProcess(t, "events", "--controller", "--json", "--api", station.Address)
			process.Env, process.Stdout = append(process.Env, "GONOGO_TOKEN="+apitest.Token), writer
			require.NoError(t, process.Start())
			t.Cleanup(func() { _ = process.Wait() }) // The end of the test kills it.
			waitForCount := func(description string, expected int) {
				testutil.WaitUntil(t, description, func() bool { return station.Hub.CountListeners(client.RoleController) == expected })
			}
			waitForCount("the command has connected", 1)
			waitForCount("the unread output stops the heartbeats", 0)
			go func() { _, _ = io.Copy(io.Discard, reader) }()
			waitForCount("the heartbeats resume", 1)
		})
	}
}

func TestEventsCommandExitsOnceItsReaderHasGone(t *testing.T) {
	t.Parallel()
	process := newMainProcess(t, "events", "--controller", "--api", apitest.Start(t).Address)
	process.Env = append(process.Env, "GONOGO_TOKEN="+apitest.Token)
	reader, err := process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	_, err = reader.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, reader.Close())
	exits := make(chan error, 1)
	go func() { exits <- process.Wait() }()
	testutil.WaitUntil(t, "the command has exited", func() bool { return len(exits) > 0 })
	require.ErrorContains(t, <-exits, "exit status")
}
