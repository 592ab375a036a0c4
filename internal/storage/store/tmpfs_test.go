package store

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/rawio"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestRawSystemCallsKeepTheChecksOfEachWrite(t *testing.T) {
	const tmpfsPath = "/dev/shm"
	if !rawio.IsPathOnTmpfs(tmpfsPath) {
		t.Skip(tmpfsPath + " is not on tmpfs")
	}
	t.Setenv("GOTMPDIR", tmpfsPath)
	t.Setenv("TMPDIR", tmpfsPath)
	for script, isDirectoryLost := range map[string]bool{
		`true`:                      false,
		`rm -r data/log`:            true,
		`mv data old; mv copy data`: true,
		`cp copy/log/* data/log`:    true,
	} {
		root, records := t.TempDir(), makeRecords(0, 3, false)
		options := Options{Directory: root + "/data", Station: testStation, FS: DefaultFS}
		store, _ := openManualStore(t, options)
		writeRecords(t, store, records[0])
		require.NoError(t, os.CopyFS(root+"/copy/log", os.DirFS(root+"/data/log")))
		writeRecords(t, store, records[1])
		require.IsType(t, &tmpfsFile{}, store.log.segments[0].file)
		require.NotNil(t, store.marker.rawSlotPaths)
		command := exec.CommandContext(t.Context(), "sh", "-ec", script)
		command.Dir = root
		require.NoError(t, command.Run(), script)
		if err := store.Write(&decision.Batch{Records: records[2:]}); isDirectoryLost {
			require.ErrorIs(t, err, ErrDirectoryLost, script)
		} else {
			require.NoError(t, err)
			marker, err := loadMarker(options.getPath(markerName))
			require.NoError(t, err)
			require.Zero(t, marker.getLag(store.log.last.sequence), "lag of the marker")
			require.NoError(t, store.Close())
			store, _ = openManualStore(t, options)
			require.Equal(t, records, listRecords(t, store, Span{}, -1))
		}
		_ = store.Close() // It may repeat the loss.
	}
}
