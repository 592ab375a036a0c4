package database

import (
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// hasUnprovenNoGo reports whether the outcome rests on an open or a missing record, which a rolled-back disk also shows.
// A member that can prove more reports protocol.GroupAllNoGo itself.
func hasUnprovenNoGo(state *decision.MemberState) bool {
	return state.Status == decision.StatusAbstained || state.Status == decision.StatusNoGo && state.Vote == protocol.VoteNone
}

// HasSwitched reports whether a controller or an operator has stated that the decision switched equipment. It requires Spec.
func (s *Summary) HasSwitched() bool {
	reported := s.selectMembers(func(state *decision.MemberState) bool { return state.Result == decision.ResultSwitched })
	return !s.Spec.Test && (s.Switched|s.findPositions().Conflicting|reported != 0 || s.Confirmation == decision.ConfirmationCompleted || s.Resolution.HasSwitched())
}
