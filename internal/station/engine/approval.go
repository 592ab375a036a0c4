package engine

import (
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// A YES can come from the opening request or from an operator, and the controller that has to switch may disagree.
// While a controller with an interlock is connected, a member therefore claims no level until that controller has
// voted YES too. Until then it can still cancel.

// SetApprovalRequired says whether a controller with an interlock is connected.
func (e *Engine) SetApprovalRequired(isRequired bool) { e.isApprovalRequired = isRequired }

// SetApprovalGeneration voids all earlier approvals if generation has changed, as when a controller returns.
func (e *Engine) SetApprovalGeneration(generation uint64) {
	if generation == e.approvalGeneration {
		return
	}
	e.approvalGeneration = generation
	for _, m := range e.live {
		m.isApproved = false
	}
}

// ApproveVote records that such a controller holds the equipment for the decision, unless the spec's skew exceeds
// maxSkew. It casts no vote, and needs no write, because a restarted member claims no level.
func (e *Engine) ApproveVote(now clock.Now, id decision.ID, maxSkew time.Duration) {
	if m := e.refreshLive(now, id); m != nil && m.Latest.Spec.GetMaxSkew() <= maxSkew {
		m.isApproved = true
		m.advance(now)
	}
}

// hasController reports whether a connected controller would act on execute.
func (m *liveDecision) hasController() bool {
	e := m.engine
	return e.isControllerConnected && (m.isApproved || !e.isApprovalRequired) && (e.confirmController == nil || e.confirmController())
}
