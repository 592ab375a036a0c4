package decision

import (
	"encoding/binary"
	"errors"
	"math"
	"time"
	"unicode/utf8"

	"github.com/pelham-grid/gonogo/internal/codec"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

const probabilitySteps = 10_000

var errInvalidSpec = errors.New("decision spec is out of range")

// AppendBody appends the canonical encoding of everything but the ID. The wire format and the disk
// format both embed it, so a change here changes both versions.
func (s *Spec) AppendBody(out []byte) []byte {
	roundsAndTest := uint64(s.Rounds) << 1
	if s.Test {
		roundsAndTest |= 1
	}
	out = binary.AppendUvarint(out, roundsAndTest)
	for _, span := range [...]time.Duration{s.VoteBy, s.SettleAt - s.VoteBy, s.CloseAt - s.SettleAt, s.Deadline - s.CloseAt, s.LevelTime, s.FrameInterval} {
		out = binary.AppendUvarint(out, uint64(span.Milliseconds()))
	}
	out = binary.AppendUvarint(out, uint64(math.Round((1-s.PredictedGo)*probabilitySteps)))
	out = append(out, byte(len(s.Members)))
	var previous fleet.StationID
	for _, member := range s.Members {
		out = binary.AppendUvarint(out, uint64(member-previous-1))
		previous = member
	}
	return codec.AppendBytes(out, []byte(s.Action))
}

// ReadSpec decodes and validates what AppendBody wrote. Errors are left in reader.
func ReadSpec(reader *codec.Reader, id ID) Spec {
	readSpan := func() time.Duration {
		return time.Duration(reader.ReadUvarint(uint64(MaxDeadline.Milliseconds()))) * time.Millisecond
	}
	roundsAndTest := reader.ReadUvarint(protocol.MaxRounds<<1 | 1)
	spec := Spec{ID: id, Rounds: int(roundsAndTest >> 1), Test: roundsAndTest&1 != 0}
	spec.VoteBy = readSpan()
	spec.SettleAt = spec.VoteBy + readSpan()
	spec.CloseAt = spec.SettleAt + readSpan()
	spec.Deadline = spec.CloseAt + readSpan()
	spec.LevelTime = readSpan()
	spec.FrameInterval = readSpan()
	spec.PredictedGo = float64(probabilitySteps-reader.ReadUvarint(probabilitySteps)) / probabilitySteps
	spec.Members = make([]fleet.StationID, reader.ReadUvarint(protocol.MaxMembers))
	var previous fleet.StationID
	for i := range spec.Members {
		previous += fleet.StationID(reader.ReadUvarint(uint64(fleet.MaxStationID))) + 1
		spec.Members[i] = previous
	}
	spec.Action = string(reader.ReadBytes(MaxActionBytes))
	_, hasInitiator := spec.FindMember(id.Initiator())
	if spec.Rounds < 1 || spec.Deadline > MaxDeadline || len(spec.Members) < protocol.MinMembers ||
		previous > fleet.MaxStationID || !hasInitiator || !utf8.ValidString(spec.Action) {
		reader.Fail(errInvalidSpec)
	}
	return spec
}

// RoundProbability rounds p down to the precision of Spec.PredictedGo.
func RoundProbability(p float64) float64 { return math.Floor(p*probabilitySteps) / probabilitySteps }
