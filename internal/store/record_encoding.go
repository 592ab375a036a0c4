package store

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/pelham-grid/gonogo/internal/codec"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

const (
	maxRecordBytes = 16 << 10
	// literalCode precedes an enumeration value that has no code of its own.
	literalCode     = 0xff
	maxLiteralBytes = 64
)

// enumeration stores a value as its index. The tables below are part of the disk format.
type enumeration[T ~string] []T

var (
	votes    = enumeration[protocol.Vote]{protocol.VoteNone, protocol.VoteYes, protocol.VoteNo}
	outcomes = enumeration[protocol.Outcome]{protocol.OutcomeNone, protocol.OutcomeGo, protocol.OutcomeNoGo, protocol.OutcomeAbstained}
	groups   = enumeration[protocol.Group]{
		protocol.GroupNone, protocol.GroupAllGo, protocol.GroupAllNoGo, protocol.GroupUncertain, protocol.GroupSplit,
	}
	executions = enumeration[decision.Execution]{
		decision.ExecutionNone, decision.ExecutionExecuted, decision.ExecutionMissed, decision.ExecutionUnknown,
	}
	reasons = enumeration[decision.Reason]{
		decision.ReasonNone, decision.ReasonThresholdReached, decision.ReasonVetoed, decision.ReasonNoLocalVote,
		decision.ReasonVotesMissing, decision.ReasonBelowThreshold, decision.ReasonRestarted, decision.ReasonClockOffset,
		decision.ReasonRiskCeiling, decision.ReasonDraining, decision.ReasonOverloaded, decision.ReasonRecovered,
		decision.ReasonDiskLost,
	}
)

func (e enumeration[T]) appendValue(out []byte, value T) []byte {
	if code := slices.Index(e, value); code >= 0 {
		return append(out, byte(code))
	}
	return codec.AppendBytes(append(out, literalCode), []byte(value))
}

func (e enumeration[T]) readValue(reader *codec.Reader) T {
	switch code := int(reader.ReadUint8()); {
	case code < len(e):
		return e[code]
	case code == literalCode:
		return T(reader.ReadBytes(maxLiteralBytes))
	default:
		reader.Fail(codec.ErrOutOfRange)
		return ""
	}
}

func appendBool(out []byte, value bool) []byte {
	if value {
		return append(out, 1)
	}
	return append(out, 0)
}

func readBool(reader *codec.Reader) bool { return reader.ReadUvarint(1) == 1 }

// Levels have a fixed width, so that the size of a write never depends on the threshold.
func appendLevel(out []byte, level protocol.Level) []byte {
	return binary.LittleEndian.AppendUint16(out, uint16(level))
}

func readLevel(reader *codec.Reader) protocol.Level {
	return protocol.Level(binary.LittleEndian.Uint16(reader.ReadFixed(2)))
}

func readID(reader *codec.Reader) decision.ID {
	return decision.ID(reader.ReadFixed(len(decision.ID{})))
}

func appendDurable(out []byte, state protocol.Durable) []byte {
	return outcomes.appendValue(votes.appendValue(appendLevel(out, state.Level), state.Vote), state.Outcome)
}

func readDurable(reader *codec.Reader) protocol.Durable {
	return protocol.Durable{Level: readLevel(reader), Vote: votes.readValue(reader), Outcome: outcomes.readValue(reader)}
}

// setEncodedLevel replaces the level, which is the first field of an encoded record.
func setEncodedLevel(encoded []byte, level protocol.Level) { appendLevel(encoded[:0], level) }

// appendRecord appends everything but the ID.
func appendRecord(out []byte, record *decision.Record) []byte {
	out = appendDurable(out, record.Durable)
	out = appendLevel(out, record.Threshold)
	out = appendBool(out, record.Finished)
	out = reasons.appendValue(out, record.Reason)
	out = groups.appendValue(out, record.Group)
	out = executions.appendValue(out, record.Execution)
	out = binary.AppendUvarint(out, uint64(record.HeldUpBy))
	out = appendSpec(out, &record.Spec)
	out = codec.AppendBytes(out, []byte(record.IdempotencyKey))
	out = binary.AppendUvarint(out, record.RequestDigest)
	out = binary.AppendUvarint(out, uint64(len(record.Reports)))
	for _, report := range record.Reports {
		out = binary.AppendUvarint(out, uint64(report.Station))
		out = appendDurable(out, report.Durable)
		out = groups.appendValue(out, report.Group)
		out = executions.appendValue(out, report.Execution)
	}
	return out
}

// decodeRecord returns a record that does not alias encoded.
func decodeRecord(id decision.ID, encoded []byte) (decision.Record, error) {
	reader := codec.NewReader(encoded)
	record := decision.Record{
		Durable:        readDurable(&reader),
		Threshold:      readLevel(&reader),
		Finished:       readBool(&reader),
		Reason:         reasons.readValue(&reader),
		Group:          groups.readValue(&reader),
		Execution:      executions.readValue(&reader),
		HeldUpBy:       protocol.MemberSet(reader.ReadUvarint(math.MaxUint64)),
		Spec:           readSpec(&reader, id),
		IdempotencyKey: string(reader.ReadBytes(decision.MaxIdempotencyKeyBytes)),
		RequestDigest:  reader.ReadUvarint(math.MaxUint64),
	}
	for range reader.ReadUvarint(protocol.MaxMembers) {
		record.Reports = append(record.Reports, decision.MemberReport{
			Station:   fleet.StationID(reader.ReadUvarint(uint64(fleet.MaxStationID))),
			Durable:   readDurable(&reader),
			Group:     groups.readValue(&reader),
			Execution: executions.readValue(&reader),
		})
	}
	if err := finishReading(&reader); err != nil {
		return decision.Record{}, fmt.Errorf("record %s: %w", id, err)
	}
	return record, nil
}

func finishReading(reader *codec.Reader) error {
	if reader.Len() > 0 {
		return fmt.Errorf("%d bytes follow the last field", reader.Len())
	}
	return reader.Err()
}
