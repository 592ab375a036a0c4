package database

import "github.com/pelham-grid/gonogo/internal/decision"

// HasSwitched reports whether a controller or an operator has stated that the decision switched equipment. It requires Spec.
func (s *Summary) HasSwitched() bool {
	reported := s.selectMembers(func(state *decision.MemberState) bool { return state.Result == decision.ResultSwitched })
	return !s.Spec.Test && (s.Switched|s.findPositions().Conflicting|reported != 0 || s.Confirmation == decision.ConfirmationCompleted || s.Resolution.HasSwitched())
}
