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

// MaxLinkBytes limits the result of EncodeLinks, with room for later fields.
const MaxLinkBytes = 1024

func (s *Spec) hasLinks() bool {
	return !s.RetryOf.IsZero() || !s.Lineage.IsZero() || s.KeyScope != KeyScopeInitiator
}

// EncodeLinks returns the fields that link a decision to the other attempts of its action.
func (s *Spec) EncodeLinks() []byte { return codec.Encode(s.codeLinks) }

// DecodeLinks reads the result of EncodeLinks, and drops the fields that a later version appends. The seals cover those, so a
// member that drops one, or gets the spec from a relay that has, stays out. A new field belongs in Spec.Extensions.
func (s *Spec) DecodeLinks(encoded []byte) error { return codec.DecodePrefix(encoded, s.codeLinks) }

func (s *Spec) codeLinks(c *codec.Coder) {
	isRetry, hasLineage := !s.RetryOf.IsZero(), !s.Lineage.IsZero()
	c.Flags(&isRetry, &hasLineage)
	codec.Unsigned(c, &s.KeyScope, uint64(KeyScopeBoth))
	if isRetry {
		steps := uint64(math.Round(s.PriorBound * BoundSteps))
		c.Fixed(s.RetryOf[:])
		if codec.Unsigned(c, &steps, BoundSteps); c.IsDecoding() {
			s.PriorBound = float64(steps) / BoundSteps
		}
		c.Require(!s.RetryOf.IsZero())
	}
	if hasLineage {
		s.Lineage.Code(c)
	}
}

// AppendBody appends the canonical encoding of everything but the ID. The wire format embeds it,
// and a threshold's seal is bound to it.
func (s *Spec) AppendBody(out []byte) []byte {
	header := uint64(s.Rounds) << flagBits
	if s.Test {
		header |= flagTest
	}
	if s.hasLinks() {
		out = codec.AppendBytes(binary.AppendUvarint(out, header|flagLinks), s.EncodeLinks())
	} else {
		out = binary.AppendUvarint(out, header)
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
	if header&flagLinks != 0 && spec.DecodeLinks(reader.ReadBytes(MaxLinkBytes)) != nil {
		reader.Fail(errInvalidSpec)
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
	if !spec.IsValid() || header&flagLinks != 0 && !spec.hasLinks() {
		reader.Fail(errInvalidSpec)
	}
	return spec
}

// RoundProbability rounds p down to the precision of Spec.PredictedGo.
func RoundProbability(p float64) float64 { return math.Floor(p*ProbabilitySteps) / ProbabilitySteps }
