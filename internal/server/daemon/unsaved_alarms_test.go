package daemon

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

func TestFailedAlarmOnAFullDiskOutlastsTheProcess(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	stations := startReadyFleet(t, 2)
	full, other := stations[0], stations[1]
	executed := full.runController(t)
	other.runVotingController(t)
	opened, err := full.Open(t.Context(), full.makeOpenRequest(t, "s1"))
	require.NoError(t, err)
	requireExecution(t, executed, opened)
	_, err = full.ReportResult(t.Context(), opened.ID, client.ResultSwitched)
	require.NoError(t, err)

	full.isFull.Store(true)
	testutil.WaitUntil(t, "s1 accepts the result", func() bool {
		_, err := other.ReportResult(t.Context(), opened.ID, client.ResultFailed)
		return err == nil
	})
	full.waitForMetric(t, `gonogo_failed_total 1`)
	for _, station := range stations {
		station.cancel()
		_ = station.waitForExit(t) // The full disk may also fail the last write.
	}

	restarted := startStation(t, full.config)
	restored, err := restarted.Get(t.Context(), opened.ID, 0)
	require.NoError(t, err)
	require.Equal(t, []any{client.ConfirmationFailed, []string{"s1"}}, []any{restored.Confirmation, restored.FailedBy}, "confirmation")
	testutil.WaitUntil(t, "the saved alarm has left shared memory", func() bool {
		_, err := os.Stat(newUnsavedAlarmFile(&full.config, nil).path)
		return os.IsNotExist(err)
	})
}

func TestUnsavedAlarmFileFollowsTheDirectoryAndNotItsPath(t *testing.T) {
	findPath := func(workingDirectory, dataDirectory string) string {
		t.Chdir(workingDirectory)
		return newUnsavedAlarmFile(&Config{Station: "s1", DataDirectory: dataDirectory}, nil).path
	}
	first, second := t.TempDir(), t.TempDir()
	require.NoError(t, os.Symlink(first, second+"/link"))
	expected := findPath(second, first)
	require.Equal(t, expected, findPath(first, "."), "file for a relative path")
	require.Equal(t, expected, findPath(second, "link"), "file for a symbolic link")
	require.False(t, findPath(second, ".") == expected, "another directory shares the file")
}
