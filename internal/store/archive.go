package store

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pelham-grid/gonogo/internal/decision"
)

// Keys of the archive. IDs sort by creation time, so the record keys are also the time index.
const (
	// idempotencyPrefix + key maps to an ID.
	idempotencyPrefix = 'k'
	// recordPrefix + ID maps to an encoded record.
	recordPrefix = 'r'
	// sequenceKey maps to the log sequence number at which records were last archived.
	sequenceKey = "s"
)

func makeRecordKey(id decision.ID) []byte { return append([]byte{recordPrefix}, id[:]...) }

func makeIdempotencyKey(key string) []byte { return append([]byte{idempotencyPrefix}, key...) }

// archive is one open pebble database of finished records. Pebble's own log is off: a record stays
// in the store's log until it is flushed here. After a write failure the archive must be reopened.
type archive struct {
	db *pebble.DB
	fs *fencedFS
}

func createArchive(fs vfs.FS, directory string) error {
	created, err := openDatabase(&fencedFS{FS: fs, onFailure: func() {}}, directory, slog.New(slog.DiscardHandler), false)
	if err != nil {
		return err
	}
	return created.close()
}

// openArchive opens an existing archive. onFailure is called at its first write failure.
func openArchive(fs vfs.FS, directory string, logger *slog.Logger, onFailure func()) (*archive, error) {
	if err := resyncManifests(fs, directory); err != nil {
		return nil, markMissingAsCorrupt(err)
	}
	return openDatabase(&fencedFS{FS: fs, onFailure: onFailure}, directory, logger, true)
}

// resyncManifests puts on disk what pebble is about to read. Pebble deletes the tables that its
// manifest no longer lists, even if that edit reached only the page cache.
func resyncManifests(fs vfs.FS, directory string) error {
	names, err := fs.List(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		if !strings.HasPrefix(name, "MANIFEST-") {
			continue
		}
		path := fs.PathJoin(directory, name)
		content, err := readFile(fs, path)
		if err != nil {
			return err
		}
		if err := writeAndSync(fs, path, content); err != nil {
			return err
		}
	}
	return syncDirectory(fs, directory)
}

func openDatabase(fs *fencedFS, directory string, logger *slog.Logger, mustExist bool) (*archive, error) {
	options := &pebble.Options{
		FS:               fs,
		ErrorIfNotExists: mustExist,
		// Pinned, so that a library upgrade cannot change the disk format. It checksums table footers.
		FormatMajorVersion: pebble.FormatTableFormatV6,
		DisableWAL:         true,
		// The statistics job ends the process if a table is truncated.
		DisableTableStats:   true,
		MemTableSize:        256 << 10,
		CacheSize:           1 << 20,
		LBaseMaxBytes:       4 << 20,
		MaxManifestFileSize: 256 << 10,
		MaxOpenFiles:        128,
		Logger:              pebbleLogger{logger},
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				logger.Error("archive table is corrupt", "path", info.Path, "error", info.Details)
			},
			BackgroundError: func(err error) {
				// Pebble avoids a corrupt table by itself, but retries other errors in a tight loop.
				if !pebble.IsCorruptionError(err) {
					fs.recordFailure(err)
				}
			},
		},
	}
	db, err := pebble.Open(directory, options)
	switch {
	case err == nil && fs.getFailure() == nil:
		return &archive{db: db, fs: fs}, nil
	case err == nil:
		_ = db.Close() // The failure is the cause of any error here.
	case fs.getFailure() == nil && (pebble.IsCorruptionError(err) || errors.Is(err, pebble.ErrDBDoesNotExist)):
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil, fmt.Errorf("open archive: %w", cmp.Or(fs.getFailure(), err))
}

func (a *archive) close() error {
	err := a.db.Close()
	return cmp.Or(a.fs.getFailure(), err)
}

// getValue returns nil if key is absent.
func (a *archive) getValue(key []byte) ([]byte, error) {
	value, closer, err := a.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("read archive: %w", err)
	}
	return bytes.Clone(value), closer.Close()
}

func (a *archive) getSequence() (uint64, error) {
	value, err := a.getValue([]byte(sequenceKey))
	sequence, _ := binary.Uvarint(value)
	return sequence, err
}

func (a *archive) findRecord(id decision.ID) (decision.Record, bool, error) {
	value, err := a.getValue(makeRecordKey(id))
	if value == nil || err != nil {
		return decision.Record{}, false, err
	}
	record, err := decodeRecord(id, value)
	return record, err == nil, err
}

func (a *archive) findIdempotencyKey(key string) (decision.ID, bool, error) {
	value, err := a.getValue(makeIdempotencyKey(key))
	if value == nil || err != nil {
		return decision.ID{}, false, err
	}
	id, err := decodeID(value)
	return id, err == nil, err
}

func decodeID(encoded []byte) (decision.ID, error) {
	if len(encoded) != len(decision.ID{}) {
		return decision.ID{}, fmt.Errorf("%w: the archive holds an ID of %d bytes", ErrCorrupt, len(encoded))
	}
	return decision.ID(encoded), nil
}

// scanRecords visits the records in span until visit returns false.
func (a *archive) scanRecords(span Span, visit func(decision.Record) bool) error {
	bounds := &pebble.IterOptions{LowerBound: makeRecordKey(span.From), UpperBound: []byte{recordPrefix + 1}}
	if span.Before != (decision.ID{}) {
		bounds.UpperBound = makeRecordKey(span.Before)
	}
	if bytes.Compare(bounds.LowerBound, bounds.UpperBound) >= 0 {
		return nil
	}
	iterator, err := a.db.NewIter(bounds)
	if err != nil {
		return err
	}
	seekFirst, seekNext := iterator.First, iterator.Next
	if span.Descending {
		seekFirst, seekNext = iterator.Last, iterator.Prev
	}
	for isValid := seekFirst(); isValid; isValid = seekNext() {
		var record decision.Record
		if record, err = readCurrentRecord(iterator); err != nil || !visit(record) {
			break
		}
	}
	return errors.Join(err, iterator.Close())
}

func readCurrentRecord(iterator *pebble.Iterator) (decision.Record, error) {
	id, idErr := decodeID(iterator.Key()[1:])
	value, valueErr := iterator.ValueAndErr()
	if err := errors.Join(idErr, valueErr); err != nil {
		return decision.Record{}, err
	}
	return decodeRecord(id, value)
}

// saveEntries returns once entries are on disk.
func (a *archive) saveEntries(entries []*entry, sequence uint64) error {
	// Set and the Delete methods fail only on an indexed batch.
	batch := a.db.NewBatch()
	for _, entry := range entries {
		_ = batch.Set(makeRecordKey(entry.id), entry.encoded, nil)
		if entry.idempotencyKey != "" {
			_ = batch.Set(makeIdempotencyKey(entry.idempotencyKey), entry.id[:], nil)
		}
	}
	_ = batch.Set([]byte(sequenceKey), binary.AppendUvarint(nil, sequence), nil)
	return a.commitBatch(batch)
}

// deleteOldest deletes up to limit records with IDs below before, and their idempotency keys.
func (a *archive) deleteOldest(ctx context.Context, before decision.ID, limit int) (int, error) {
	batch := a.db.NewBatch()
	var count int
	var last decision.ID
	var lookupErr error
	err := a.scanRecords(Span{Before: before}, func(record decision.Record) bool {
		count, last = count+1, record.Spec.ID
		if record.IdempotencyKey != "" {
			// A later decision may have taken the key over.
			var owner decision.ID
			if owner, _, lookupErr = a.findIdempotencyKey(record.IdempotencyKey); owner == last {
				_ = batch.Delete(makeIdempotencyKey(record.IdempotencyKey), nil)
			}
		}
		return count < limit && lookupErr == nil
	})
	if err = errors.Join(err, lookupErr); err != nil || count == 0 {
		return 0, errors.Join(err, batch.Close())
	}
	start, end := []byte{recordPrefix}, append(makeRecordKey(last), 0)
	_ = batch.DeleteRange(start, end, nil)
	if err := a.commitBatch(batch); err != nil {
		return 0, err
	}
	// New records never overlap the deleted range, so nothing else would free its space soon.
	return count, a.db.Compact(ctx, start, end, false)
}

func (a *archive) commitBatch(batch *pebble.Batch) error {
	if err := errors.Join(batch.Commit(pebble.NoSync), batch.Close()); err != nil {
		return err
	}
	err := a.db.Flush()
	return cmp.Or(a.fs.getFailure(), err)
}

type pebbleLogger struct{ logger *slog.Logger }

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Warn("archive error", "error", fmt.Sprintf(format, args...))
}

// Fatalf is left with violations of pebble's own invariants, since fencedFS hides write errors.
func (pebbleLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
