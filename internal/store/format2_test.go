package store

import (
	"archive/zip"
	"bytes"
	"errors"
	"flag"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/require"
)

var updateFixture = flag.Bool("update", false, "rewrite the fixture of the current format; never do so once that format is released")

// A failure means that the layout has changed. Once the format is released, that needs a new FormatVersion.
func TestFormat2Fixture(t *testing.T) {
	const fixtureName = "format2.zip"
	expected := append(makeRecords(0, 30, true), makeFullRecord(30), makeFullRecord(31), makeRecord(32, false))
	if *updateFixture {
		source := Options{Directory: t.TempDir(), Station: testStation}
		store, _ := openManualStore(t, source)
		setNames(t, store, map[fleet.StationID]string{testStation: "quartz", otherStation: "basalt"})
		writeRecords(t, store, expected[:31]...)
		require.NoError(t, store.maintainArchive(1))
		setNames(t, store, map[fleet.StationID]string{testStation: "gneiss", otherStation: "basalt"})
		writeRecords(t, store, expected[31:]...)
		require.NoError(t, store.Write(&decision.Batch{Levels: []decision.LevelUpdate{{ID: makeID(32), Level: 300}}, LostBefore: testEpoch}))
		var content bytes.Buffer
		writer := zip.NewWriter(&content)
		require.NoError(t, errors.Join(store.Close(), writer.AddFS(os.DirFS(source.Directory)), writer.Close()))
		require.NoError(t, os.WriteFile("testdata/"+fixtureName, content.Bytes(), 0o644))
	}
	expected[32].Level = 300

	options := makeOptions(vfs.NewMem())
	extractFixture(t, &options, fixtureName)
	store, recovered := openManualStore(t, options)
	defer store.Close()
	require.Equal(t, "Recovered", recovered, decision.Recovered{Unfinished: expected[32:], DiskLost: true, LostBefore: testEpoch})
	require.Equal(t, "records", listRecords(t, store, Span{}, -1), expected)
	requireNames(t, store, map[int]string{30: "quartz basalt", 31: "gneiss basalt"})
}
