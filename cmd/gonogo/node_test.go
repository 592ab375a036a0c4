package main

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet/fleettest"
	"github.com/pelham-grid/gonogo/internal/server/daemon"
)

// runMainVariable makes the test executable act as gonogo.
const runMainVariable = "GONOGO_TEST_RUN_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
	}
	m.Run()
}

func newMainProcess(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	executable, err := os.Executable()
	require.NoError(t, err)
	process := exec.CommandContext(t.Context(), executable, args...)
	process.Env = append(os.Environ(), runMainVariable+"=1")
	return process
}

// writeLoneStation writes the files of a fleet of one into directory, and returns its configuration and that file's path.
func writeLoneStation(t *testing.T, directory string) (daemon.Config, string) {
	t.Helper()
	files := fleettest.Create(t, directory, "Mill Lane S/S")
	config, path := daemon.DefaultConfig(), filepath.Join(directory, "node.yaml")
	config.Station, config.FleetFile, config.KeyFile = files.Stations[0].Name, filepath.Base(files.FleetFile), filepath.Base(files.KeyFiles[0])
	// TCP has its own ports, so the API can have the station's UDP address.
	config.DataDirectory, config.API.ListenAddress = "data", files.Stations[0].Address.String()
	require.NoError(t, config.WriteFile(path))
	return config, path
}

// openFullPipe returns a pipe on which every write blocks.
func openFullPipe(t *testing.T) (reader, writer *os.File) {
	t.Helper()
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
	for writtenCount := 1; writtenCount > 0; {
		require.NoError(t, writer.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
		writtenCount, _ = writer.Write(make([]byte, 1<<20))
	}
	return reader, writer
}

func waitForExitCode(t *testing.T, process *exec.Cmd) int {
	t.Helper()
	timeout := time.AfterFunc(time.Minute, func() { _ = process.Process.Kill() })
	defer timeout.Stop()
	_ = process.Wait() // The exit code says the same.
	return process.ProcessState.ExitCode()
}

func TestStationOutlivesItsLogReader(t *testing.T) {
	testutil.SkipIfShort(t)
	for _, fault := range []string{"exited", "stalled"} {
		t.Run(fault, func(t *testing.T) {
			config, path := writeLoneStation(t, t.TempDir())
			reader, writer := openFullPipe(t)
			if fault == "exited" {
				require.NoError(t, reader.Close())
			}
			process := newMainProcess(t, "node", "--config", path)
			process.Stderr = writer
			require.NoError(t, process.Start())
			// The station logs its start before it serves.
			testutil.WaitUntil(t, "the station is ready", func() bool {
				response, err := http.Get("http://" + config.API.ListenAddress + "/readyz")
				return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
			})
			require.NoError(t, process.Process.Signal(syscall.SIGTERM))
			require.Zero(t, waitForExitCode(t, process), "exit code")
		})
	}
}

func TestFailedStationExitsDespiteStalledLogReader(t *testing.T) {
	config, path := writeLoneStation(t, t.TempDir())
	listener, err := net.Listen("tcp", config.API.ListenAddress)
	require.NoError(t, err)
	defer listener.Close()
	process := newMainProcess(t, "node", "--config", path)
	_, process.Stderr = openFullPipe(t)
	require.NoError(t, process.Start())
	require.Equal(t, exitCodeFailure, waitForExitCode(t, process), "exit code")
}

func TestNodeCheckUsesPermissionsOfKeyOwner(t *testing.T) {
	// Other users cannot enter the parent of t.TempDir.
	directory, err := os.MkdirTemp("/tmp", "gonogo-check-")
	require.NoError(t, err)
	t.Cleanup(func() { _ = errors.Join(os.Chmod(directory, 0o700), os.RemoveAll(directory)) })
	config, path := writeLoneStation(t, directory)
	owner := os.Getuid()
	if owner == 0 {
		owner = 65534
	}
	dataDirectory := filepath.Join(directory, config.DataDirectory)
	if err := os.Chown(filepath.Join(directory, config.KeyFile), owner, -1); err != nil {
		t.Skip("this user namespace has no second user: ", err)
	}
	require.NoError(t, errors.Join(os.Chmod(path, 0o644), os.Chmod(directory, 0o555)))
	output, err := newMainProcess(t, "node", "check", "--config", path).CombinedOutput()
	if expected := fmt.Sprintf("sudo install -d -m 0750 -o %d %q", owner, dataDirectory); err == nil || !strings.Contains(string(output), expected) {
		t.Fatalf("the check returned %v and printed %q, expected a failure with %q", err, output, expected)
	}
	require.NoError(t, errors.Join(os.Chmod(directory, 0o755), os.Mkdir(dataDirectory, 0o750), os.Chown(dataDirectory, owner, -1)))
	if output, err := newMainProcess(t, "node", "check", "--config", path).CombinedOutput(); err != nil {
		t.Fatalf("with the directory in place, the check returned %v and printed %q", err, output)
	}
}
