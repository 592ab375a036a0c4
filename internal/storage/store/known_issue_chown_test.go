package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

func TestKnownIssueRecursiveChownAfterAPowerLossCountsAsRestore(t *testing.T) {
	m := newMarkerTest(t, vfs.Default)
	m.losePower(m.store.log.last.sequence)
	var violation error
	if m.isLostAfterScript(recursiveChown) {
		violation = errors.New("DiskLost is true although no file's content changed")
	}
	require.NoError(t, m.store.Close())
	testutil.RequireKnownIssue(t, violation)
}
