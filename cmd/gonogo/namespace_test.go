package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// namespace is a network namespace without a name. It ends with the test and its processes.
type namespace struct{ file *os.File }

// runOnNewThread calls run on a thread that ends afterwards, so run may change the thread's namespace.
func runOnNewThread(run func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- run()
	}()
	return <-result
}

// createNamespace skips the test without the privilege or the programs.
func createNamespace(t *testing.T) (n namespace) {
	t.Helper()
	for _, program := range []string{"ip", "nft"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	err := runOnNewThread(func() (err error) {
		if err = unix.Unshare(unix.CLONE_NEWNET); err == nil {
			n.file, err = os.Open("/proc/thread-self/ns/net")
		}
		return err
	})
	if err != nil {
		t.Skip("cannot create a network namespace:", err)
	}
	t.Cleanup(func() { n.file.Close() })
	n.runScript(t, "ip link set lo up")
	return n
}

// getPath names the namespace in a command of iproute2.
func (n namespace) getPath() string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), n.file.Fd()) }

// runInside calls run in the namespace. The sockets and processes that it creates stay there.
func (n namespace) runInside(run func() error) error {
	return runOnNewThread(func() error {
		if err := unix.Setns(int(n.file.Fd()), unix.CLONE_NEWNET); err != nil {
			return err
		}
		return run()
	})
}

func (n namespace) runCommand(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	var output []byte
	err := n.runInside(func() (err error) {
		output, err = command.CombinedOutput()
		return err
	})
	require.NoError(t, err, "%v: %s", command.Args, output)
	return string(output)
}

func (n namespace) runScript(t *testing.T, format string, args ...any) {
	t.Helper()
	n.runCommand(t, exec.CommandContext(t.Context(), "sh", "-ec", fmt.Sprintf(format, args...)))
}

func (n namespace) dial(ctx context.Context, network, address string) (connection net.Conn, err error) {
	err = n.runInside(func() (err error) {
		connection, err = new(net.Dialer).DialContext(ctx, network, address)
		return err
	})
	return connection, err
}
