package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// entry is an encoded record with the fields that the store itself needs.
type entry struct {
	id decision.ID
	// encoded is immutable if isFinished. Otherwise its level is updated in place.
	encoded        []byte
	idempotencyKey string
	tags           []decision.Tag
	isFinished     bool
	// isEarlierFormat lasts until upgradeWorkingSet.
	isEarlierFormat bool
	namesVersion    namesVersion
}

// describeRecord returns an entry without its encoded form.
func describeRecord(record *decision.Record) *entry {
	return &entry{id: record.Spec.ID, idempotencyKey: record.IdempotencyKey, tags: ListIndexTags(record), isFinished: record.Finished}
}

// newEntry validates encoded and copies it.
func newEntry(id decision.ID, encoded []byte) (*entry, error) {
	record, earlier, err := decodeAnyFormat(id, encoded)
	if err != nil {
		return nil, err
	}
	result := describeRecord(&record)
	result.encoded, result.isEarlierFormat = bytes.Clone(encoded), earlier != nil
	return result, nil
}

// encodeEntry refuses a record that could not be read back.
func encodeEntry(record *decision.Record) (*entry, error) {
	var scratch [512]byte
	return newEntry(record.Spec.ID, appendRecord(scratch[:0], record))
}

func readEntry(reader *codec.Reader) (*entry, error) {
	result, err := newEntry(readID(reader), reader.ReadBytes(maxRecordBytes))
	if err == nil {
		result.namesVersion = readNamesVersion(reader)
	}
	return result, err
}

// payloadFormat holds the parts of a log payload that differ between disk formats.
type payloadFormat struct {
	readHeader func(*codec.Reader) checkpointHeader
	readEntry  func(*codec.Reader) (*entry, error)
}

var currentPayloads = payloadFormat{readHeader: readCheckpointHeader, readEntry: readEntry}

// change is the stored form of a decision.Batch. A log frame holds a sequence of changes.
type change struct {
	entries        []*entry
	levels         []decision.LevelUpdate
	sideValues     []*sideValue
	lostBefore     time.Time
	diskOrigin     decision.DiskOrigin
	drainMark      decision.DrainMark
	crashFreeSince time.Time
}

// A change starts with a varint of these flags, with its drainMark between them and its diskOrigin above them.
const (
	flagLostBefore     = 1
	flagCrashFreeSince = 1 << 3
	diskOriginShift    = 4
	// flagWriteMarker is always set. A build that would leave the write marker stale does not know it, and refuses the log.
	flagWriteMarker = 1 << 6
	flagSideValues  = 1 << 7
)

func newChange(batch *decision.Batch) (change, error) {
	result := change{levels: batch.Levels, lostBefore: batch.LostBefore, diskOrigin: batch.DiskOrigin, drainMark: batch.DrainMark, crashFreeSince: batch.CrashFreeSince}
	for i := range batch.Records {
		encoded, err := encodeEntry(&batch.Records[i])
		if err != nil {
			return change{}, &decision.InvalidRecordError{ID: batch.Records[i].Spec.ID, Cause: err}
		}
		result.entries = append(result.entries, encoded)
	}
	var err error
	if result.sideValues, err = newSideValues(batch); err != nil {
		return change{}, fmt.Errorf("invalid batch: %w", err)
	}
	return result, nil
}

func (c *change) isEmpty() bool {
	return len(c.entries)+len(c.levels)+len(c.sideValues) == 0 && c.lostBefore.IsZero() && c.drainMark == decision.DrainUnchanged
}

func (c *change) appendChange(out []byte) []byte {
	flagsIndex := len(out)
	flags := flagWriteMarker | uint64(c.drainMark)<<1 | uint64(c.diskOrigin)<<diskOriginShift
	if len(c.sideValues) > 0 {
		flags |= flagSideValues
	}
	out = binary.AppendUvarint(out, flags)
	if !c.lostBefore.IsZero() {
		out[flagsIndex] |= flagLostBefore
		out = binary.AppendVarint(out, c.lostBefore.UnixNano())
	}
	if !c.crashFreeSince.IsZero() {
		out[flagsIndex] |= flagCrashFreeSince
		out = binary.AppendVarint(out, c.crashFreeSince.UnixNano())
	}
	out = binary.AppendUvarint(out, uint64(len(c.entries)))
	for _, entry := range c.entries {
		out = codec.AppendBytes(append(out, entry.id[:]...), entry.encoded)
		out = binary.AppendUvarint(out, uint64(entry.namesVersion))
	}
	out = binary.AppendUvarint(out, uint64(len(c.levels)))
	for i := range c.levels {
		out = appendLevel(append(out, c.levels[i].ID[:]...), c.levels[i].Level)
	}
	if len(c.sideValues) > 0 {
		out = binary.AppendUvarint(out, uint64(len(c.sideValues)))
	}
	for _, value := range c.sideValues {
		out = value.appendValue(codec.AppendBytes(out, []byte(value.key)))
	}
	return out
}

// readChange leaves errors in reader.
func readChange(reader *codec.Reader, format payloadFormat) change {
	flags := reader.ReadUvarint(2*flagSideValues - 1)
	result := change{drainMark: decision.DrainMark(flags % flagCrashFreeSince >> 1), diskOrigin: decision.DiskOrigin(flags % flagWriteMarker >> diskOriginShift)}
	if result.diskOrigin > decision.DiskOriginReplacement || result.drainMark > decision.DrainCleared {
		reader.Fail(codec.ErrOutOfRange)
	}
	if flags&flagLostBefore != 0 {
		result.lostBefore = time.Unix(0, reader.ReadVarint()).UTC()
	}
	if flags&flagCrashFreeSince != 0 {
		result.crashFreeSince = time.Unix(0, reader.ReadVarint()).UTC()
	}
	for range reader.ReadUvarint(uint64(reader.Len())) {
		entry, err := format.readEntry(reader)
		if err != nil {
			reader.Fail(err)
			return change{}
		}
		result.entries = append(result.entries, entry)
	}
	for range reader.ReadUvarint(uint64(reader.Len())) {
		result.levels = append(result.levels, decision.LevelUpdate{ID: readID(reader), Level: readLevel(reader)})
	}
	if flags&flagSideValues != 0 {
		for range reader.ReadUvarint(uint64(reader.Len())) {
			key := reader.ReadBytes(maxSideKeyBytes)
			if len(key) == 0 {
				reader.Fail(codec.ErrOutOfRange)
				return change{}
			}
			result.sideValues = append(result.sideValues, readSideValue(reader, key))
		}
	}
	return result
}

// checkpointHeader starts the first frame of a log segment.
type checkpointHeader struct {
	fingerprint fingerprint
	isDiskLost  bool
	// archivedSequence is the least sequence number that the archive must have reached.
	archivedSequence uint64
	// uptime is Store.getUptime at the checkpoint.
	uptime time.Duration
}

func (h *checkpointHeader) appendHeader(out []byte) []byte {
	out = appendBool(append(out, h.fingerprint[:]...), h.isDiskLost)
	return appendUptime(binary.AppendUvarint(out, h.archivedSequence), h.uptime)
}

func readCheckpointHeader(reader *codec.Reader) checkpointHeader {
	return checkpointHeader{
		fingerprint:      fingerprint(reader.ReadFixed(len(fingerprint{}))),
		isDiskLost:       readBool(reader),
		archivedSequence: reader.ReadUvarint(math.MaxUint64),
		uptime:           readUptime(reader),
	}
}
