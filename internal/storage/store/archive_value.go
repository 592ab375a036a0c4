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

// format2Tag starts every archived record of format 2 or later. One of format 1 starts with its level, which
// is far lower.
var format2Tag = []byte{0xff, 0xff}

// archiveValue is a record as the archive holds it.
type archiveValue struct {
	id decision.ID
	// archivedAt is the store's uptime when the value was written. It is zero in format 1.
	archivedAt   time.Duration
	namesVersion namesVersion
	isFormat1    bool
	encoded      []byte
}

func encodeArchiveValue(e *entry, uptime time.Duration) []byte {
	out := appendUptime(bytes.Clone(format2Tag), uptime)
	return append(binary.AppendUvarint(out, uint64(e.namesVersion)), e.encoded...)
}

// parseArchiveValue returns a value that aliases input.
func parseArchiveValue(id decision.ID, input []byte) (archiveValue, error) {
	tagged, isFormat2 := bytes.CutPrefix(input, format2Tag)
	if !isFormat2 {
		return archiveValue{id: id, isFormat1: true, encoded: input}, nil
	}
	reader := codec.NewReader(tagged)
	value := archiveValue{id: id, archivedAt: readUptime(&reader), namesVersion: readNamesVersion(&reader)}
	value.encoded = reader.ReadFixed(reader.Len())
	if err := reader.Err(); err != nil {
		return archiveValue{}, fmt.Errorf("record %s: %w", id, err)
	}
	return value, nil
}

func (v *archiveValue) decodeRecord() (decision.Record, error) {
	record, _, err := v.decodeAnyFormat()
	return record, err
}

// decodeAnyFormat returns no earlierFields for format 1, which had neither retries nor cancellations.
func (v *archiveValue) decodeAnyFormat() (decision.Record, *earlierFields, error) {
	if v.isFormat1 {
		record, err := decodeFormat1Record(v.id, v.encoded)
		return record, nil, err
	}
	return decodeAnyFormat(v.id, v.encoded)
}

func appendUptime(out []byte, uptime time.Duration) []byte {
	return binary.AppendUvarint(out, uint64(uptime/time.Second))
}

func readUptime(reader *codec.Reader) time.Duration {
	return time.Duration(reader.ReadUvarint(math.MaxUint32)) * time.Second
}

func readNamesVersion(reader *codec.Reader) namesVersion {
	return namesVersion(reader.ReadUvarint(math.MaxUint32))
}
