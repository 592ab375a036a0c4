package live

import (
	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// IsAwaitingReservation reports whether the route has yet to answer the initiator.
func (m *Decision) IsAwaitingReservation() bool { return m.isAwaitingReservation }

// GetRefusal returns the error with which the route has refused the decision that this station has opened, or nil.
func (m *Decision) GetRefusal() *decision.Error { return m.refusal }

// TakeAnswerSignal reports whether a route has answered an initiator since the last call.
func (s *Set) TakeAnswerSignal() (hasAnswer bool) {
	hasAnswer, s.hasAnswer = s.hasAnswer, false
	return hasAnswer
}

// confirmReservation takes in that the route has capacity for the decision.
func (m *Decision) confirmReservation(now clock.Now) {
	if m.isAwaitingReservation {
		m.endReservationWait()
		m.Advance(now)
		m.set.hasAnswer = true
	}
}

func (m *Decision) endReservationWait() {
	if m.isAwaitingReservation {
		m.isAwaitingReservation = false
		m.node.Counters.Opened++
	}
}

// RefuseReservation ends the decision with this member's NO, and fails the opening call with refusal.
// That does not wait for the write, since a member that never claims a level allows no GO.
func (m *Decision) RefuseReservation(now clock.Now, refusal *decision.Error) {
	if !m.isAwaitingReservation || !m.member.CanCancel() {
		return
	}
	m.isAwaitingReservation, m.refusal = false, refusal
	m.Latest.IdempotencyKey, m.Latest.RequestDigest = "", 0
	m.voteNo(decision.ReasonRefused, "")
	m.Advance(now)
	m.set.hasAnswer = true
}
