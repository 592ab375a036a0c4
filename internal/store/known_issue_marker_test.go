package store

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/pelham-grid/gonogo/internal/require"
)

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
