package database

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestMissingMarkerFileRefusesTheStartAndDeletesNothing(t *testing.T) {
	for _, prefix := range []string{"marker.manifest", "marker.format", "marker."} {
		fs := vfs.NewMem()
		d := reopenDatabase(t, nil, fs)
		newIncident(t, d, 0).reportRecord(0, setFailed)
		require.NoError(t, d.Close())
		names, err := fs.List("centre")
		require.NoError(t, err)
		moveMarkers := func(from, to string) {
			for _, name := range names {
				if strings.HasPrefix(name, prefix) {
					require.NoError(t, fs.Rename(fs.PathJoin(from, name), fs.PathJoin(to, name)))
				}
			}
		}
		moveMarkers("centre", "")
		_, err = Open(Options{Directory: "centre", FS: fs})
		require.True(t, err != nil, "Open fails without "+prefix)
		moveMarkers("", "centre")
		newIncident(t, reopenDatabase(t, nil, fs), 0).requireOpenAlarms("failed 001")
	}
}
