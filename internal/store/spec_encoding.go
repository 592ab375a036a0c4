package store

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/codec"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

// probabilitySteps is the resolution of a stored probability.
const probabilitySteps = 10_000

var errInvalidSpec = errors.New("decision spec has no rounds, or its initiator is not a member")

// appendSpec appends everything but the ID. It is independent of the wire encoding.
func appendSpec(out []byte, spec *decision.Spec) []byte {
	roundsAndTest := uint64(spec.Rounds) << 1
	if spec.Test {
		roundsAndTest |= 1
	}
	out = binary.AppendUvarint(out, roundsAndTest)
	for _, span := range [...]time.Duration{spec.VoteBy, spec.SettleAt - spec.VoteBy, spec.CloseAt - spec.SettleAt, spec.Deadline - spec.CloseAt, 0, 0} {
		out = binary.AppendUvarint(out, uint64(span.Milliseconds()))
	}
	out = binary.AppendUvarint(out, uint64(math.Round((1-spec.PredictedGo)*probabilitySteps)))
	out = append(out, byte(len(spec.Members)))
	var previous fleet.StationID
	for _, member := range spec.Members {
		out = binary.AppendUvarint(out, uint64(member-previous-1))
		previous = member
	}
	return codec.AppendBytes(out, []byte(spec.Action))
}

// readSpec leaves errors in reader.
func readSpec(reader *codec.Reader, id decision.ID) decision.Spec {
	readSpan := func() time.Duration { return time.Duration(reader.ReadUvarint(math.MaxUint32)) * time.Millisecond }
	roundsAndTest := reader.ReadUvarint(math.MaxUint32)
	spec := decision.Spec{ID: id, Rounds: int(roundsAndTest >> 1), Test: roundsAndTest&1 != 0}
	spec.VoteBy = readSpan()
	spec.SettleAt = spec.VoteBy + readSpan()
	spec.CloseAt = spec.SettleAt + readSpan()
	spec.Deadline = spec.CloseAt + readSpan()
	// Two pacing hints, which nothing uses once a decision is on disk.
	readSpan()
	readSpan()
	spec.PredictedGo = float64(probabilitySteps-reader.ReadUvarint(probabilitySteps)) / probabilitySteps
	spec.Members = make([]fleet.StationID, reader.ReadUvarint(protocol.MaxMembers))
	var previous fleet.StationID
	for i := range spec.Members {
		previous += fleet.StationID(reader.ReadUvarint(uint64(fleet.MaxStationID))) + 1
		spec.Members[i] = previous
	}
	spec.Action = string(reader.ReadBytes(decision.MaxActionBytes))
	if _, hasInitiator := spec.FindMember(id.Initiator()); spec.Rounds < 1 || !hasInitiator {
		reader.Fail(errInvalidSpec)
	}
	return spec
}
