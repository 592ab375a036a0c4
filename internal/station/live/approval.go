package live

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// A YES can come from the opening request or from an operator, and the controller that has to switch may disagree.
// While a controller with an interlock is connected, a member therefore claims no level until that controller has
// voted YES too. Until then it can still cancel.

// SetApprovalRequired says whether a controller with an interlock is connected.
func (s *Set) SetApprovalRequired(isRequired bool) { s.isApprovalRequired = isRequired }

// SetApprovalGeneration voids all earlier approvals if generation has changed, as when a controller returns.
func (s *Set) SetApprovalGeneration(generation uint64) {
	if generation == s.approvalGeneration {
		return
	}
	s.approvalGeneration = generation
	for _, m := range s.decisions {
		m.isApproved = false
	}
}

// ApproveVote records that such a controller holds the equipment for the decision, unless the spec's skew exceeds
// maxSkew. It casts no vote, and needs no write, because a restarted member claims no level.
func (s *Set) ApproveVote(now clock.Now, id decision.ID, maxSkew time.Duration) {
	if m := s.Refresh(now, id); m != nil && m.Latest.Spec.GetMaxSkew() <= maxSkew {
		m.isApproved = true
		m.Advance(now)
	}
}

// hasController reports whether a connected controller would act on execute.
func (m *Decision) hasController() bool {
	s := m.set
	return s.isControllerConnected && (m.isApproved || !s.isApprovalRequired) && (s.confirmController == nil || s.confirmController())
}
