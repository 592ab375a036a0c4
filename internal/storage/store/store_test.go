package store

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestScanMergesArchiveAndWorkingSet(t *testing.T) {
	store, _ := openManualStore(t, makeOptions(vfs.NewMem()))
	defer store.Close()
	expected := makeRecords(0, 12, true)
	for index := 1; index < 11; index += 2 {
		writeRecords(t, store, expected[index])
	}
	require.NoError(t, store.maintainArchive(1))
	expected[4], expected[5] = makeRecord(4, false), makeFullRecord(5)
	writeRecords(t, store, expected[0], expected[2], expected[4], expected[5], expected[6], expected[8], expected[10], expected[11])

	require.Equal(t, expected, listRecords(t, store, Span{}, -1), "all records")
	require.Nil(t, listRecords(t, store, Span{From: makeID(5), Before: makeID(2)}, -1), "reversed span")
	for start := range expected {
		for end := start + 1; end <= len(expected); end++ {
			for limit := 1; limit <= end-start; limit++ {
				span := Span{From: makeID(start), Before: makeID(end)}
				require.Equal(t, expected[start:start+limit], listRecords(t, store, span, limit), "ascending page")
				span.Descending = true
				page := listRecords(t, store, span, limit)
				slices.Reverse(page)
				require.Equal(t, expected[end-limit:end], page, "descending page")
			}
		}
	}
}

func TestInvalidBatchChangesNothing(t *testing.T) {
	store, _ := openStore(t, makeOptions(vfs.NewMem()))
	defer store.Close()
	writeRecords(t, store, makeRecord(1, true))
	valid := makeRecord(2, false)
	for name, batch := range map[string]decision.Batch{
		"level of an unknown record": {Records: []decision.Record{valid}, Levels: []decision.LevelUpdate{{ID: makeID(9), Level: 1}}},
		"level of a finished record": {Records: []decision.Record{valid}, Levels: []decision.LevelUpdate{{ID: makeID(1), Level: 1}}},
		"record without a spec":      {Records: []decision.Record{valid, {}}},
	} {
		if store.Write(&batch) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	require.Equal(t, makeRecords(1, 2, true), listRecords(t, store, Span{}, -1), "records")
}

func TestOpenRefusesDirectory(t *testing.T) {
	replaceIdentity := func(content string) func(*Options) error {
		return func(o *Options) error {
			return os.WriteFile(filepath.Join(o.Directory, identityName), []byte(content), 0o600)
		}
	}
	removeFile := func(name string) func(*Options) error {
		return func(o *Options) error { return os.RemoveAll(filepath.Join(o.Directory, name)) }
	}
	for name, test := range map[string]struct {
		modify   func(*Options) error
		expected error
		message  string
	}{
		"other station":    {func(o *Options) error { o.Station++; return nil }, ErrWrongStation, "ID 3, and this station has ID 4"},
		"later format":     {replaceIdentity(`{"format":6,"station_id":"a"}`), ErrUnknownFormat, "version 6: this build reads versions 1 to 5"},
		"empty identity":   {replaceIdentity(""), ErrCorrupt, identityName},
		"missing identity": {removeFile(identityName), ErrCorrupt, identityName},
		"missing segment":  {removeFile("log/0.wal"), ErrCorrupt, "0.wal"},
		"missing archive":  {removeFile(archiveName), ErrCorrupt, archiveName},
	} {
		t.Run(name, func(t *testing.T) {
			options := Options{Directory: t.TempDir(), Station: testStation}
			store, _ := openStore(t, options)
			if _, _, err := Open(options); !errors.Is(err, ErrLocked) {
				t.Fatalf("second Open returned %v, expected ErrLocked", err)
			}
			require.NoError(t, errors.Join(store.Close(), test.modify(&options)))
			if _, _, err := Open(options); !errors.Is(err, test.expected) || !strings.Contains(err.Error(), test.message) {
				t.Fatalf("Open returned %v, expected %v with %q", err, test.expected, test.message)
			}
		})
	}
}

func TestDiskLossIsDetected(t *testing.T) {
	copyFiles := func(transfer func(source, target string) error, names ...string) func(backup, directory string) error {
		return func(backup, directory string) (err error) {
			for _, name := range names {
				err = errors.Join(err, transfer(filepath.Join(backup, name), filepath.Join(directory, name)))
			}
			return err
		}
	}
	for name, restore := range map[string]func(backup, directory string) error{
		"deleted and copied back": func(backup, directory string) error {
			return errors.Join(os.RemoveAll(directory), os.CopyFS(directory, os.DirFS(backup)))
		},
		"overwritten in place":   copyFiles(overwriteFile, identityName, "log/0.wal", "log/1.wal"),
		"changed files replaced": copyFiles(os.Rename, "log/0.wal", "log/1.wal"),
	} {
		t.Run(name, func(t *testing.T) {
			options, backup := Options{Directory: filepath.Join(t.TempDir(), "data"), Station: testStation}, t.TempDir()
			runStore := func(isLost bool, lostBefore time.Time, batch decision.Batch) {
				t.Helper()
				store, recovered := openStore(t, options)
				require.NoError(t, errors.Join(store.Write(&batch), store.Close()))
				require.Equal(t, isLost, recovered.DiskLost, "DiskLost")
				require.Equal(t, lostBefore, recovered.LostBefore, "LostBefore")
			}
			later := testEpoch.Add(time.Hour)
			runStore(true, time.Time{}, decision.Batch{Records: makeRecords(0, 1, false)})
			runStore(true, time.Time{}, decision.Batch{LostBefore: testEpoch})
			require.NoError(t, os.CopyFS(backup, os.DirFS(options.Directory)))
			runStore(false, testEpoch, decision.Batch{})

			time.Sleep(20 * time.Millisecond) // File times have the resolution of the kernel's tick.
			require.NoError(t, restore(backup, options.Directory))
			runStore(true, testEpoch, decision.Batch{})
			runStore(true, testEpoch, decision.Batch{LostBefore: later})
			runStore(false, later, decision.Batch{})
		})
	}
}

func FuzzReplayFrames(f *testing.F) {
	first, err := newChange(&decision.Batch{Records: []decision.Record{makeRecord(0, false), makeFullRecord(1)}, LostBefore: testEpoch})
	require.NoError(f, err)
	second := change{levels: []decision.LevelUpdate{{ID: makeID(0), Level: 4}}}
	f.Add(first.appendChange(newWorkingSet().appendCheckpoint(nil)), second.appendChange(nil))
	f.Fuzz(func(t *testing.T, checkpoint, next []byte) {
		set, err := replayFrames([][]byte{checkpoint, next}, currentPayloads)
		if err != nil {
			return
		}
		again, err := replayFrames([][]byte{set.appendCheckpoint(nil)}, currentPayloads)
		require.NoError(t, err)
		require.Equal(t, set.entries, again.entries, "entries after a checkpoint")
		require.Equal(t, set.checkpointHeader, again.checkpointHeader, "header after a checkpoint")
	})
}
