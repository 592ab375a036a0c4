package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// Keys of the archive. IDs sort by creation time, so the record keys are also the time index.
const (
	// actionPrefix + decision.ActionID maps to a sideValue with the action's state.
	actionPrefix = 'a'
	// bindingPrefix + key maps to a sideValue whose ID is that of a decision.KeyBinding.
	bindingPrefix = 'b'
	// idempotencyPrefix + key maps to an ID.
	idempotencyPrefix = 'k'
	// tagPrefix + decision.Tag + ID has no value. It exists for each of a record's ListIndexTags.
	tagPrefix = 't'
	// recordPrefix + ID maps to an archiveValue.
	recordPrefix = 'r'
	// sequenceKey maps to the log sequence number at which records were last archived.
	sequenceKey = "s"
	// indexCompleteKey exists once the index is that of the current format. Format 4 had "i".
	indexCompleteKey = "j"
	// prunedKey maps to the highest ID that retention has deleted.
	prunedKey = "p"
)

func makeRecordKey(id decision.ID) []byte { return append([]byte{recordPrefix}, id[:]...) }

func makeIdempotencyKey(key string) []byte { return append([]byte{idempotencyPrefix}, key...) }

func makeTagPrefix(tag decision.Tag) []byte { return append([]byte{tagPrefix}, tag[:]...) }

func makeTagKey(tag decision.Tag, id decision.ID) []byte { return append(makeTagPrefix(tag), id[:]...) }

// archive is one open pebble database of finished records. Pebble's own log is off: a record stays
// in the store's log until it is flushed here. After a write failure the archive must be reopened.
type archive struct {
	db         *pebble.DB
	fs         *fencedFS
	isReadOnly bool
	// isIndexed means that connectArchive has completed the index.
	isIndexed bool
	// readers counts the reads in progress.
	readers sync.WaitGroup
	// writeMutex keeps writes out of a repair. None starts before repairAt.
	writeMutex sync.Mutex
	repairAt   time.Time
	// swapMutex keeps reads from starting while a repair replaces the content, when pebble shows neither the old keys nor the new.
	swapMutex sync.RWMutex
	isDamaged *atomic.Bool
	lostSpans atomic.Pointer[[]Span]
}

// archiveHooks connect an archive to its store. Only logger is required.
type archiveHooks struct {
	logger *slog.Logger
	guard  directoryGuard
	// onFailure is called at the first write failure, and must not block.
	onFailure func()
}

type archiveOpener func(fs vfs.FS, directory string, hooks archiveHooks) (*archive, error)

type openMode uint8

const (
	openCreate openMode = iota
	openWritable
	openReadOnly
)

func createArchive(fs vfs.FS, directory string) error {
	created, err := openDatabase(fs, directory, archiveHooks{logger: slog.New(slog.DiscardHandler)}, openCreate)
	if err != nil {
		return err
	}
	return created.close()
}

func openWritableArchive(fs vfs.FS, directory string, hooks archiveHooks) (*archive, error) {
	if err := resyncManifests(fs, directory); err != nil {
		return nil, markMissingAsCorrupt(err)
	}
	return openDatabase(fs, directory, hooks, openWritable)
}

// openReadOnlyArchive needs no free space.
func openReadOnlyArchive(fs vfs.FS, directory string, hooks archiveHooks) (*archive, error) {
	opened, err := openDatabase(fs, directory, hooks, openReadOnly)
	return opened, markMissingAsCorrupt(err)
}

// openWithoutTicker replaces pebble's compaction scheduler, which wakes the process ten times a second to see whether
// more compactions may run at once. That limit is always one here, and the end of a compaction starts the next.
// Pebble v2.1.7 exports its scheduler without the ticker only under a name for tests. TestArchiveCompactsWithoutATicker checks it.
func openWithoutTicker(directory string, options *pebble.Options) (*pebble.DB, error) {
	options.CompactionConcurrencyRange = func() (lower, upper int) { return 1, 1 }
	options.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
	return pebble.Open(directory, options)
}

func openDatabase(disk vfs.FS, directory string, hooks archiveHooks, mode openMode) (*archive, error) {
	fs, logger := &fencedFS{FS: disk, archiveHooks: hooks}, hooks.logger
	isDamaged := &atomic.Bool{}
	options := &pebble.Options{
		FS:               fs,
		ErrorIfNotExists: mode != openCreate,
		ReadOnly:         mode == openReadOnly,
		// Pinned, so that a library upgrade cannot change the disk format. It checksums table footers.
		FormatMajorVersion: pebble.FormatTableFormatV6,
		DisableWAL:         true,
		// The statistics job ends the process if a table is truncated.
		DisableTableStats:   true,
		MemTableSize:        256 << 10,
		CacheSize:           1 << 20,
		MaxManifestFileSize: 32 << 10,
		MaxOpenFiles:        128,
		// Every flush spans all keys, so each compaction of level 0 rewrites the whole base level.
		LBaseMaxBytes: 512 << 10,
		Logger:        pebbleLogger{logger},
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				isDamaged.Store(true)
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
	db, err := openWithoutTicker(directory, options)
	if isTableSizeError(err) {
		options.DisableConsistencyCheck = true
		isDamaged.Store(true)
		db, err = openWithoutTicker(directory, options)
	}
	switch {
	case err == nil && fs.getFailure() == nil:
		return &archive{db: db, fs: fs, isReadOnly: options.ReadOnly, isDamaged: isDamaged}, nil
	case err == nil:
		_ = db.Close() // The failure is the cause of any error here.
	case fs.getFailure() == nil && (pebble.IsCorruptionError(err) || errors.Is(err, pebble.ErrDBDoesNotExist)):
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return nil, fmt.Errorf("open archive: %w", cmp.Or(fs.getFailure(), err))
}

// isTableSizeError reports whether pebble refuses a database only for truncated tables. It has one line for each table, and no error type.
func isTableSizeError(err error) bool {
	return err != nil && strings.Count(err.Error(), "object size mismatch") == strings.Count(err.Error(), "\n")+1
}

func (a *archive) close() error {
	err := a.db.Close()
	return cmp.Or(a.fs.getFailure(), err)
}

// lookUpKey and newIterator are pebble's Get and NewIter for a read that may overlap a repair.
func (a *archive) lookUpKey(key []byte) ([]byte, io.Closer, error) {
	a.swapMutex.RLock()
	defer a.swapMutex.RUnlock()
	return a.db.Get(key)
}

func (a *archive) newIterator(options *pebble.IterOptions) (*pebble.Iterator, error) {
	a.swapMutex.RLock()
	defer a.swapMutex.RUnlock()
	return a.db.NewIter(options)
}

// getValue returns nil if key is absent.
func (a *archive) getValue(key []byte) ([]byte, error) {
	value, closer, err := a.lookUpKey(key)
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

func (a *archive) findValue(id decision.ID) (archiveValue, bool, error) {
	input, err := a.getValue(makeRecordKey(id))
	if input == nil || err != nil {
		return archiveValue{}, false, cmp.Or(err, a.checkSpan(Span{From: id, Before: getNextID(id)}))
	}
	value, err := parseArchiveValue(id, input)
	return value, err == nil, err
}

func (a *archive) findRecord(id decision.ID) (decision.Record, bool, error) {
	value, found, err := a.findValue(id)
	if !found {
		return decision.Record{}, false, err
	}
	record, err := value.decodeRecord()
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

// scanValues visits the values in span until visit returns false or an error. A value is valid during its visit.
func (a *archive) scanValues(span Span, visit func(*archiveValue) (bool, error)) error {
	bounds := &pebble.IterOptions{LowerBound: makeRecordKey(span.From), UpperBound: []byte{recordPrefix + 1}}
	if span.Before != (decision.ID{}) {
		bounds.UpperBound = makeRecordKey(span.Before)
	}
	if bytes.Compare(bounds.LowerBound, bounds.UpperBound) >= 0 {
		return nil
	}
	iterator, err := a.newIterator(bounds)
	if err != nil {
		return err
	}
	seekFirst, seekNext := iterator.First, iterator.Next
	if span.Descending {
		seekFirst, seekNext = iterator.Last, iterator.Prev
	}
	var value archiveValue
	for isActive := seekFirst(); isActive; isActive = isActive && err == nil && seekNext() {
		if value, err = readCurrentValue(iterator); err == nil {
			isActive, err = visit(&value)
		}
	}
	return errors.Join(err, iterator.Close())
}

func readCurrentValue(iterator *pebble.Iterator) (archiveValue, error) {
	id, idErr := decodeID(iterator.Key()[1:])
	input, valueErr := iterator.ValueAndErr()
	if err := errors.Join(idErr, valueErr); err != nil {
		return archiveValue{}, err
	}
	return parseArchiveValue(id, input)
}

// saveEntries returns once entries and sideValues are on disk.
func (a *archive) saveEntries(entries []*entry, sideValues []*sideValue, sequence uint64, uptime time.Duration) error {
	// Set and the Delete methods fail only on an indexed batch.
	batch := a.db.NewBatch()
	for _, value := range sideValues {
		if err := a.addSideValue(batch, value, uptime); err != nil {
			return errors.Join(err, batch.Close())
		}
	}
	for _, entry := range entries {
		_ = batch.Set(makeRecordKey(entry.id), encodeArchiveValue(entry, uptime), nil)
		indexEntry(batch, entry)
	}
	_ = batch.Set([]byte(sequenceKey), binary.AppendUvarint(nil, sequence), nil)
	if a.isIndexed {
		_ = batch.Set([]byte(indexCompleteKey), []byte{1}, nil)
	}
	return a.commitBatch(batch)
}

func (a *archive) commitBatch(batch *pebble.Batch) error {
	a.writeMutex.Lock()
	defer a.writeMutex.Unlock()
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
