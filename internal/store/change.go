package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/codec"
	"github.com/pelham-grid/gonogo/internal/decision"
)

// entry is an encoded record with the fields that the store itself needs.
type entry struct {
	id decision.ID
	// encoded is immutable if isFinished. Otherwise its level is updated in place.
	encoded        []byte
	idempotencyKey string
	isFinished     bool
}

// newEntry validates encoded and copies it.
func newEntry(id decision.ID, encoded []byte) (*entry, error) {
	record, err := decodeRecord(id, encoded)
	if err != nil {
		return nil, err
	}
	return &entry{id: id, encoded: bytes.Clone(encoded), idempotencyKey: record.IdempotencyKey, isFinished: record.Finished}, nil
}

// change is the stored form of a decision.Batch. A log frame holds a sequence of changes.
type change struct {
	entries    []*entry
	levels     []decision.LevelUpdate
	lostBefore time.Time
	drainMark  decision.DrainMark
}

// newChange refuses a record that could not be read back.
func newChange(batch *decision.Batch) (change, error) {
	result := change{levels: batch.Levels, lostBefore: batch.LostBefore, drainMark: batch.DrainMark}
	var scratch [512]byte
	for i := range batch.Records {
		record := &batch.Records[i]
		encoded, err := newEntry(record.Spec.ID, appendRecord(scratch[:0], record))
		if err != nil {
			return change{}, fmt.Errorf("invalid batch: %w", err)
		}
		result.entries = append(result.entries, encoded)
	}
	return result, nil
}

func (c *change) appendTo(out []byte) []byte {
	if flags := byte(c.drainMark) << 1; c.lostBefore.IsZero() {
		out = append(out, flags)
	} else {
		out = binary.AppendVarint(append(out, flags|1), c.lostBefore.UnixNano())
	}
	out = binary.AppendUvarint(out, uint64(len(c.entries)))
	for _, entry := range c.entries {
		out = codec.AppendBytes(append(out, entry.id[:]...), entry.encoded)
	}
	out = binary.AppendUvarint(out, uint64(len(c.levels)))
	for i := range c.levels {
		out = appendLevel(append(out, c.levels[i].ID[:]...), c.levels[i].Level)
	}
	return out
}

// readChange leaves errors in reader.
func readChange(reader *codec.Reader) change {
	flags := reader.ReadUvarint(uint64(decision.DrainCleared)<<1 | 1)
	result := change{drainMark: decision.DrainMark(flags >> 1)}
	if flags&1 != 0 {
		result.lostBefore = time.Unix(0, reader.ReadVarint()).UTC()
	}
	for range reader.ReadUvarint(uint64(reader.Len())) {
		entry, err := newEntry(readID(reader), reader.ReadBytes(maxRecordBytes))
		if err != nil {
			reader.Fail(err)
			return change{}
		}
		result.entries = append(result.entries, entry)
	}
	for range reader.ReadUvarint(uint64(reader.Len())) {
		result.levels = append(result.levels, decision.LevelUpdate{ID: readID(reader), Level: readLevel(reader)})
	}
	return result
}

// checkpointHeader starts the first frame of a log segment.
type checkpointHeader struct {
	fingerprint fingerprint
	isDiskLost  bool
	// archivedSequence is the least sequence number that the archive must have reached.
	archivedSequence uint64
}

func (h *checkpointHeader) appendHeader(out []byte) []byte {
	return binary.AppendUvarint(appendBool(append(out, h.fingerprint[:]...), h.isDiskLost), h.archivedSequence)
}

func readCheckpointHeader(reader *codec.Reader) checkpointHeader {
	return checkpointHeader{
		fingerprint:      fingerprint(reader.ReadFixed(len(fingerprint{}))),
		isDiskLost:       readBool(reader),
		archivedSequence: reader.ReadUvarint(math.MaxUint64),
	}
}
