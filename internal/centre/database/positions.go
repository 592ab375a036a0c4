package database

import (
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// findPositions returns what the reports show of each member's equipment. The confirmation, the alarms and
// the check of a resolution all follow from it. It requires a spec.
func (s *Summary) findPositions() decision.Positions {
	all := protocol.AllMembers(len(s.States))
	ownSwitched := s.selectMembers(func(state *decision.MemberState) bool { return state.Result == decision.ResultSwitched })
	ownFailed := s.selectMembers(func(state *decision.MemberState) bool { return state.Result == decision.ResultFailed })
	positions := decision.Positions{
		Switched: s.Switched | ownSwitched, Missed: s.Missed, TimeUnverified: s.TimeUnverified,
		Late: s.selectMembers(func(state *decision.MemberState) bool { return state.WasLate }),
	}
	if s.Confirmation == decision.ConfirmationCompleted {
		positions.Switched = all
	}
	// A member that has lost its disk accepts a second result, so only a centre may see that the two differ.
	positions.Conflicting = s.Conflicting | positions.Switched&ownFailed | s.selectMembers(func(state *decision.MemberState) bool { return state.HasBothResults })
	if s.Confirmation != decision.ConfirmationCompleted {
		positions.Switched &^= ownFailed
	}
	// Only a member's own report distinguishes a late execution from none. Earlier versions stored both in s.Failed.
	positions.NotSwitched = ownFailed | s.Failed&^positions.Late | s.selectMembers(lacksHandover) | s.selectMembers(hasSavedOutcome)&^s.selectMembers(hasGo)
	// A member that has missed execution may have reported ResultSwitched since.
	positions.NotSwitched &^= positions.Switched
	if s.inferGroup() == protocol.GroupUncertain {
		positions.NotSwitched &^= s.selectMembers(hasUnprovenNoGo)
	}
	if s.Spec.Test || s.inferGroup() == protocol.GroupAllNoGo {
		positions.Switched, positions.NotSwitched = 0, all
	}
	positions.ReportedFailed = positions.NotSwitched & (ownFailed | ^s.Missed)
	return positions
}

// lacksHandover reports whether the member has stated that its controller never took execute.
func lacksHandover(state *decision.MemberState) bool {
	return state.Execution == decision.ExecutionMissed && !state.WasLate
}

// findUnreported returns the members whose position is unknown.
func (s *Summary) findUnreported(positions decision.Positions) protocol.MemberSet {
	return protocol.AllMembers(len(s.States)) &^ (positions.Switched | positions.NotSwitched)
}

// areResultsOverdue reports whether the centre's timer or a member's has expired. A resolution ends the timer.
func (s *Summary) areResultsOverdue() bool {
	return s.IsOverdue || s.Resolution != nil || s.Confirmation == decision.ConfirmationUnconfirmed || s.Raised&feed.RaisedUnconfirmed != 0
}

// inferConfirmation requires GO, and a decision that is no test.
func (s *Summary) inferConfirmation(positions decision.Positions) decision.Confirmation {
	switch {
	case s.Confirmation == decision.ConfirmationNone && !s.Spec.GathersResults():
		return decision.ConfirmationNone
	case positions.NotSwitched != 0:
		return decision.ConfirmationFailed
	case s.findUnreported(positions) == 0:
		return decision.ConfirmationCompleted
	case s.areResultsOverdue():
		return decision.ConfirmationUnconfirmed
	default:
		return decision.ConfirmationPending
	}
}
