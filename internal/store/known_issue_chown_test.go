package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueChmodBeforeAnUpgradeCountsAsRestore(t *testing.T) {
	m := newMarkerTest(t, vfs.Default)
	var violation error
	// An earlier release leaves no marker.
	if m.isLostAfterScript(`rm "$DATA"/LAST_WRITE; chmod 600 "$DATA"/log/*`) {
		violation = errors.New("DiskLost is true although no file's content changed")
	}
	require.NoError(t, m.store.Close())
	require.KnownIssue(t, violation)
}

func TestKnownIssueRecursiveChownWithARebootCountsAsRestore(t *testing.T) {
	m := newMarkerTest(t, vfs.Default)
	m.options.bootID = []byte("next boot")
	var violation error
	if m.isLostAfterScript(recursiveChown) {
		violation = errors.New("DiskLost is true although no file's content changed")
	}
	require.NoError(t, m.store.Close())
	require.KnownIssue(t, violation)
}
