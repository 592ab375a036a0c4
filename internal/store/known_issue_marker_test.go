package store

import (
	"errors"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueRestoreAfterABuildWithoutTheMarkerIsUndetected(t *testing.T) {
	m := newMarkerTest(t, vfs.Default)
	m.runScript(`cp -a "$DATA"/. "$BACKUP"; ln "$DATA"/LAST_WRITE "$DATA"/earlier`)
	writeRecords(t, m.store, makeRecords(0, 1, false)...)
	var violation error
	// Such a build leaves the marker as it was.
	if !m.isLostAfterScript(`mv "$DATA"/earlier "$DATA"/LAST_WRITE; cp -a "$BACKUP"/. "$DATA"`) {
		violation = errors.New("DiskLost is false after a restore that lost a confirmed write")
	}
	require.NoError(t, m.store.Close())
	require.KnownIssue(t, violation)
}

func TestKnownIssueEachWriteHasAFileThatVanishesDuringACopy(t *testing.T) {
	var renamedPath string
	m := newMarkerTest(t, injectFault(vfs.Default, func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename && vfs.Default.PathBase(operation.Path) == draftMarkerName {
			renamedPath = operation.Path
		}
		return nil
	}))
	var violation error
	if renamedPath != "" {
		_, violation = os.Stat(renamedPath)
	}
	require.NoError(t, m.store.Close())
	require.KnownIssue(t, violation)
}
