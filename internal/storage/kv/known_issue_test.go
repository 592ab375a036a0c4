package kv

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

// This is TestReadErrorThatPassesIsNoDamage with one more failure. The owner of a damaged database drops the block.
func TestKnownIssueThreeFailedReadsOfASoundTableCountAsDamage(t *testing.T) {
	var remainingCount atomic.Int64
	db := createDatabase(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") && remainingCount.Add(-1) >= 0 {
			return syscall.EIO
		}
		return nil
	})), false)
	defer db.Close()
	require.NoError(t, setValue(db, "value"))
	remainingCount.Store(3)
	_, _, _ = db.Get([]byte("key")) // It may fail during the fault.
	require.LessOrEqual(t, remainingCount.Load(), int64(0), "failures that no read has met")
	var violation error
	if db.isDamaged.Load() {
		violation = errors.New("a sound table counts as damaged")
	}
	testutil.RequireKnownIssue(t, violation)
}
