package database

import (
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/action"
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

// InferActionState returns what the reports prove about the decision's action. It requires Spec. Whether every member with GO
// has failed is left to the members.
func (s *Summary) InferActionState() action.State {
	state, group := action.FromSpec(s.Spec), s.inferGroup()
	for index, member := range s.Stations {
		record := decision.Record{Spec: *s.Spec, Group: group, Reason: s.States[index].Reason}
		if hasSavedOutcome(&s.States[index]) {
			record.Outcome = protocol.Outcome(s.States[index].Status)
		}
		state.Merge(action.FromRecord(&record, member))
	}
	attempt := action.NewAttempt(s.Spec)
	if s.HasSwitched() {
		attempt.Status = action.StatusSwitched
	} else if s.Resolution != nil {
		// A resolution states the position of every member.
		attempt.Status = action.StatusResolved
	}
	state.Merge(action.State{Attempts: []action.Attempt{attempt}, Cancellations: s.listUpgradedCancellations()})
	return state
}
