package database

import (
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// NewerResultsError lists the members that have reported switched since an operator read the decision.
type NewerResultsError []fleet.StationID

func (NewerResultsError) Error() string { return "some members have reported switched meanwhile" }

// CheckNotSwitched precedes Resolve, which records every known position as seen by the operator.
// Once the decision is resolved, Resolve stores nothing more.
func (s *Summary) CheckNotSwitched(members protocol.MemberSet) error {
	if s.Spec == nil || s.Resolution != nil {
		return nil
	}
	if switched := s.Spec.ListMembers(members & s.findPositions().Switched); switched != nil {
		return NewerResultsError(switched)
	}
	return nil
}
