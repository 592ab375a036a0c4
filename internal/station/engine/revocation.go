package engine

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// withdrawFromRevokedGroups stops this station's claims in each live decision with a member whose key in previous the fleet
// now lacks. The end of that key's session is not enough, since a relay with the previous fleet still counts its claims.
func (e *Engine) withdrawFromRevokedGroups(now clock.Now, previous *fleet.Fleet) {
	isRevoked := func(id fleet.StationID) bool {
		before, after := previous.FindByID(id), e.fleet.FindByID(id)
		return before != nil && (after == nil || after.PublicKey != before.PublicKey)
	}
	for _, m := range e.listLive() {
		if !slices.ContainsFunc(m.Latest.Spec.Members, isRevoked) {
			continue
		}
		m.hasRevokedMember = true
		if m.closeIfDue(now); m.member.CanCancel() {
			m.voteNoForStation(decision.ReasonKeyRevoked)
		}
		m.advance(now)
	}
}
