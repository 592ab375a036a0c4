package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/storage/kv"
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

// archive is one open database of finished records. Pebble's own log is off: a record stays in the store's log until it is flushed here.
type archive struct {
	db *kv.DB
	// isIndexed means that connectArchive has completed the index.
	isIndexed bool
	lostSpans atomic.Pointer[[]Span]
}

// openArchive accepts a zero guard and a nil onFailure.
func openArchive(options *Options, mode kv.Mode, guard kv.Guard, onFailure func()) (*archive, error) {
	db, err := kv.Open(kv.Options{
		FS: options.FS, Directory: options.getPath(archiveName), Mode: mode, Logger: options.Logger, Tune: tuneArchive, Guard: guard, OnFailure: onFailure,
	})
	if err != nil {
		return nil, fmt.Errorf("open archive: %w", err)
	}
	return &archive{db: db}, nil
}

// useClosedArchive opens the archive for one call of use.
func useClosedArchive(options *Options, mode kv.Mode, use func(*archive) error) error {
	opened, err := openArchive(options, mode, kv.Guard{}, nil)
	if err != nil {
		return err
	}
	return errors.Join(use(opened), opened.Close())
}

func tuneArchive(settings *pebble.Options) {
	settings.DisableWAL = true
	settings.MemTableSize, settings.CacheSize, settings.MaxManifestFileSize, settings.MaxOpenFiles = 256<<10, 1<<20, 32<<10, 128
	// Every flush spans all keys, so each compaction of level 0 rewrites the whole base level.
	settings.LBaseMaxBytes = 512 << 10
	// Pebble's compaction scheduler wakes the process ten times a second to see whether more compactions may run at once.
	// That limit is always one here, and the end of a compaction starts the next. Pebble v2.1.7 exports its scheduler
	// without the ticker only under a name for tests. TestArchiveCompactsWithoutATicker checks it.
	settings.CompactionConcurrencyRange = func() (lower, upper int) { return 1, 1 }
	settings.Experimental.CompactionScheduler = pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest()
}

func (a *archive) Close() error {
	err := a.db.Close()
	return cmp.Or(a.db.GetFailure(), err)
}

// getValue returns nil if key is absent.
func (a *archive) getValue(key []byte) ([]byte, error) {
	value, _, err := a.db.Get(key)
	if err != nil {
		return nil, fmt.Errorf("read archive: %w", err)
	}
	return value, nil
}

func (a *archive) getSequence() (uint64, error) {
	value, err := a.getValue([]byte(sequenceKey))
	sequence, _ := binary.Uvarint(value)
	return sequence, err
}

// getSequenceOr returns fallback if the block of the sequence number is damaged.
func (a *archive) getSequenceOr(fallback uint64) (uint64, error) {
	sequence, err := a.getSequence()
	if pebble.IsCorruptionError(err) {
		return fallback, nil
	}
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

// scanValues visits the values in span until visit returns an error, which may be kv.ErrStop. A value is valid during its visit.
func (a *archive) scanValues(span Span, visit func(*archiveValue) error) error {
	upper := []byte{recordPrefix + 1}
	if !span.Before.IsZero() {
		upper = makeRecordKey(span.Before)
	}
	var value archiveValue
	return a.db.Scan(makeRecordKey(span.From), upper, span.Descending, func(key, input []byte) error {
		id, err := decodeID(key[1:])
		if err == nil {
			value, err = parseArchiveValue(id, input)
		}
		if err != nil {
			return err
		}
		return visit(&value)
	})
}

// saveEntries returns once entries and sideValues are on disk.
func (a *archive) saveEntries(entries []*entry, sideValues []*sideValue, sequence uint64, uptime time.Duration) error {
	return a.db.Write(func(batch *pebble.Batch) error {
		for _, value := range sideValues {
			if err := a.addSideValue(batch, value, uptime); err != nil {
				return err
			}
		}
		for _, entry := range entries {
			_ = batch.Set(makeRecordKey(entry.id), encodeArchiveValue(entry, uptime), nil)
			indexEntry(batch, entry)
		}
		if a.isIndexed {
			_ = batch.Set([]byte(indexCompleteKey), []byte{1}, nil)
		}
		return batch.Set([]byte(sequenceKey), binary.AppendUvarint(nil, sequence), nil)
	})
}
