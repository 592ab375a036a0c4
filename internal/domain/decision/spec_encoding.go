package decision

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// ProbabilitySteps is the precision of Spec.PredictedGo.
const ProbabilitySteps = 10_000

// BoundSteps is the precision of Spec.PriorBound.
const BoundSteps = 1_000_000

// Flags below the rounds.
const (
	flagTest = 1 << iota
	// flagLinks precedes the fields that link a decision to other attempts.
	flagLinks
	flagBits = iota
)

var errInvalidSpec = errors.New("decision spec is out of range")

// AppendBody appends the canonical encoding of everything but the ID. The wire format embeds it,
// and a threshold's seal is bound to it.
func (s *Spec) AppendBody(out []byte) []byte {
	header := uint64(s.Rounds) << flagBits
	if s.Test {
		header |= flagTest
	}
	if s.RetryOf.IsZero() && !s.HasTagFields() {
		out = binary.AppendUvarint(out, header)
	} else {
		out = append(binary.AppendUvarint(out, header|flagLinks), s.RetryOf[:]...)
		out = binary.AppendUvarint(out, uint64(math.Round(s.PriorBound*BoundSteps)))
		out = append(append(out, s.InheritedTag[:]...), byte(s.KeyScope))
	}
	for _, span := range [...]time.Duration{s.VoteBy, s.SettleAt - s.VoteBy, s.CloseAt - s.SettleAt, s.Deadline - s.CloseAt, s.CommitAt, s.CutoffSpan} {
		out = binary.AppendUvarint(out, uint64(span.Milliseconds()))
	}
	out = binary.AppendUvarint(out, uint64(math.Round((1-s.PredictedGo)*ProbabilitySteps)))
	out = append(out, byte(len(s.Members)))
	var previous fleet.StationID
	for _, member := range s.Members {
		out = binary.AppendUvarint(out, uint64(member-previous-1))
		previous = member
	}
	return s.Extensions.Append(codec.AppendBytes(out, []byte(s.Action)))
}

// ReadSpec decodes and validates what AppendBody wrote. Errors are left in reader.
func ReadSpec(reader *codec.Reader, id ID) Spec {
	readSpan := func() time.Duration {
		return time.Duration(reader.ReadUvarint(uint64(MaxDeadline.Milliseconds()))) * time.Millisecond
	}
	header := reader.ReadUvarint(protocol.MaxRounds<<flagBits | flagTest | flagLinks)
	spec := Spec{ID: id, Rounds: int(header >> flagBits), Test: header&flagTest != 0}
	if header&flagLinks != 0 {
		spec.RetryOf = ID(reader.ReadFixed(len(ID{})))
		spec.PriorBound = float64(reader.ReadUvarint(BoundSteps)) / BoundSteps
		spec.InheritedTag = Tag(reader.ReadFixed(len(Tag{})))
		spec.KeyScope = KeyScope(reader.ReadUvarint(uint64(KeyScopeBoth)))
	}
	spec.VoteBy = readSpan()
	spec.SettleAt = spec.VoteBy + readSpan()
	spec.CloseAt = spec.SettleAt + readSpan()
	spec.Deadline = spec.CloseAt + readSpan()
	spec.CommitAt, spec.CutoffSpan = readSpan(), readSpan()
	spec.PredictedGo = float64(ProbabilitySteps-reader.ReadUvarint(ProbabilitySteps)) / ProbabilitySteps
	spec.Members = make([]fleet.StationID, reader.ReadUvarint(protocol.MaxMembers))
	var previous fleet.StationID
	for i := range spec.Members {
		previous += fleet.StationID(reader.ReadUvarint(uint64(fleet.MaxStationID))) + 1
		spec.Members[i] = previous
	}
	spec.Action = string(reader.ReadBytes(MaxActionBytes))
	spec.Extensions = reader.ReadFields(MaxExtensionBytes)
	if !spec.IsValid() || header&flagLinks != 0 && spec.RetryOf.IsZero() && !spec.HasTagFields() {
		reader.Fail(errInvalidSpec)
	}
	return spec
}

// RoundProbability rounds p down to the precision of Spec.PredictedGo.
func RoundProbability(p float64) float64 { return math.Floor(p*ProbabilitySteps) / ProbabilitySteps }
