package database

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

// InferStates returns States with the results of ResultSwitched that only other members have reported. A member
// that loses its disk just after the execution has not sent its own report yet. It requires Spec.
func (s *Summary) InferStates() []decision.MemberState {
	states := slices.Clone(s.States)
	for index := range s.findPositions().Switched.Indexes() {
		if state := &states[index]; state.Result == decision.ResultNone && (hasGo(state) || !hasSavedOutcome(state)) {
			state.Vote, state.Status, state.Result = protocol.VoteYes, decision.StatusGo, decision.ResultSwitched
		}
	}
	return states
}
