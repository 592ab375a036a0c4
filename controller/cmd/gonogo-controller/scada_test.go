package main

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestMasterSwitchesThreeOutstationsThroughTheCentre runs the commands of docs/integrating/scada.md.
func TestMasterSwitchesThreeOutstationsThroughTheCentre(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("needs python3:", err)
	}
	// The script's controllers are not copies of the test executable, and its build shares that of TestMain.
	fleet := startProcess(t, "env", "CGO_ENABLED=0", repositoryRoot+"/examples/iec104/start-fleet", "0")
	t.Cleanup(func() {
		_ = fleet.Process.Signal(syscall.SIGTERM) // It may have exited.
		_ = fleet.Wait()
	})
	guide := regexp.MustCompile(`(?s)master.py (\d+) .*tail (\S+)`)
	require.Eventually(t, func() bool { return guide.MatchString(readText(fleet.logPath)) }, 5*waitTimeout, 100*time.Millisecond)
	match := guide.FindStringSubmatch(readText(fleet.logPath))
	runMaster := func(value string) string {
		output, _ := newCommand("python3", "-B", repositoryRoot+"/examples/iec104/master.py", match[1], "1001", value).CombinedOutput()
		return string(output)
	}
	require.Contains(t, runMaster("on"), "state 2001: 3\ntermination: positive")
	require.Contains(t, runMaster("on"), "select: negative")
	require.Contains(t, runMaster("off"), "state 2002: 3\ntermination: positive")
	logPaths, err := filepath.Glob(match[2])
	require.NoError(t, err)
	require.Len(t, logPaths, 3)
	for _, path := range logPaths {
		require.Regexp(t, `^\S+\nQ1: closed\nQ1: open\n$`, readText(path))
	}
}
