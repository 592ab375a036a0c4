package live

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/node"
)

// stationVetoNotes has each reason for which a station votes NO without its controller, with the note
// that tells the other members.
var stationVetoNotes = map[decision.Reason]string{
	decision.ReasonRiskCeiling: "the split bound is above the station's risk ceiling",
	decision.ReasonClockOffset: "the station's clock is out of step",
	decision.ReasonCloned:      "two live processes hold the station's key",
	decision.ReasonKeyRevoked:  "a member or the opening centre has been removed from the station's fleet file, or has a new key there",
	decision.ReasonUnsupported: "the request uses a feature that the station's release lacks",
	decision.ReasonDraining:    "the station is draining",
}

// voteYes requires that the attempt is runnable, and an Advance after it.
func (m *Decision) voteYes(now clock.Now) {
	m.Latest.VotedAt = decision.TruncateTime(now.Wall)
	m.member.CastVote(protocol.VoteYes)
}

// CastVeto takes the NO of an open member's controller.
func (m *Decision) CastVeto(now clock.Now, note string) {
	m.Latest.VotedAt = decision.TruncateTime(now.Wall)
	m.voteNo(decision.ReasonVetoed, note)
	m.Advance(now)
}

// voteNo votes NO, in place of a YES if there is one. It requires CanCancel, and an Advance after it.
func (m *Decision) voteNo(reason decision.Reason, note string) {
	m.Latest.Reason, m.Latest.Note, m.Latest.HeldUpBy = reason, note, m.Self
	m.member.Cancel()
}

// voteNoForStation is voteNo for one of stationVetoNotes.
func (m *Decision) voteNoForStation(reason decision.Reason) {
	m.voteNo(reason, stationVetoNotes[reason])
}

// findVetoReason returns why the station votes NO in a new decision without asking its controller, if
// it does. A saved NO, unlike silence, releases the other members at once.
func (s *Set) findVetoReason(now clock.Now, spec *decision.Spec) decision.Reason {
	switch {
	case spec.HasUnknownExtension():
		return decision.ReasonUnsupported
	case spec.Rounds < node.ToRounds(s.RiskCeiling):
		return decision.ReasonRiskCeiling
	case s.Timing.GetClockError(now) != 0 || spec.CloseAt-spec.SettleAt < 2*s.MaxClockError:
		return decision.ReasonClockOffset
	case s.IsCloned(now):
		return decision.ReasonCloned
	case s.IsDraining:
		return decision.ReasonDraining
	default:
		return decision.ReasonNone
	}
}
