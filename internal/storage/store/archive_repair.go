package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pelham-grid/gonogo/internal/base/durable"
)

// A damaged block fails every read that passes its range of keys, also of keys in other tables, and stops compactions.
// So the archive is rewritten without it, with rebuilt indexes and a note of the records that it may have held.

const (
	// repairName is the directory of the temporary database.
	repairName = "archive.repair"
	// repairRetryDelay spaces the attempts on a disk that has no room for a copy of the archive.
	repairRetryDelay = time.Minute
	repairBatchBytes = 4 << 20
	// repairTableBytes is the size of the rewritten tables.
	repairTableBytes = 128 << 10
	// damagedPrefix starts the name under which a damaged table stays in the data directory.
	damagedPrefix = "DAMAGED-"
)

// repairArchive does nothing unless a has found damage since its last repair.
func (s *Store) repairArchive(a *archive) error {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
	if !a.isDamaged.Load() {
		return nil
	} else if a.isReadOnly || time.Now().Before(a.repairAt) {
		return fmt.Errorf("%w: the archive has a damaged block, and cannot be rewritten now", ErrCorrupt)
	}
	s.mutex.Lock()
	sequence := s.working.archivedSequence
	s.mutex.Unlock()
	fs, directory := s.options.FS, s.options.getPath(repairName)
	var rebuilt *archive
	err := runSteps(
		func() error { return fs.RemoveAll(directory) },
		func() error { return createDirectory(fs, directory) },
		func() (err error) {
			rebuilt, err = openDatabase(fs, directory, archiveHooks{logger: s.options.Logger}, openCreate)
			return err
		},
		func() error { return rebuilt.copyReadableKeys(a, fs, s.options.getPath(archiveName), sequence) },
		func() error { return s.rebuildIndex(rebuilt) },
		func() error { return rebuilt.loadLostSpans() },
		func() error { return a.replaceContent(rebuilt, fs, directory) },
	)
	if rebuilt != nil {
		_ = rebuilt.close() // Its failures have ended a step.
	}
	_ = fs.RemoveAll(directory) // The next repair removes what is left.
	if err != nil {
		a.repairAt = time.Now().Add(repairRetryDelay)
		s.options.Logger.Error("the archive could not be rewritten without its damaged blocks", "error", err)
		return err
	}
	a.isDamaged.Store(false)
	s.options.Logger.Error("the archive was rewritten without its damaged blocks; check the disk", "loss", a.checkSpan(Span{}))
	return nil
}

// batchWriter bounds the memory of a long series of changes.
type batchWriter struct {
	*pebble.Batch
	archive *archive
}

func (w *batchWriter) commitIfFull() (err error) {
	if w.Len() >= repairBatchBytes {
		err, w.Batch = w.archive.commitBatch(w.Batch), w.archive.db.NewBatch()
	}
	return err
}

func (w *batchWriter) commitUnlessFailed(err error) error {
	if err != nil {
		return errors.Join(err, w.Close())
	}
	return w.archive.commitBatch(w.Batch)
}

// copyReadableKeys applies the tables of damaged, oldest first. sequence replaces a lost sequenceKey.
func (a *archive) copyReadableKeys(damaged *archive, fs vfs.FS, directory string, sequence uint64) error {
	// An open iterator keeps compactions from deleting the tables.
	pin, err := damaged.db.NewIter(nil)
	if err != nil {
		return err
	}
	defer pin.Close()
	levels, err := damaged.db.SSTables()
	if err != nil {
		return err
	}
	slices.SortFunc(levels[0], func(a, b pebble.SSTableInfo) int { return cmp.Compare(a.LargestSeqNum, b.LargestSeqNum) })
	slices.Reverse(levels)
	writer := &batchWriter{a.db.NewBatch(), a}
	for _, table := range slices.Concat(levels...) {
		path := fs.PathJoin(directory, table.BackingSSTNum.String()+".sst")
		info, err := fs.Stat(path)
		if err != nil {
			return writer.commitUnlessFailed(err)
		}
		var hasGap bool
		salvage := tableSalvage{
			visitKey: func(key, value []byte) error {
				if key[0] == idempotencyPrefix || key[0] == tagPrefix {
					return nil // The index is rebuilt.
				} else if value == nil {
					_ = writer.Delete(key, nil)
				} else {
					_ = writer.Set(key, value, nil)
				}
				return writer.commitIfFull()
			},
			visitGap: func(from, before []byte) {
				hasGap = true
				saveLostSpan(writer.Batch, from, before, info.ModTime())
				saveLostSideValues(writer.Batch, from, before, info.ModTime())
				if string(from) <= sequenceKey && sequenceKey < string(before) {
					_ = writer.Set([]byte(sequenceKey), binary.AppendUvarint(nil, sequence), nil)
				}
			},
		}
		if err = salvage.readTable(fs, path, &table); err == nil && (hasGap || !isTableIntact(fs, path)) {
			err = keepDamagedTable(fs, path, fs.PathDir(directory))
		}
		if err != nil {
			return writer.commitUnlessFailed(err)
		}
	}
	return writer.commitUnlessFailed(nil)
}

func isTableIntact(fs vfs.FS, path string) bool {
	content, err := readFile(fs, path)
	if err != nil {
		return false
	}
	reader, err := sstable.NewMemReader(content, sstable.ReaderOptions{})
	return err == nil && errors.Join(reader.ValidateBlockChecksums(), reader.Close()) == nil
}

func keepDamagedTable(fs vfs.FS, path, directory string) error {
	if err := vfs.LinkOrCopy(fs, path, fs.PathJoin(directory, damagedPrefix+fs.PathBase(path))); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	return durable.SyncDirectory(fs.OpenDir, directory)
}

// writeTable writes keys from the iterator's position on, up to about repairTableBytes.
func (a *archive) writeTable(iterator *pebble.Iterator, fs vfs.FS, path string) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	table := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: a.db.TableFormat()})
	for ; iterator.Valid() && err == nil && table.Raw().EstimatedSize() < repairTableBytes; iterator.Next() {
		err = table.Set(iterator.Key(), iterator.Value())
	}
	return errors.Join(err, table.Close())
}

// replaceContent atomically replaces every key by those of source, through tables in directory.
func (a *archive) replaceContent(source *archive, fs vfs.FS, directory string) error {
	iterator, err := source.db.NewIter(nil)
	if err != nil {
		return err
	}
	var paths []string
	for iterator.First(); iterator.Valid() && err == nil; {
		paths = append(paths, fs.PathJoin(directory, fmt.Sprint("replacement-", len(paths))))
		err = a.writeTable(iterator, fs, paths[len(paths)-1])
	}
	if err := errors.Join(err, iterator.Close(), source.fs.getFailure()); err != nil {
		return err
	}
	a.swapMutex.Lock()
	defer a.swapMutex.Unlock()
	// A read that finds a record absent must already find its span.
	a.lostSpans.Store(source.lostSpans.Load())
	_, err = a.db.IngestAndExcise(context.Background(), paths, nil, nil, pebble.KeyRange{Start: []byte{0}, End: []byte{0xff}})
	return cmp.Or(a.fs.getFailure(), err)
}

// runWithRepair repeats operation after a repair, if it fails at a damaged block.
func (s *Store) runWithRepair(a *archive, operation func(*archive) error) error {
	err := operation(a)
	if !pebble.IsCorruptionError(err) {
		return err
	}
	if a.isDamaged.Store(true); s.repairArchive(a) == nil {
		err = operation(a)
	}
	return err
}
