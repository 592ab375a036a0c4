package store

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// isRestoreDetectedWithoutMarker runs script, which must restore a log that lacks one confirmed write.
// The marker fails as on a file system that cannot exchange two names.
func isRestoreDetectedWithoutMarker(t *testing.T, script string) bool {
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

// TestCopyOverTheSameFilesIsARestore has the same scripts with a marker.
func TestCopyOfTheLogIsARestoreWithoutAMarker(t *testing.T) {
	t.Parallel()
	for _, script := range []string{`cp -a "$BACKUP"/. "$DATA"`, `cp -r "$BACKUP"/. "$DATA"`, `cp -r "$BACKUP"/log "$DATA"`} {
		require.True(t, isRestoreDetectedWithoutMarker(t, script), "DiskLost after "+script)
	}
}

// isLostAfterPowerLoss sets the marker back to the frame of a backup, and then runs script.
func isLostAfterPowerLoss(t *testing.T, script string) bool {
	m := newMarkerTest(t, vfs.Default)
	m.runScript(`cp -a "$DATA"/. "$BACKUP"`)
	sequence := m.store.log.last.sequence
	writeRecords(t, m.store, makeRecords(0, 1, false)...)
	m.losePower(sequence)
	isLost := m.isLostAfterScript(script)
	require.NoError(t, m.store.Close())
	return isLost
}

func TestCopyThatSetsNoTimesIsARestoreWhateverHappensToTheMarker(t *testing.T) {
	t.Parallel()
	for _, script := range []string{`cp -r "$BACKUP"/log "$DATA"`, `rm -r "$DATA"/LAST_WRITE; cp -r "$BACKUP"/log "$DATA"`} {
		assert.True(t, isLostAfterPowerLoss(t, script), "DiskLost after "+script)
	}
}

func TestKnownIssueOverwriteWithoutTruncationAfterAPowerLossIsUndetected(t *testing.T) {
	t.Parallel()
	var violation error
	if !isLostAfterPowerLoss(t, overwriteWithoutTruncation) {
		violation = errors.New("the restored log lacks a confirmed record, and DiskLost is false")
	}
	testutil.RequireKnownIssue(t, violation)
}
