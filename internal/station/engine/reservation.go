package engine

import (
	"errors"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// confirmReservation takes in that the route has capacity for the decision.
func (m *liveDecision) confirmReservation(now clock.Now) {
	if m.isAwaitingReservation {
		m.endReservationWait()
		m.advance(now)
		m.engine.calls.isDue = true
	}
}

func (m *liveDecision) endReservationWait() {
	if m.isAwaitingReservation {
		m.isAwaitingReservation = false
		m.engine.counters.Opened++
	}
}

// refuseReservation ends the decision with this member's NO, and fails the opening call with refusal.
// That does not wait for the write, since a member that never claims a level allows no GO.
func (m *liveDecision) refuseReservation(now clock.Now, refusal *decision.Error) {
	if !m.isAwaitingReservation || !m.member.CanCancel() {
		return
	}
	m.isAwaitingReservation, m.refusal = false, refusal
	m.Latest.IdempotencyKey, m.Latest.RequestDigest = "", 0
	m.voteNo(decision.ReasonRefused, "")
	m.advance(now)
	m.engine.calls.isDue = true
}

func (e *Engine) countRefusal(err error) {
	if refusal, ok := errors.AsType[*decision.Error](err); ok && refusal.Code == decision.CodeBusy {
		e.counters.Busy++
	} else if ok && refusal.Code == decision.CodeInfeasible {
		e.counters.Infeasible++
	}
}
