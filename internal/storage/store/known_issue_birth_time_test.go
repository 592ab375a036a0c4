package store

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// isRestoreDetectedWithoutBirthTimes runs script, which must restore a log that lacks one confirmed write.
// createSlots fails with the error that readBirthTime returns on a file system without birth times.
func isRestoreDetectedWithoutBirthTimes(t *testing.T, script string) bool {
	fs := injectFault(vfs.Default, func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpMkdirAll && strings.Contains(operation.Path, draftMarkerName) {
			return errors.ErrUnsupported
		}
		return nil
	})
	m := &markerTest{t: t, options: Options{Directory: t.TempDir(), Station: testStation, FS: fs}, backup: t.TempDir()}
	m.store, _ = openManualStore(t, m.options)
	require.NoError(t, m.store.Write(&decision.Batch{LostBefore: testEpoch}))
	require.False(t, m.isLostAfterScript(`cp -a "$DATA"/. "$BACKUP"`), "DiskLost after the backup")
	records := makeRecords(0, 1, false)
	writeRecords(t, m.store, records...)
	_, err := os.Stat(m.options.getPath(markerName))
	require.ErrorIs(t, err, os.ErrNotExist, "the write marker")

	isLost := m.isLostAfterScript(script)
	_, isFound, err := m.store.FindRecord(records[0].Spec.ID)
	require.NoError(t, err)
	require.False(t, isFound, "the record that followed the backup is found")
	require.NoError(t, m.store.Close())
	return isLost
}

// Without the write marker, a copy that keeps the log's inodes and sets no times looks like a write.
// TestCopyOverTheSameFilesIsARestore has the same scripts with birth times.
func TestKnownIssueCopyOfTheLogIsUndetectedWithoutBirthTimes(t *testing.T) {
	t.Parallel()
	for _, script := range []string{`cp -a "$BACKUP"/. "$DATA"`, `cp -r "$BACKUP"/. "$DATA"`} {
		require.True(t, isRestoreDetectedWithoutBirthTimes(t, script), "DiskLost after "+script)
	}
	var violation error
	if !isRestoreDetectedWithoutBirthTimes(t, `cp -r "$BACKUP"/log "$DATA"`) {
		violation = errors.New("the restored log lacks a confirmed record, and DiskLost is false")
	}
	testutil.RequireKnownIssue(t, violation)
}
