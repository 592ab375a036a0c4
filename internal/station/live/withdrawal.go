package live

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// SetOpeningCentre takes the centre that has asked this station to open the decision, or zero.
func (m *Decision) SetOpeningCentre(centre fleet.StationID) { m.openingCentre = centre }

// WithdrawFromRevokedGroups stops this station's claims in each live decision with a member or an opening centre whose key in previous the fleet
// now lacks. The end of that key's session is not enough, since a relay with the previous fleet still counts its claims.
func (s *Set) WithdrawFromRevokedGroups(now clock.Now, previous *fleet.Fleet) {
	isRevoked := func(id fleet.StationID) bool {
		before, after := previous.FindByID(id), s.Fleet.FindByID(id)
		return before != nil && (after == nil || after.PublicKey != before.PublicKey)
	}
	for _, m := range s.listInOrder() {
		if !slices.ContainsFunc(m.Latest.Spec.Members, isRevoked) && !isRevoked(m.openingCentre) {
			continue
		}
		m.hasRevokedMember = true
		if m.closeIfDue(now); m.member.CanCancel() {
			m.voteNoForStation(decision.ReasonKeyRevoked)
		}
		m.Advance(now)
	}
}

// VetoForDrain votes NO in every decision in which the station has claimed no level, and reports whether there was one. A YES
// would commit the station until the deadline, and silence would hold the group up as long.
func (s *Set) VetoForDrain(now clock.Now) (hasVetoed bool) {
	for _, m := range s.listInOrder() {
		if m.closeIfDue(now); m.member.CanCancel() {
			m.voteNoForStation(decision.ReasonDraining)
			m.Advance(now)
			hasVetoed = true
		}
	}
	return hasVetoed
}

// NeedsProcess reports whether the exit of a draining station would affect a decision.
func (s *Set) NeedsProcess(now clock.Now) bool {
	for id, m := range s.decisions {
		switch outcome, _ := m.member.GetResult(); {
		case m.Latest.Reason == decision.ReasonDraining && id.Initiator() != s.Self.ID && m.Latest.VotedAt.IsZero():
			// A busy station keeps refusing new decisions, so those must not delay its exit. The drain
			// mark makes them NO-GO even if their NO is never saved.
		case now.Mono >= m.execution.getOverdueAt() && s.Records.Writer.IsFaulty(now):
			// Nothing is left to execute or to announce, so waiting for a faulty disk gains nothing.
		case outcome == protocol.OutcomeNone || outcome == protocol.OutcomeGo:
			return true
		}
	}
	return len(s.executed) > 0
}
