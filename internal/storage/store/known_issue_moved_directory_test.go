package store

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// Each start replaces the write marker, whose slots are created with their parents.
func TestKnownIssueDirectoryThatIsMovedDuringAStartIsCreatedAgain(t *testing.T) {
	options := Options{Directory: filepath.Join(t.TempDir(), "data"), Station: testStation}
	store, _ := openManualStore(t, options)
	writeRecords(t, store, makeRecord(0, false))
	require.NoError(t, store.Close())

	moveDirectory := sync.OnceValue(func() error { return os.Rename(options.Directory, options.Directory+".moved") })
	options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpMkdirAll && strings.Contains(operation.Path, draftMarkerName) {
			return moveDirectory()
		}
		return nil
	}))
	if store, _, err := Open(options); err == nil {
		_ = store.Write(&decision.Batch{Records: makeRecords(1, 2, false)}) // The frame is in the moved log, so either result is true.
		require.Error(t, store.Write(&decision.Batch{Records: makeRecords(2, 3, false)}), "the next Write")
		_ = store.Close() // It may report the lost directory.
	}
	require.DirExists(t, options.Directory+".moved")
	var violation error
	if _, err := os.Stat(options.Directory); err == nil {
		violation = errors.New("the store has created the data directory again")
	}
	testutil.RequireKnownIssue(t, violation)
}
