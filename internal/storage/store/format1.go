package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// This file reads disk format 1, which is released and must not change.

// A format 1 frame is a salted CRC-32C (4 bytes), the payload length (4), a sequence number (8) and
// the payload. Frames are not aligned.
const format1HeaderBytes = 16

var format1SegmentNames = [2]string{"0.log", "1.log"}

// decodeFormat1Record leaves the newer fields zero. In particular, a past execution has ConfirmationNone:
// no controller could report a result, so none is overdue.
func decodeFormat1Record(id decision.ID, encoded []byte) (decision.Record, error) {
	c, record := fieldCodec{codec.NewDecoder(encoded)}, decision.Record{Spec: decision.Spec{ID: id}}
	c.codeDurable(&record.Durable)
	c.codeLevel(&record.Threshold)
	c.Flags(&record.Finished)
	codec.Enumeration(c.Coder, &record.Reason, reasons)
	codec.Enumeration(c.Coder, &record.Group, groups)
	codec.Enumeration(c.Coder, &record.Execution, executions)
	c.codeMemberSet(&record.HeldUpBy)
	decodeFormat1Spec(c, &record.Spec)
	c.codeText(&record.IdempotencyKey)
	codec.Unsigned(c.Coder, &record.RequestDigest, math.MaxUint64)
	codec.Slice(c.Coder, &record.Reports, protocol.MaxMembers, func(report *decision.MemberReport) {
		c.codeStationID(&report.Station)
		c.codeDurable(&report.Durable)
		codec.Enumeration(c.Coder, &report.Group, groups)
		codec.Enumeration(c.Coder, &report.Execution, executions)
	})
	// An execution that is still open now ends under this version, whose only alarm for it may be "unconfirmed".
	if record.Outcome == protocol.OutcomeGo && record.Execution == decision.ExecutionNone && !record.Spec.Test && !record.Finished {
		record.Confirmation = decision.ConfirmationPending
	}
	record.Spec.UpgradeLineage(record.Spec.GetOwnTag(), nil)
	return record, c.checkDecodedRecord(&record)
}

func decodeFormat1Spec(c fieldCodec, spec *decision.Spec) {
	const probabilitySteps = 10_000
	var roundsAndTest, noGoSteps int
	codec.Unsigned(c.Coder, &roundsAndTest, math.MaxUint16)
	spec.Rounds, spec.Test = roundsAndTest>>1, roundsAndTest&1 != 0
	// The last two durations are pacing hints, which mean nothing once the process has ended.
	var spans [6]time.Duration
	for index := range spans {
		c.codeDuration(&spans[index])
	}
	spec.VoteBy = spans[0]
	spec.SettleAt = spec.VoteBy + spans[1]
	spec.CloseAt = spec.SettleAt + spans[2]
	spec.Deadline = spec.CloseAt + spans[3]
	codec.Unsigned(c.Coder, &noGoSteps, probabilitySteps)
	spec.PredictedGo = float64(probabilitySteps-noGoSteps) / probabilitySteps
	c.codeMembers(&spec.Members)
	c.codeText(&spec.Action)
}

// format1Payloads is the layout of the payloads of a format 1 log.
var format1Payloads = payloadFormat{
	readHeader: func(reader *codec.Reader) checkpointHeader {
		return checkpointHeader{
			fingerprint:      fingerprint(reader.ReadFixed(len(fingerprint{}))),
			isDiskLost:       readBool(reader),
			archivedSequence: reader.ReadUvarint(math.MaxUint64),
		}
	},
	readEntry: func(reader *codec.Reader) (*entry, error) {
		record, err := decodeFormat1Record(readID(reader), reader.ReadBytes(maxRecordBytes))
		if err != nil {
			return nil, err
		}
		return encodeEntry(&record)
	},
}

// format1Log is the result of recovery.
type format1Log struct {
	payloads [][]byte
	// sequence is that of the last payload.
	sequence      uint64
	isTailDamaged bool
}

func recoverFormat1Log(contents [2][]byte, salt uint32) (format1Log, error) {
	var log format1Log
	var active []byte
	for _, content := range contents {
		if sequence, _, isValid := parseFormat1Frame(content, salt); isValid && sequence > log.sequence {
			active, log.sequence = content, sequence
		}
	}
	if active == nil {
		return format1Log{}, fmt.Errorf("%w: neither log segment starts with a valid checkpoint", ErrCorrupt)
	}
	offset := 0
	for expected := log.sequence; ; expected++ {
		sequence, payload, isValid := parseFormat1Frame(active[offset:], salt)
		if !isValid || sequence != expected {
			break
		}
		log.payloads, log.sequence, offset = append(log.payloads, payload), sequence, offset+format1HeaderBytes+len(payload)
	}
	for index, content := range contents {
		if later, found := findLaterFormat1Frame(content, salt, log.sequence); found {
			return format1Log{}, fmt.Errorf("%w: log frame %d is damaged, and frame %d in %s shows that it was confirmed",
				ErrCorrupt, log.sequence+1, later, format1SegmentNames[index])
		}
	}
	// Format 1 wrote an empty change at a clean stop and when idle.
	endsIdle := bytes.Equal(log.payloads[len(log.payloads)-1], []byte{0, 0, 0})
	isTruncated := len(active) < segmentBytes && len(active)-offset < format1HeaderBytes
	log.isTailDamaged = isTruncated || mayStartFormat1Frame(active, offset, log.sequence+1, endsIdle)
	return log, nil
}

// mayStartFormat1Frame reports whether the frame with the given sequence number may have been written at
// offset. Damage starts at a sector boundary, so the bytes before the next one are the evidence. Where
// they are too few, only endsIdle can rule the frame out.
func mayStartFormat1Frame(content []byte, offset int, sequence uint64, endsIdle bool) bool {
	const checksumBytes, sequenceOffset = 4, 8
	expected := binary.LittleEndian.AppendUint64(nil, sequence)
	header := content[offset:min(offset+format1HeaderBytes, len(content))]
	if len(header) == format1HeaderBytes && bytes.Equal(header[sequenceOffset:], expected) {
		return true
	}
	intact := header[:min(len(header), divideRoundingUp(offset, sectorBytes)*sectorBytes-offset)]
	switch {
	case len(intact) >= checksumBytes && binary.LittleEndian.Uint32(intact) == 0:
		return false
	case len(intact) > sequenceOffset:
		return bytes.HasPrefix(expected, intact[sequenceOffset:])
	default:
		return !endsIdle
	}
}

// findLaterFormat1Frame tries every offset, since the lengths before it cannot be trusted.
func findLaterFormat1Frame(content []byte, salt uint32, lastSequence uint64) (sequence uint64, found bool) {
	const maxSequenceGap = 1 << 32 // Skips the checksum at nearly all offsets.
	for ; len(content) >= format1HeaderBytes; content = content[1:] {
		if binary.LittleEndian.Uint64(content[8:])-(lastSequence+1) < maxSequenceGap {
			if sequence, _, isValid := parseFormat1Frame(content, salt); isValid {
				return sequence, true
			}
		}
	}
	return 0, false
}

func parseFormat1Frame(input []byte, salt uint32) (sequence uint64, payload []byte, isValid bool) {
	if len(input) < format1HeaderBytes {
		return 0, nil, false
	}
	length := binary.LittleEndian.Uint32(input[4:])
	if uint64(length) > uint64(len(input)-format1HeaderBytes) {
		return 0, nil, false
	}
	frame := input[:format1HeaderBytes+length]
	isValid = binary.LittleEndian.Uint32(frame) == crc32.Update(salt, checksumTable, frame[4:])
	return binary.LittleEndian.Uint64(frame[8:]), frame[format1HeaderBytes:], isValid
}
