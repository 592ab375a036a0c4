package database

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

func TestKnownIssueDamagedHeaderBlockStopsTheCentre(t *testing.T) {
	t.Parallel()
	// A database of one decision has one data block, which holds the header too.
	disk := vfs.NewMem()
	d := reopenDatabase(t, nil, disk)
	newIncident(t, d, 0).reportRecord(0, setFailed)
	require.NoError(t, reopenDatabase(t, d, disk).Close())
	flipBit(t, disk, ".sst", 0.01)
	d, err := Open(Options{Directory: "centre", FS: disk})
	if err == nil {
		require.NoError(t, d.Close())
	} else {
		require.True(t, pebble.IsCorruptionError(err), "IsCorruptionError")
	}
	testutil.RequireKnownIssue(t, err)
}
