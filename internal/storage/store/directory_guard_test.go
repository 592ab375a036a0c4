package store

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
)

func overwriteFile(source, target string) error {
	content, err := os.ReadFile(source)
	return errors.Join(err, os.WriteFile(target, content, 0o600))
}

func TestLostDirectoryStopsWritesAndReads(t *testing.T) {
	testutil.SkipIfShort(t)
	removeFile := func(name string) func(string, string) error {
		return func(directory, _ string) error { return os.RemoveAll(filepath.Join(directory, name)) }
	}
	for name, loseDirectory := range map[string]func(directory, backup string) error{
		"deleted":          removeFile(""),
		"identity deleted": removeFile(identityName),
		"log deleted":      removeFile(logName),
		"archive deleted":  removeFile(archiveName),
		"replaced by a copy": func(directory, backup string) error {
			return errors.Join(os.Rename(directory, directory+".old"), os.Rename(backup, directory))
		},
		"log overwritten in place": func(directory, backup string) (err error) {
			for _, name := range segmentNames {
				err = errors.Join(err, overwriteFile(filepath.Join(backup, logName, name), filepath.Join(directory, logName, name)))
			}
			return err
		},
	} {
		for detector, detectLoss := range map[string]func(*Store) error{
			"write":       func(s *Store) error { return s.Write(&decision.Batch{Records: makeRecords(2, 3, true)}) },
			"maintenance": func(s *Store) error { return s.maintainLog(false) },
		} {
			if detector == "write" && (name == "identity deleted" || name == "archive deleted") {
				continue // The write itself is still in the log.
			}
			t.Run(name+"/"+detector, func(t *testing.T) {
				options, backup := Options{Directory: filepath.Join(t.TempDir(), "data"), Station: testStation}, t.TempDir()+"/backup"
				store, _ := openManualStore(t, options)
				defer store.Close()
				writeRecords(t, store, makeRecord(0, true))
				// The archive deletes obsolete files in the background, possibly during a copy.
				err := os.CopyFS(backup, os.DirFS(options.Directory))
				for attempt := 0; errors.Is(err, os.ErrNotExist) && attempt < 10; attempt++ {
					require.NoError(t, os.RemoveAll(backup))
					err = os.CopyFS(backup, os.DirFS(options.Directory))
				}
				require.NoError(t, err)
				writeRecords(t, store, makeRecord(1, true))
				require.NoError(t, loseDirectory(options.Directory, backup))

				require.ErrorIs(t, detectLoss(store), kv.ErrDirectoryLost, detector)
				require.ErrorIs(t, store.Write(&decision.Batch{}), kv.ErrDirectoryLost, "a later Write")
				require.ErrorIs(t, store.GetFailure(), kv.ErrDirectoryLost, "GetFailure")
				_, _, err = store.FindRecord(makeID(1))
				require.ErrorIs(t, err, kv.ErrDirectoryLost, "FindRecord")
				require.ErrorIs(t, store.ScanRecords(decision.ID{}, func(decision.Record) bool { return false }), kv.ErrDirectoryLost, "ScanRecords")
			})
		}
	}
}

func TestIdleStoreNoticesLostDirectoryAndResumesWhenItReturns(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	options, records := Options{Directory: filepath.Join(t.TempDir(), "data"), Station: testStation}, makeRecords(0, 2, true)
	store, _ := openStore(t, options)
	require.NoError(t, store.Write(&decision.Batch{Records: records[:1], LostBefore: testEpoch}))
	require.NoError(t, os.Rename(options.Directory, options.Directory+".moved"))
	testutil.WaitUntil(t, "the loss is reported", func() bool { return errors.Is(store.GetFailure(), kv.ErrDirectoryLost) })
	require.NoError(t, os.Rename(options.Directory+".moved", options.Directory))
	testutil.WaitUntil(t, "the failure clears", func() bool { return store.GetFailure() == nil })
	writeRecords(t, store, records[1])
	require.NoError(t, store.Close())

	store, recovered := openStore(t, options)
	defer store.Close()
	require.False(t, recovered.DiskLost, "DiskLost")
	require.Equal(t, records, listRecords(t, store, Span{}, -1), "records")
}

func TestArchiveNeverWritesIntoReplacementDirectory(t *testing.T) {
	options := Options{Directory: filepath.Join(t.TempDir(), "data"), Station: testStation}
	store, _ := openManualStore(t, options)
	defer store.Close()
	writeRecords(t, store, makeRecord(0, true))
	archivePath := filepath.Join(options.Directory, archiveName)
	require.NoError(t, errors.Join(os.Rename(options.Directory, options.Directory+".old"), os.MkdirAll(archivePath, 0o700)))
	require.ErrorIs(t, store.maintainArchive(1), kv.ErrDirectoryLost, "maintainArchive")
	files, err := os.ReadDir(archivePath)
	require.NoError(t, err)
	require.Zero(t, len(files), "file count in the replacement")
}

// statHookFS runs afterStat once, after the next Stat of a segment of the log.
type statHookFS struct {
	vfs.FS
	afterStat atomic.Pointer[func()]
}

func (f *statHookFS) Stat(path string) (vfs.FileInfo, error) {
	info, err := f.FS.Stat(path)
	if filepath.Base(filepath.Dir(path)) == logName {
		if hook := f.afterStat.Swap(nil); hook != nil {
			(*hook)()
		}
	}
	return info, err
}

func TestDirectoryThatIsMovedDuringAWriteIsNotCreatedAgain(t *testing.T) {
	fs := &statHookFS{FS: vfs.Default}
	options := Options{Directory: filepath.Join(t.TempDir(), "data"), Station: testStation, FS: fs}
	store, _ := openManualStore(t, options)
	defer store.Close()
	writeRecords(t, store, makeRecord(0, false))
	fs.afterStat.Store(new(func() { require.NoError(t, os.Rename(options.Directory, options.Directory+".moved")) }))
	_ = store.Write(&decision.Batch{Records: makeRecords(1, 2, false)}) // The frame is in the moved log, so either result is true.
	require.DirExists(t, options.Directory+".moved")
	require.NoDirExists(t, options.Directory)
	require.ErrorIs(t, store.Write(&decision.Batch{Records: makeRecords(2, 3, false)}), kv.ErrDirectoryLost, "the next Write")
}
