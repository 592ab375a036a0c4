package main

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

// The new station reaches no node, so only the copied file can start it and confirm its revision.
func TestReloadOfACopiedFileStartsAStationThatIsFetching(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	f := startRunbookFleet(t)
	fleetFile := filepath.Join(f.workstation, "fleet.csv")
	for _, process := range f.processes {
		require.NoError(t, process.Process.Signal(syscall.SIGKILL))
	}
	f.createMachine("hazel")
	f.writeConfig("hazel", f.addRow("hazel", f.runBlocks(1, "hazel"), "no,no"), 3)
	f.runBlocks(2, "")
	f.startNode("hazel")
	reload := func() string {
		output, _ := newMainProcess(t, "node", "reload", strconv.Itoa(f.processes["hazel"].Process.Pid)).CombinedOutput()
		return string(output)
	}
	testutil.WaitUntil(t, "the node listens for reloads", func() bool {
		// /proc/net follows the main thread, which another test may have left in a network namespace of its own.
		sockets, err := os.ReadFile("/proc/" + strconv.Itoa(f.processes["hazel"].Process.Pid) + "/net/unix")
		return err == nil && strings.Contains(string(sockets), "@gonogo/reload/"+strconv.Itoa(f.processes["hazel"].Process.Pid)+"\n")
	})
	require.Contains(t, reload(), "goes on fetching")
	content, err := os.ReadFile(fleetFile)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(f.getPath("hazel", "etc/gonogo/fleet.csv"), content, 0o644))
	require.Empty(t, reload())
	f.waitUntilReady("hazel")
}

func TestTokenCreateRestrictsTheFileOfItsSecret(t *testing.T) {
	_, configFile := writeLoneStation(t, t.TempDir())
	output, err := os.Create(filepath.Join(t.TempDir(), "prometheus.token"))
	require.NoError(t, err)
	defer output.Close()
	require.NoError(t, output.Chmod(0o644))
	process := newMainProcess(t, "token", "create", "prometheus", "--scopes", "observe", "--config", configFile)
	process.Stdout = output
	require.NoError(t, process.Run())
	info, err := output.Stat()
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
	require.NotZero(t, info.Size())
}
